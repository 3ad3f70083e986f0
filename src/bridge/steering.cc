#include "bridge/steering.h"

#include <bpf/libbpf.h>
#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>

asm(".pushsection .rodata\n"
    ".balign 8\n"
    "steering_object_begin:\n"
    ".incbin \"" STEERING_OBJECT_PATH
    "\"\n"
    "steering_object_end:\n"
    ".popsection");
extern "C" const char steering_object_begin[], steering_object_end[];

namespace overlay::bridge {
namespace {

/// The two ends of a veth pair. The output has both programs, so later processes find them there.
constexpr const char* kSegmenterInputName = "ovsegment0";
constexpr const char* kSegmenterOutputName = "ovsegment1";
constexpr uint32_t kSegmenterMtu = 65535;

// libbpf also prints the expected failures, such as a query on a device without a filter.
int log_libbpf_message(libbpf_print_level, const char* format, va_list arguments) {
  std::array<char, 4096> text{};
  vsnprintf(text.data(), text.size(), format, arguments);
  spdlog::debug("{}", text.data());
  return 0;
}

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

}  // namespace

Steering::Steering(common::FileDescriptor ingress_program, common::FileDescriptor egress_program)
    : ingress_program_(std::move(ingress_program)),
      egress_program_(std::move(egress_program)),
      state_(std::static_pointer_cast<SteeringState>(
          map_array(ingress_program_.get(), "state_map", sizeof(SteeringState)))),
      slots_(std::static_pointer_cast<SteeringSlot>(
          map_array(ingress_program_.get(), "slot_map", kSlotCount * sizeof(SteeringSlot)))),
      devices_(ingress_program_.get(), "device_map"),
      addresses_(ingress_program_.get(), "address_map") {}

Steering Steering::install_classifier(Netlink& netlink, const Settings& settings) {
  libbpf_set_print(log_libbpf_message);
  const std::unique_ptr<bpf_object, decltype(&bpf_object__close)> object(
      bpf_object__open_mem(steering_object_begin, steering_object_end - steering_object_begin,
                           nullptr),
      bpf_object__close);
  if (!object || bpf_object__load(object.get()) < 0) {
    common::throw_system_error("load the classifier (needs CAP_SYS_ADMIN and Linux 5.14 or later)");
  }
  const auto open_program = [&](const ProgramSite& site) {
    return common::duplicate_descriptor(bpf_program__fd(
        bpf_object__find_program_by_name(object.get(), std::string(site.program_name).c_str())));
  };
  Steering steering(open_program(kIngressSite), open_program(kEgressSite));

  // An interrupted installation may have left the pair behind.
  if (const int ifindex = get_ifindex(kSegmenterInputName)) {
    netlink.delete_link(ifindex);
  }
  netlink.add_veth_pair(kSegmenterInputName, kSegmenterOutputName);
  disable_offloads(kSegmenterInputName);
  // The output is first. A device that comes up without a carrier drops what it is given until the
  // kernel's link watch has run, which can take a second.
  for (const char* name : {kSegmenterOutputName, kSegmenterInputName}) {
    netlink.set_mtu(get_ifindex(name), kSegmenterMtu);
    netlink.set_link_up(get_ifindex(name), true);
  }
  steering.state_->version = kSteeringVersion;
  steering.state_->hook_type = static_cast<uint8_t>(settings.hook_type);
  steering.state_->host_address = settings.host_address;
  steering.state_->receive_port = settings.receive_port;
  steering.state_->owner = settings.owner;
  // overlayd outlives a hand-back, so the epochs must not repeat those of the last classifier.
  steering.state_->peer_change_count = static_cast<uint32_t>(
      std::chrono::steady_clock::now().time_since_epoch() / std::chrono::milliseconds(1));
  steering.state_->segmenter_ifindex = get_ifindex(kSegmenterInputName);
  steering.attach_device(get_ifindex(kSegmenterOutputName), {.role = kRoleSegmenter});
  return steering;
}

std::optional<Steering> Steering::find_classifier() {
  libbpf_set_print(log_libbpf_message);
  const int ifindex = get_ifindex(kSegmenterOutputName);
  if (ifindex == 0) {
    return std::nullopt;
  }
  common::FileDescriptor ingress_program = find_program(ifindex, kIngressSite);
  common::FileDescriptor egress_program = find_program(ifindex, kEgressSite);
  if (!ingress_program || !egress_program) {
    return std::nullopt;
  }
  Steering steering(std::move(ingress_program), std::move(egress_program));
  if (steering.state_->version != kSteeringVersion) {
    throw std::runtime_error(fmt::format("the classifier has version {}, expected {}",
                                         steering.state_->version, kSteeringVersion));
  }
  return steering;
}

void Steering::remove_classifier(Netlink& netlink) {
  for (const Link& link : netlink.list_links()) {
    if (link.name != kSegmenterOutputName) {
      detach_program(link.ifindex, kIngressSite);
      detach_program(link.ifindex, kEgressSite);
    }
  }
  if (const int ifindex = get_ifindex(kSegmenterInputName)) {
    netlink.delete_link(ifindex);
  }
}

void Steering::attach_device(int ifindex, const SteeringDevice& device) {
  devices_.set_entry(ifindex, device);
  const auto hook_type = static_cast<HookType>(state_->hook_type);
  if (device.role == kRoleGuest || device.role == kRoleTunnel || device.role == kRoleSegmenter) {
    attach_program(egress_program_.get(), ifindex, kEgressSite, hook_type);
  }
  if (device.role != kRoleTunnel) {
    attach_program(ingress_program_.get(), ifindex, kIngressSite, hook_type);
  }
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

void Steering::attach_hold_queue(int ifindex) {
  devices_.remove_entry(static_cast<int>(state_->hold_queue_ifindex));
  attach_device(ifindex, {.role = kRoleHoldQueue});
  state_->hold_queue_ifindex = ifindex;
}

void Steering::detach_device(int ifindex) {
  devices_.remove_entry(ifindex);
  detach_program(ifindex, kIngressSite);
  detach_program(ifindex, kEgressSite);
}

SteeringOwner Steering::get_owner() const { return std::atomic_ref(state_->owner).load(); }

void Steering::set_owner(SteeringOwner owner) { std::atomic_ref(state_->owner).store(owner); }

}  // namespace overlay::bridge
