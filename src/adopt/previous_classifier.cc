#include "adopt/previous_classifier.h"

#include <array>
#include <atomic>

namespace overlay::adopt {
namespace {

/// A value of that classifier's device_map.
struct PreviousDevice {
  enum Role : uint32_t { kUplink, kGuest };

  Role role;
  uint32_t peer_ifindex;
  uint32_t tag;
};

}  // namespace

/// The start of that classifier's state_map.
struct PreviousClassifier::State {
  uint32_t version;
  bridge::SteeringOwner owner;
  std::array<uint8_t, 50> unused_fields;
  bridge::HookType hook_type;
};

std::optional<PreviousClassifier> PreviousClassifier::find_attached(std::span<const Link> links) {
  for (const Link& link : links) {
    if (const auto program = find_program(link.ifindex, bridge::kPreviousSite)) {
      PreviousClassifier classifier;
      classifier.state_ = std::static_pointer_cast<State>(
          bridge::map_array(program.get(), "state_map", sizeof(State)));
      const bridge::HashMap<int, PreviousDevice> devices(program.get(), "device_map");
      for (const auto& [ifindex, device] : devices.list_entries()) {
        const Link* attached = bridge::find_link(links, ifindex);
        if (attached != nullptr && device.role == PreviousDevice::kUplink) {
          classifier.uplink_names_.push_back(attached->name);
        } else if (attached != nullptr && device.role == PreviousDevice::kGuest) {
          classifier.guest_ports_.push_back(ifindex);
        }
      }
      return classifier;
    }
  }
  return std::nullopt;
}

void PreviousClassifier::detach_from_devices(std::span<const Link> links) {
  for (const Link& link : links) {
    detach_program(link.ifindex, bridge::kPreviousSite);
  }
}

bool PreviousClassifier::is_active() const {
  return std::atomic_ref(state_->owner).load() == bridge::kOwnerDaemon;
}

void PreviousClassifier::deactivate() {
  std::atomic_ref(state_->owner).store(bridge::kOwnerKernel);
}

bridge::HookType PreviousClassifier::get_hook_type() const { return state_->hook_type; }

}  // namespace overlay::adopt
