// The tc classifier of an adopted host. Guests stay on their bridges, so every frame crosses the
// bridge once, between the same two ports as before. While overlayd is the owner, it takes the
// place of the tunnel behind each VXLAN device:
//
//   guest -> bridge -> VXLAN device, egress -> the guest's relay -> overlayd
//   uplink -> socket lookup -> overlayd -> relay -> VXLAN device, ingress -> bridge -> guest
//   guest -> bridge -> local guest, if the rules allow it
//   guest -> bridge -> the port of a guest that moves, egress -> the sender's relay -> overlayd
//
// During an owner change, VXLAN devices and uplinks divert tenant traffic to a hold device.
#include "bridge/classifier/fragment_blocks.h"
#include "bridge/classifier/guest_port.h"
#include "bridge/classifier/holds.h"
#include "bridge/classifier/mark_blocks.h"
#include "bridge/classifier/tunnel.h"
#include "bridge/classifier/uplink.h"
#include "bridge/fast_path/receive_relay.h"

using namespace overlay::bridge;
using namespace overlay::bridge::bpf;

// The verifier checks a global function once, whatever leads to its call, and each has its own
// stack frame. The frames of a chain of calls must together fit in 512 bytes.

extern "C" [[gnu::noinline]] int overlay_bypass_bridge(__sk_buff* skb, uint32_t slot_index,
                                                       uint32_t vni) {
  State* state = find_value(state_map, 0);
  return state != nullptr ? bypass_bridge(skb, *state, slot_index, vni) : kDrop;
}

extern "C" [[gnu::noinline]] int overlay_send_returned(__sk_buff* skb, uint32_t slot_index,
                                                       uint32_t vni) {
  State* state = find_value(state_map, 0);
  return state != nullptr ? send_returned_packet(skb, *state, slot_index, vni) : kDrop;
}

extern "C" [[gnu::noinline]] int overlay_guest_ingress(__sk_buff* skb, uint32_t slot_index,
                                                       uint32_t vni) {
  State* state = find_value(state_map, 0);
  return state != nullptr ? receive_from_guest(skb, *state, {kRoleGuest, slot_index, vni}) : kDrop;
}

extern "C" [[gnu::noinline]] int overlay_deliver_frame(__sk_buff* skb, uint32_t vni,
                                                       uint32_t is_allowed) {
  State* state = find_value(state_map, 0);
  return state != nullptr ? deliver_admitted_frame(skb, *state, vni, is_allowed != 0) : kDrop;
}

extern "C" [[gnu::noinline]] int overlay_finish_detour(__sk_buff* skb, uint32_t vni) {
  State* state = find_value(state_map, 0);
  return state != nullptr ? finish_detour(skb, *state, vni) : kDrop;
}

extern "C" [[gnu::section("tc")]] int overlay_ingress(__sk_buff* skb) {
  State* state = find_value(state_map, 0);
  const SteeringDevice* device = find_value(device_map, skb->ifindex);
  if (state == nullptr || device == nullptr) {
    return kContinue;
  }
  switch (device->role) {
    case kRoleUplink:
      readdress_group_packet(skb, *state);
      return receive_from_uplink(skb, *state, *device);
    case kRoleGuest: {
      if (const uint64_t entry = overlay_find_rules(device->vni)) {
        overlay_track_frame(skb, device->slot, entry);
      }
      const int action = find_mark_block(skb) == nullptr
                             ? overlay_bypass_bridge(skb, device->slot, device->vni)
                             : kContinue;
      return action != kContinue ? action : overlay_guest_ingress(skb, device->slot, device->vni);
    }
    case kRoleRelay: {
      if (skb->gso_size != 0) {
        if (const int action = overlay_send_returned(skb, device->slot, device->vni);
            action != kContinue) {
          return action;
        }
      }
      const int action = receive_from_relay(skb, *state, *device);
      if (action == TC_ACT_REDIRECT) {
        overlay_count_relayed(skb, device->vni);
        enter_backlog(skb, *state);
      }
      return action;
    }
    case kRoleTunnel:
      if (get_admitted_verdict(skb) != 0) {
        // A tag would choose the frame's VLAN, in place of its VNI.
        if (device->vni == kAnyVni && skb->vlan_present != 0) {
          return kDrop;
        }
        const uint32_t vni = get_frame_vni(skb, *device);
        return overlay_deliver_frame(skb, vni, overlay_judge_admitted(skb, vni));
      }
      if ((skb->tc_index & kDeliveryFlag) != 0) {
        leave_backlog(skb, *state);
        overlay_subtract_relayed(skb);
      }
      if (has_detour_address(skb)) {
        return overlay_finish_detour(skb, get_frame_vni(skb, *device));
      }
      accept_proxy_reply(skb, *state, *device);
      save_tc_index(skb);
      return check_decapsulated_frame(skb, *state);
    case kRoleBridge:
      return state->owner == kOwnerKernel || updates_neighbor_table(skb, *device) ? kContinue
                                                                                  : kDrop;
    case kRoleHoldQueue:
      return release_packet(skb, *state, *device);
    case kRolePortHold:
      return return_to_held_port(skb, device->tunnel_ifindex);
    case kRoleNewPortHold:
      return return_to_new_port(skb);
    case kRoleSegmenter:
      return has_segmenter_mark(skb) ? return_to_device(skb->mark & kSlotMask) : kDrop;
    default:
      return kContinue;
  }
}

/// Returns a tc action, or what send_to_guest() does.
extern "C" [[gnu::noinline]] int overlay_steer_egress(__sk_buff* skb) {
  State* state = find_value(state_map, 0);
  const SteeringDevice* device = find_value(device_map, skb->ifindex);
  if (state == nullptr || device == nullptr) {
    return kContinue;
  }
  if (device->role == kRoleSegmenter && skb->mark == kTransmitHoldMark) {
    return hold_or_transmit(skb, *state);
  }
  // At a guest's port, a frame from a macvlan device above the bridge would look like the reply of
  // a `reject` rule. Those replies and the bridge's own queries do not pass this hook.
  if (device->role == kRoleBridge) {
    // Ifindex 0 discards the frame. kDrop would also fail the sender's system call.
    return state->owner == kOwnerDaemon ? redirect_packet(0, 0) : kContinue;
  }
  if (device->role == kRoleGuest && consume_bypass_priority(skb, *device)) {
    return hold_for_guest(skb);
  }
  restore_tc_index(skb);
  const uint32_t vni = get_frame_vni(skb, *device);
  const SteeringDevice* origin = find_origin(skb, vni);
  if (origin == nullptr && is_from_shaper(skb) &&
      (device->role == kRoleGuest || (device->role == kRoleTunnel && has_detour_address(skb)))) {
    return kContinue;
  }
  if (device->role != kRoleSegmenter && is_from_unattached_port(skb, *state, origin)) {
    return hold_unattached_port_frame(skb, *state, vni);
  }
  if (const SteeringDevice* guest = device->role == kRoleGuest ? device : origin;
      state->owner == kOwnerDaemon && guest != nullptr && guest->role == kRoleGuest &&
      is_blocked_fragment(skb, guest->slot)) {
    return kDrop;
  }
  switch (device->role) {
    case kRoleTunnel:
      if (MarkBlocks* blocks = find_mark_block(skb);
          blocks != nullptr && state->owner == kOwnerDaemon) {
        __sync_fetch_and_add(&blocks->drop_count, 1);
        return kDrop;
      }
      return send_to_tunnel(skb, *state, origin);
    case kRoleGuest:
      return send_or_hold_for_guest(skb, *state, *device, origin);
    default:
      return kDrop;
  }
}

extern "C" [[gnu::section("tc")]] int overlay_egress(__sk_buff* skb) {
  const int result = overlay_steer_egress(skb);
  return result >= kLocalFrameFlag ? judge_local_frame(skb, result & kSlotMask) : result;
}
