// The classifier that release 0.2.0 leaves on a host that it has adopted. It connects each guest
// port directly to its relay, and keeps working under a newer overlayd until take-over replaces it.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "adopt/bridge_types.h"

namespace overlay::adopt {

class PreviousClassifier {
 public:
  static std::optional<PreviousClassifier> find_attached(std::span<const Link> links);
  static void detach_from_devices(std::span<const Link> links);

  /// True if it gives the traffic to overlayd.
  bool is_active() const;
  /// Makes it pass the guests' frames to their bridges.
  void deactivate();
  bridge::HookType get_hook_type() const;
  /// The devices that it is attached to as uplinks, and as guest ports.
  const std::vector<std::string>& get_uplink_names() const { return uplink_names_; }
  const std::vector<int>& get_guest_ports() const { return guest_ports_; }

 private:
  struct State;

  std::shared_ptr<State> state_;
  std::vector<std::string> uplink_names_;
  std::vector<int> guest_ports_;
};

}  // namespace overlay::adopt
