// Logs a sample of the frames that the rules deny, and keeps the latest for `overlayctl rule
// drops`.
#pragma once

#include <deque>
#include <random>

#include "daemon/host_resources.h"

namespace overlay::daemon {

class DropLog {
 public:
  explicit DropLog(const HostResources& host) : host_(host) {}

  /// Call once a second, which limits the rate. The host must be live.
  void collect_frames();
  /// The frames of the network `vni`, or of all if it is 0.
  schema::RuleReport list_frames(uint32_t vni) const;

 private:
  const HostResources& host_;
  /// By VNI, oldest first.
  std::map<uint32_t, std::deque<schema::DeniedFrame>> frames_;
  std::minstd_rand generator_{generate_incarnation()};
};

}  // namespace overlay::daemon
