// Gives the workers the receive maps of the host's classifier, and renews their lease. Control
// thread only: the lease ends when that thread no longer applies the tables.
#pragma once

#include "bridge/steering.h"
#include "daemon/event_loop.h"
#include "daemon/host_resources.h"

namespace overlay::daemon {

/// The value of that field of datapath::SharedState, for a process that has no AdoptedPorts yet.
bool has_outdated_classifier();

class ReceiveLease {
 public:
  ReceiveLease(EventLoop& loop, HostResources& host);

  /// Does nothing if the workers have the maps of `steering` already, which may be null, or while
  /// they are stopped. Throws std::runtime_error.
  void follow_classifier(const bridge::Steering* steering);

 private:
  void renew_lease();

  HostResources& host_;
  /// 0 while the workers have no maps.
  uint32_t map_id_ = 0;
  std::shared_ptr<datapath::ReceiveMaps> maps_;
  EventLoop::Timer timer_;
};

}  // namespace overlay::daemon
