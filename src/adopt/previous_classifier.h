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

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace overlay::adopt
