// Gives the port of each adopted VM that is armed to leave this host the queues of its guest's TAP
// device, from which the move takes the frames that the guest has not read. Control thread only.
#pragma once

#include "bridge/steering.h"
#include "daemon/event_loop.h"
#include "daemon/host_resources.h"
#include "io/tap/guest_queues.h"

namespace overlay::daemon {

class LeavingGuests {
 public:
  LeavingGuests(EventLoop& loop, const HostResources& host, bridge::Netlink& netlink)
      : host_(host),
        netlink_(netlink),
        timer_(loop, [this] { release_exited_guests(); }),
        shaper_timer_(loop, [this] { check_shapers(/*is_poll=*/true); }) {}

  /// Call once the ports are bound. Returns one sentence for each guest whose migration would lose
  /// frames.
  std::vector<std::string> follow_tables(const bridge::Steering& steering,
                                         std::span<const bridge::Link> links);

 private:
  struct Guest {
    uint32_t original_queue_length = 0;
    /// Null after `error`, or once the hypervisor has exited.
    std::shared_ptr<const io::tap::GuestQueues> queues;
    std::string error;
    bool has_exited = false;
    /// The bridge gives the port no further frame.
    bool has_left = false;
  };

  Guest open_guest(const bridge::Link& link);
  void release_exited_guests();
  /// With `is_poll`, only those of the guests that have left.
  void check_shapers(bool is_poll);

  const HostResources& host_;
  bridge::Netlink& netlink_;
  /// By the ifindex of the TAP device.
  std::map<int, Guest> guests_;
  EventLoop::Timer timer_;
  EventLoop::Timer shaper_timer_;
};

}  // namespace overlay::daemon
