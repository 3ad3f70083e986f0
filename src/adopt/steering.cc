#include "adopt/steering.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "common/system_error.h"

asm(".pushsection .rodata\n"
    ".balign 8\n"
    "steering_object_begin:\n"
    ".incbin \"" STEERING_OBJECT_PATH
    "\"\n"
    "steering_object_end:\n"
    ".popsection");
extern "C" const char steering_object_begin[], steering_object_end[];

namespace overlay::adopt {
namespace {

using common::check_descriptor;
using common::check_system_call;

// libbpf also prints the expected failures, such as a query on a device without a filter.
int log_libbpf_message(libbpf_print_level, const char* format, va_list arguments) {
  std::array<char, 4096> text{};
  vsnprintf(text.data(), text.size(), format, arguments);
  spdlog::debug("{}", text.data());
  return 0;
}

common::FileDescriptor open_map(int program, std::string_view name) {
  std::array<uint32_t, 8> map_ids{};
  bpf_prog_info program_info{};
  program_info.nr_map_ids = map_ids.size();
  program_info.map_ids = reinterpret_cast<uintptr_t>(map_ids.data());
  uint32_t size = sizeof program_info;
  check_system_call(bpf_obj_get_info_by_fd(program, &program_info, &size), "query the classifier");
  for (const uint32_t id :
       std::span(map_ids).first(std::min<size_t>(program_info.nr_map_ids, map_ids.size()))) {
    auto map = check_descriptor(bpf_map_get_fd_by_id(id), "open a map of the classifier");
    bpf_map_info map_info{};
    size = sizeof map_info;
    check_system_call(bpf_obj_get_info_by_fd(map.get(), &map_info, &size), "query a map");
    if (name == map_info.name) {
      return map;
    }
  }
  throw std::runtime_error(fmt::format("the attached classifier has no map '{}'", name));
}

}  // namespace

Steering::Steering(common::FileDescriptor program)
    : program_(std::move(program)),
      device_map_(open_map(program_.get(), "device_map")),
      ifindex_by_tag_(open_map(program_.get(), "ifindex_by_tag")) {
  void* memory = mmap(nullptr, sizeof(SteeringState), PROT_READ | PROT_WRITE, MAP_SHARED,
                      open_map(program_.get(), "state_map").get(), 0);
  if (memory == MAP_FAILED) {
    common::throw_system_error("map the classifier's state");
  }
  state_.reset(static_cast<SteeringState*>(memory),
               [](SteeringState* state) { munmap(state, sizeof *state); });
}

Steering Steering::load_program(IngressHook hook) {
  libbpf_set_print(log_libbpf_message);
  const std::unique_ptr<bpf_object, decltype(&bpf_object__close)> object(
      bpf_object__open_mem(steering_object_begin, steering_object_end - steering_object_begin,
                           nullptr),
      bpf_object__close);
  if (!object || bpf_object__load(object.get()) < 0) {
    common::throw_system_error("load the classifier (needs root and Linux 5.12 or later)");
  }
  Steering steering(common::duplicate_descriptor(
      bpf_program__fd(bpf_object__next_program(object.get(), nullptr))));
  steering.state_->version = kSteeringVersion;
  steering.state_->ingress_hook = static_cast<uint8_t>(hook);
  return steering;
}

std::optional<Steering> Steering::find_attached(std::span<const Link> links) {
  libbpf_set_print(log_libbpf_message);
  for (const Link& link : links) {
    if (common::FileDescriptor program = find_classifier(link.ifindex)) {
      Steering steering(std::move(program));
      if (steering.state_->version != kSteeringVersion) {
        throw std::runtime_error(fmt::format("the classifier on {} has version {}, expected {}",
                                             link.name, steering.state_->version,
                                             int{kSteeringVersion}));
      }
      return steering;
    }
  }
  return std::nullopt;
}

void Steering::attach_uplink(int ifindex) {
  attach_device(ifindex, {.role = kRoleUplink, .tag = assign_tag(ifindex)});
}

void Steering::attach_guest(int guest_ifindex, int relay_ifindex) {
  attach_device(relay_ifindex,
                {.role = kRoleRelay, .peer_ifindex = static_cast<uint32_t>(guest_ifindex)});
  attach_device(guest_ifindex, {.role = kRoleGuest,
                                .peer_ifindex = static_cast<uint32_t>(relay_ifindex),
                                .tag = assign_tag(guest_ifindex)});
}

void Steering::attach_hold_queue(int ifindex) {
  attach_device(ifindex, {.role = kRoleHoldQueue});
  state_->hold_queue_ifindex = ifindex;
}

bool Steering::is_uplink_tag(uint32_t tag) const {
  int ifindex = 0;
  SteeringDevice device{};
  return bpf_map_lookup_elem(ifindex_by_tag_.get(), &tag, &ifindex) == 0 &&
         bpf_map_lookup_elem(device_map_.get(), &ifindex, &device) == 0 &&
         device.role == kRoleUplink;
}

void Steering::remove_stale_devices(std::span<const Link> links) {
  std::vector<int> ifindexes;
  for (int ifindex = 0; bpf_map_get_next_key(device_map_.get(), &ifindex, &ifindex) == 0;) {
    ifindexes.push_back(ifindex);
  }
  for (const int ifindex : ifindexes) {
    if (std::ranges::find(links, ifindex, &Link::ifindex) == links.end()) {
      bpf_map_delete_elem(device_map_.get(), &ifindex);
    }
  }
}

SteeringOwner Steering::get_owner() const {
  return static_cast<SteeringOwner>(std::atomic_ref(state_->owner).load());
}

void Steering::set_owner(SteeringOwner owner) { std::atomic_ref(state_->owner).store(owner); }

void Steering::attach_device(int ifindex, SteeringDevice device) {
  check_system_call(bpf_map_update_elem(device_map_.get(), &ifindex, &device, BPF_ANY),
                    fmt::format("configure the classifier for device {}", ifindex));
  attach_classifier(program_.get(), ifindex, static_cast<IngressHook>(state_->ingress_hook));
}

uint32_t Steering::assign_tag(int ifindex) {
  SteeringDevice device{};
  if (bpf_map_lookup_elem(device_map_.get(), &ifindex, &device) == 0 && device.tag != 0) {
    return device.tag;
  }
  for (uint32_t tag = 1; tag < kSteeringTagCount; ++tag) {
    int holder_ifindex = 0;
    check_system_call(bpf_map_lookup_elem(ifindex_by_tag_.get(), &tag, &holder_ifindex),
                      "read a tag");
    if (bpf_map_lookup_elem(device_map_.get(), &holder_ifindex, &device) != 0) {
      check_system_call(bpf_map_update_elem(ifindex_by_tag_.get(), &tag, &ifindex, BPF_ANY),
                        "assign a tag");
      return tag;
    }
  }
  throw std::runtime_error(
      fmt::format("a host can have at most {} adopted ports and uplinks", kSteeringTagCount - 1));
}

}  // namespace overlay::adopt
