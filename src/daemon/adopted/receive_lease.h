// Gives the workers the receive maps of the host's classifier, and renews their lease. Control
// thread only: the lease ends when that thread no longer applies the tables.
#pragma once

#include "bridge/steering.h"
#include "daemon/event_loop.h"
#include "daemon/host_resources.h"

namespace overlay::daemon {

/// For the new process of a handover, which forwards before it has a ReceiveLease.
void prepare_receive_maps(DataPlane& data_plane);

class ReceiveLease {
 public:
  ReceiveLease(EventLoop& loop, HostResources& host);

  /// `steering` may be null. Throws std::runtime_error.
  void follow_classifier(const bridge::Steering* steering);

 private:
  void renew_lease();

  HostResources& host_;
  EventLoop::Timer timer_;
};

}  // namespace overlay::daemon
