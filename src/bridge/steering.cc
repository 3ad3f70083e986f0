#include "bridge/steering.h"

#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <set>

#include "bridge/attachment_group.h"
#include "bridge/bpf_object.h"
#include "bridge/fast_path/tunnel_detours.h"
#include "bridge/vxlan_network.h"
#include "datapath/adopted/transmit_tables.h"
#include "io/bridge_port_filter.h"
#include "io/table_backup.h"
#include "wire/udp_port.h"

OVERLAY_EMBED_FILE(steering_object, BPF_OBJECT_PATH);

namespace overlay::bridge {
namespace {

/// The veth peer of the segmenter's input. It has both programs, so later processes find them
/// there.
constexpr const char* kSegmenterOutputName = "ovsegment1";
constexpr uint32_t kSegmenterMtu = 65535;

int get_ifindex(const char* name) { return static_cast<int>(if_nametoindex(name)); }

/// Without checksum offload, Linux also segments in software.
void disable_offloads(std::string_view name) {
  ethtool_value command{.cmd = ETHTOOL_STXCSUM, .data = 0};
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&command);
  const auto handle =
      common::check_descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket");
  common::check_system_call(ioctl(handle.get(), SIOCETHTOOL, &request),
                            fmt::format("turn off the offloads of {}", name));
}

bool is_bridge_port(SteeringRole role) { return role == kRoleGuest || role == kRoleTunnel; }

/// Never 0.
uint32_t get_program_checksum() {
  static const uint32_t checksum =
      std::hash<std::string_view>()({steering_object_begin, steering_object_end}) | 1;
  return checksum;
}

struct Programs {
  common::FileDescriptor ingress;
  common::FileDescriptor egress;
};

/// The new programs share the maps that `attached_programs` have.
Programs load_programs(std::initializer_list<int> attached_programs) {
  const BpfObject object({steering_object_begin, steering_object_end}, attached_programs,
                         "load the classifier (needs CAP_SYS_ADMIN and Linux 5.14 or later)");
  return {object.open_program(std::string(kIngressSite.program_name)),
          object.open_program(std::string(kEgressSite.program_name))};
}

/// The bridge filter takes the attachment group as proof of the programs, and a hand-back can have
/// left it. The ports of a bridge with a VXLAN device are about to get the programs.
void reset_stale_groups(std::span<const Link> links) {
  std::set<int> tunnel_bridges;
  for (const Link& link : links) {
    if (link.vxlan && link.master_ifindex != 0) {
      tunnel_bridges.insert(link.master_ifindex);
    }
  }
  for (const Link& link : links) {
    if (!tunnel_bridges.contains(link.master_ifindex)) {
      leave_attachment_group(link.ifindex);
    }
  }
}

}  // namespace

Steering::Steering(common::FileDescriptor ingress_program, common::FileDescriptor egress_program)
    : ingress_program_(std::move(ingress_program)),
      egress_program_(std::move(egress_program)),
      state_(std::static_pointer_cast<SteeringState>(
          map_array(ingress_program_.get(), "state_map", sizeof(SteeringState)))),
      slots_(std::static_pointer_cast<SteeringSlot>(
          map_array(ingress_program_.get(), "slot_map", kSlotCount * sizeof(SteeringSlot)))),
      devices_(ingress_program_.get(), "device_map"),
      addresses_(ingress_program_.get(), "address_map") {
  state_->vxlan_port = wire::resolve_vxlan_port(state_->vxlan_port);
  map_receiver_sets();
}

void Steering::map_receiver_sets() {
  if (state_->program_checksum == get_program_checksum()) {
    receiver_sets_ = std::static_pointer_cast<ReceiverSets>(
        map_array(egress_program_.get(), "receiver_map", sizeof(ReceiverSets)));
    guest_drops_ = std::make_shared<GuestDropMap>(egress_program_.get(), "guest_drop_map");
    transmit_tables_ = std::static_pointer_cast<datapath::TransmitTables>(
        map_array(egress_program_.get(), "transmit_map", sizeof(datapath::TransmitTables)));
    learned_slots_.emplace(ingress_program_.get(), "learned_map");
    unlisted_addresses_ =
        std::make_shared<UnlistedAddresses>(egress_program_.get(), "unlisted_map");
  }
}

Steering Steering::install_classifier(Netlink& netlink, const Settings& settings) {
  Programs programs = load_programs({});
  Steering steering(std::move(programs.ingress), std::move(programs.egress));
  steering.state_->program_checksum = get_program_checksum();
  steering.map_receiver_sets();
  steering.state_->version = kSteeringVersion;
  steering.state_->hook_type = static_cast<uint8_t>(settings.hook_type);
  steering.state_->host_address = settings.host_address;
  steering.state_->receive_port = settings.receive_port;
  steering.state_->vxlan_port = wire::get_vxlan_port();
  steering.state_->owner = settings.owner;
  // overlayd outlives a hand-back, so the phases must not repeat those of the last classifier.
  steering.state_->peer_change_count = static_cast<uint32_t>(
      std::chrono::steady_clock::now().time_since_epoch() / std::chrono::milliseconds(1));
  const std::vector<Link> links = netlink.list_links();
  reset_stale_groups(links);
  steering.restore_segmenter(netlink, links);
  return steering;
}

std::optional<Steering> Steering::find_classifier() {
  redirect_libbpf_log();
  const auto find_attached = [ifindex = get_ifindex(kSegmenterOutputName)](const auto& site) {
    common::FileDescriptor program = find_program(ifindex, site);
    return program ? std::move(program) : find_program_on_any_device(site);
  };
  Programs programs = {.ingress = find_attached(kIngressSite)};
  if (!programs.ingress) {
    return std::nullopt;
  }
  const auto state = std::static_pointer_cast<SteeringState>(
      map_array(programs.ingress.get(), "state_map", sizeof(SteeringState)));
  if (state->version != kSteeringVersion) {
    throw std::runtime_error(fmt::format("the classifier has version {}, expected {}",
                                         state->version, kSteeringVersion));
  }
  programs.egress = find_attached(kEgressSite);
  if (!programs.egress) {
    programs = load_programs({programs.ingress.get()});
  }
  return Steering(std::move(programs.ingress), std::move(programs.egress));
}

void Steering::update_programs(Netlink& netlink) {
  if (state_->program_checksum == get_program_checksum()) {
    return;
  }
  Programs programs = load_programs({ingress_program_.get(), egress_program_.get()});
  ingress_program_ = std::move(programs.ingress);
  egress_program_ = std::move(programs.egress);
  const auto hook_type = static_cast<HookType>(state_->hook_type);
  const std::vector<Link> links = netlink.list_links();
  // An old egress program may not understand what a new ingress program does to a frame.
  for (const auto& [program, site] : {std::pair(egress_program_.get(), kEgressSite),
                                      std::pair(ingress_program_.get(), kIngressSite)}) {
    for (const Link& link : links) {
      if (find_program(link.ifindex, site)) {
        attach_program(program, link.ifindex, site, hook_type);
      }
    }
  }
  // Release 0.4.0 sets no group.
  for (const auto& [ifindex, device] : list_devices()) {
    if (is_bridge_port(device.role) && find_program(ifindex, kEgressSite)) {
      join_attachment_group(ifindex);
    }
  }
  state_->program_checksum = get_program_checksum();
  map_receiver_sets();
}

void Steering::restore_segmenter(Netlink& netlink, std::span<const Link> links) {
  const Link* input = find_link(links, kSegmenterInputName);
  const Link* output = find_link(links, kSegmenterOutputName);
  if (input == nullptr || output == nullptr) {
    if (const Link* remainder = input != nullptr ? input : output) {
      netlink.delete_link(remainder->ifindex);
    }
    netlink.add_veth_pair(kSegmenterInputName, kSegmenterOutputName);
    input = output = nullptr;
  }
  disable_offloads(kSegmenterInputName);
  attach_device(get_ifindex(kSegmenterOutputName), {.role = kRoleSegmenter});
  // The output is first. A device that comes up without a carrier drops what it is given until the
  // kernel's link watch has run, which can take a second.
  for (const auto& [name, link] :
       {std::pair(kSegmenterOutputName, output), std::pair(kSegmenterInputName, input)}) {
    if (link == nullptr || link->mtu != kSegmenterMtu || !link->is_up) {
      netlink.set_mtu(get_ifindex(name), kSegmenterMtu);
      netlink.set_link_up(get_ifindex(name), true);
    }
  }
  state_->segmenter_ifindex = get_ifindex(kSegmenterInputName);
}

void Steering::remove_classifier(Netlink& netlink) {
  io::BridgePortFilter().remove_tables();
  // The mirror of a paused device keeper would block the ports in the default group.
  const bool is_filter_removed = io::wait_for_mirror_removal(std::chrono::seconds(1));
  for (const Link& link : netlink.list_links()) {
    if (link.name != kSegmenterOutputName) {
      // A port that has left its bridge would pass the next adoption's filter, without programs.
      if (is_filter_removed) {
        leave_attachment_group(link.ifindex);
      }
      detach_program(link.ifindex, kIngressSite);
      detach_program(link.ifindex, kEgressSite);
      detach_program(link.ifindex, kHandBackSite);
      detach_program(link.ifindex, kQueueSite);
      detach_program(link.ifindex, kOrphanSite);
      detach_program(link.ifindex, kLaneSite);
    }
  }
  remove_detour_entries(netlink);
  if (const int ifindex = get_ifindex(kSegmenterInputName)) {
    netlink.delete_link(ifindex);
  }
}

std::vector<ProgramSite> list_program_sites(SteeringRole role) {
  switch (role) {
    case kRoleGuest:
    case kRoleTunnel:
    case kRoleSegmenter:
      return {kEgressSite, kIngressSite};
    case kRoleBridge:
      // An ingress qdisc can make the second fail, and the host's stack must stay closed.
      return {kIngressSite, kEgressSite};
    case kRoleOtherPort:
      return {};
    default:
      return {kIngressSite};
  }
}

bool Steering::attach_device(int ifindex, const SteeringDevice& device) {
  devices_.set_entry(ifindex, device);
  if (device.role == kRoleRelay) {
    // A relay comes and goes with its VM. Linux holds the RTNL lock for an RCU grace period when it
    // removes a tcx program, and many versions do when they add one.
    try {
      return attach_program(ingress_program_.get(), ifindex, kIngressSite, HookType::kClsact);
    } catch (const std::system_error&) {
      // The kernel may lack the modules sch_ingress and cls_bpf.
    }
  }
  bool is_new = false;
  for (const ProgramSite& site : list_program_sites(device.role)) {
    is_new |= attach_program(site.is_egress ? egress_program_.get() : ingress_program_.get(),
                             ifindex, site, static_cast<HookType>(state_->hook_type));
  }
  if (is_bridge_port(device.role)) {
    join_attachment_group(ifindex);
  }
  return is_new;
}

void Steering::attach_uplink(int ifindex) {
  const auto slots = get_slots().subspan(kFirstUplinkSlot, kFirstGuestSlot - kFirstUplinkSlot);
  auto slot = std::ranges::find(slots, static_cast<uint32_t>(ifindex), &SteeringSlot::ifindex);
  if (slot == slots.end()) {
    slot = std::ranges::find_if(slots, [](const SteeringSlot& candidate) {
      std::array<char, IFNAMSIZ> name{};
      return if_indextoname(candidate.ifindex, name.data()) == nullptr;
    });
  }
  if (slot == slots.end()) {
    throw std::runtime_error(fmt::format("a host can have at most {} uplinks", slots.size()));
  }
  slot->ifindex = ifindex;
  attach_device(ifindex,
                {.role = kRoleUplink, .slot = static_cast<uint32_t>(&*slot - slots_.get())});
}

void Steering::detach_device(int ifindex) {
  if (const std::optional<SteeringDevice> device = find_device(ifindex);
      device && is_bridge_port(device->role)) {
    leave_attachment_group(ifindex);
  }
  devices_.remove_entry(ifindex);
  detach_program(ifindex, kIngressSite);
  detach_program(ifindex, kEgressSite);
}

std::shared_ptr<PortHold> Steering::map_port_hold() const {
  return std::static_pointer_cast<PortHold>(
      map_array(egress_program_.get(), "port_hold_map", sizeof(PortHold)));
}

std::shared_ptr<NewPortHolds> Steering::map_new_port_gates() const {
  return std::static_pointer_cast<NewPortHolds>(
      map_array(egress_program_.get(), "new_port_map", sizeof(NewPortHolds)));
}

int Steering::get_hold_device(HoldDeviceIndex index) const {
  return HashMap<HoldDeviceIndex, int>(egress_program_.get(), "hold_device_map")
      .find_entry(index)
      .value_or(0);
}

uint64_t Steering::get_kernel_frame_count() const {
  return state_->program_checksum == get_program_checksum()
             ? HashMap<int, uint64_t>(ingress_program_.get(), "kernel_drop_map")
                   .find_entry(0)
                   .value_or(0)
             : 0;
}

int Steering::take_early_sender(uint32_t vni, uint64_t mac) {
  HashMap<AddressKey, int> senders(egress_program_.get(), "early_map");
  const int ifindex = senders.find_entry({mac, vni, 0}).value_or(0);
  senders.remove_entry({mac, vni, 0});
  return ifindex;
}

void Steering::set_hold_device(HoldDeviceIndex index, int ifindex) {
  HashMap<HoldDeviceIndex, int>(egress_program_.get(), "hold_device_map").set_entry(index, ifindex);
}

SteeringOwner Steering::get_owner() const { return std::atomic_ref(state_->owner).load(); }

void Steering::set_owner(SteeringOwner owner) { std::atomic_ref(state_->owner).store(owner); }

}  // namespace overlay::bridge
