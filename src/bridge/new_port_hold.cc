#include "bridge/new_port_hold.h"

#include "bridge/port_marks.h"
#include "bridge/residency.h"
#include "wire/headers.h"

namespace overlay::bridge {
namespace {

using namespace std::chrono_literals;

/// As long as a frame waits for a silent peer. It covers an agent's change to another controller.
constexpr auto kFrameLifetime = 6s;
/// All ports share the device's queue, so a larger backlog may last only kMaxBurstDuration.
constexpr size_t kMaxLastingFrameCount = 2048;
constexpr auto kMaxBurstDuration = 1s;
/// Ends a release that the guest keeps up with, or whose frames were dropped on the way.
constexpr auto kReleaseTimeout = 500ms;
constexpr size_t kMaxStoredByteCount = 64 << 20;
constexpr size_t kAddressesSize = 12;
constexpr size_t kTagSize = 4;
/// The upper and lower halves of the port's ifindex, then those of the VNI.
constexpr size_t kTagCount = 4;

bool is_identified(const SteeringSlot& slot, const LinkIndex& links) {
  const Link* port = links.find_link(static_cast<int>(slot.ifindex));
  return slot.mac != 0 && (port == nullptr || slot.mac != make_placeholder_address(*port));
}

}  // namespace

NewPortHold::NewPortHold(Netlink& netlink, Steering& steering)
    : steering_(steering),
      gates_(steering.map_new_port_gates()),
      device_(netlink, steering, "ovnew%d", /*has_offloads=*/false),
      buffer_(HoldDevice::kMaxPacketSize) {}

NewPortHold::NewPortHold(Steering& steering, State state)
    : steering_(steering),
      gates_(steering.map_new_port_gates()),
      device_(steering, std::move(state.device)),
      buffer_(HoldDevice::kMaxPacketSize),
      backlogs_(std::move(state.frames)) {
  for (const auto& [ifindex, frames] : backlogs_) {
    for (const Frame& frame : frames) {
      stored_byte_count_ += frame.bytes.size();
    }
  }
}

NewPortHold::State NewPortHold::export_state() const {
  return {.device = common::duplicate_descriptor(device_.get_descriptor()), .frames = backlogs_};
}

void NewPortHold::prepare_slots(const LinkIndex& links) {
  const int ifindex = device_.get_ifindex();
  // Another process has used the gates before this one, or during a handover that has failed.
  const bool is_new_owner = steering_.get_hold_device(kNewPortHoldDevice) != ifindex;
  for (uint32_t index = kFirstGuestSlot; index < kSlotCount; ++index) {
    const SteeringSlot& slot = steering_.get_slots()[index];
    uint64_t& gate = gates_->gates[index];
    if (slot.ifindex == 0) {
      store_shared(gate, kHoldActive);
    } else if (is_new_owner) {
      store_shared(gate, is_identified(slot, links) ? 0 : load_shared(gate) & kHoldActive);
    }
  }
  if (is_new_owner) {
    for (const auto& [other_ifindex, device] : steering_.list_devices()) {
      if (device.role == kRoleNewPortHold) {
        steering_.forget_device(other_ifindex);
      }
    }
    attach_device();
  }
}

void NewPortHold::attach_device() {
  const int ifindex = device_.get_ifindex();
  steering_.attach_device(ifindex, {.role = kRoleNewPortHold});
  steering_.set_hold_device(kNewPortHoldDevice, ifindex);
}

bool NewPortHold::has_frames(int ifindex) {
  read_frames();
  return backlogs_.contains(ifindex);
}

void NewPortHold::read_frames() {
  for (uint32_t count = 0; count < HoldDevice::kQueuePackets; ++count) {
    const std::span<uint8_t> packet = device_.read_packet(buffer_);
    if (packet.empty()) {
      return;
    }
    if (packet.size() < wire::kEthernetHeaderSize + kTagCount * kTagSize) {
      continue;
    }
    const auto load_tag = [&](size_t index) {
      return wire::load_big_endian<uint32_t>(&packet[kAddressesSize + index * kTagSize]);
    };
    // The host's own stack can send on the device.
    if (load_tag(1) >> 16 != wire::kEtherTypeVlan) {
      continue;
    }
    std::deque<Frame>& backlog =
        backlogs_[static_cast<int>(load_tag(0) << 16 | (load_tag(1) & 0xffff))];
    if (stored_byte_count_ >= kMaxStoredByteCount) {
      count_drops(1);
      continue;
    }
    // The innermost tag stays, and gets the port's slot in release_port().
    backlog.push_back({.vni = load_tag(2) << 16 | (load_tag(3) & 0xffff),
                       .bytes = {packet.begin(), packet.end()}});
    std::vector<uint8_t>& frame = backlog.back().bytes;
    frame.erase(frame.begin() + kAddressesSize,
                frame.begin() + kAddressesSize + (kTagCount - 1) * kTagSize);
    stored_byte_count_ += frame.size();
  }
}

void NewPortHold::release_frames(const LinkIndex& links) {
  read_frames();
  drop_expired_frames();
  const auto exceeds_share = [this, now = Clock::now()](int ifindex) {
    const auto backlog = backlogs_.find(ifindex);
    return backlog != backlogs_.end() && backlog->second.size() > kMaxLastingFrameCount &&
           now - backlog->second.front().read_time > kMaxBurstDuration;
  };
  for (uint32_t index = kFirstGuestSlot; index < kSlotCount; ++index) {
    const SteeringSlot& slot = steering_.get_slots()[index];
    const auto ifindex = static_cast<int>(slot.ifindex);
    if (ifindex == 0) {
      continue;
    }
    if ((load_shared(gates_->gates[index]) & kHoldActive) == 0) {
      // Later frames have overtaken these.
      drop_backlog(ifindex);
      // The next guest of a persistent TAP device is a new one.
      if (const Link* port = slot.mac == 0 ? links.find_link(ifindex) : nullptr;
          port != nullptr && !port->has_carrier) {
        store_shared(gates_->gates[index], kHoldActive);
      }
    } else if (is_identified(slot, links)) {
      release_port(index, ifindex);
    } else if (exceeds_share(ifindex)) {
      store_shared(gates_->gates[index], 0);
      drop_backlog(ifindex);
    }
  }
}

void NewPortHold::drop_expired_frames() {
  const Clock::time_point oldest_time = Clock::now() - kFrameLifetime;
  for (auto& [ifindex, frames] : backlogs_) {
    for (; !frames.empty() && frames.front().read_time < oldest_time; frames.pop_front()) {
      stored_byte_count_ -= frames.front().bytes.size();
      count_drops(1);
    }
  }
  std::erase_if(backlogs_, [](const auto& backlog) { return backlog.second.empty(); });
}

void NewPortHold::release_port(uint32_t slot_index, int ifindex) {
  std::atomic_ref gate(gates_->gates[slot_index]);
  std::optional<uint32_t> port_vni;
  for (const auto deadline = Clock::now() + kReleaseTimeout;;) {
    const bool is_last_round = Clock::now() > deadline;
    read_frames();
    std::deque<Frame>& backlog = backlogs_[ifindex];
    if (!port_vni && !backlog.empty()) {
      port_vni = steering_.find_device(ifindex).value_or(SteeringDevice()).vni;
    }
    for (auto& [vni, frame, read_time] : std::exchange(backlog, {})) {
      if (vni == port_vni) {
        wire::store_big_endian<uint16_t>(&frame[kAddressesSize + 2], slot_index);
        device_.write_packet(frame);
      } else {
        count_drops(1);
      }
      stored_byte_count_ -= frame.size();
    }
    uint64_t value = gate;
    read_frames();
    if (is_last_round || (backlog.empty() && value < kHoldBacklogIncrement &&
                          gate.compare_exchange_strong(value, 0))) {
      break;
    }
  }
  gate = 0;
  drop_backlog(ifindex);
}

void NewPortHold::drop_backlog(int ifindex) {
  if (const auto backlog = backlogs_.extract(ifindex)) {
    count_drops(backlog.mapped().size());
    for (const Frame& frame : backlog.mapped()) {
      stored_byte_count_ -= frame.bytes.size();
    }
  }
}

void NewPortHold::count_drops(size_t frame_count) {
  std::atomic_ref(steering_.get_state().drop_counts[kNoPort]) += frame_count;
}

}  // namespace overlay::bridge
