#pragma once

#include "daemon/event_loop.h"
#include "io/device.h"

namespace overlay::daemon {

/// The device keeper's checkpoint of a vhost-user session. Once the process that stored it has
/// ended, it answers the front end's requests, and leaves the frames in the rings.
class KeptSession {
 public:
  /// `stored` is as in keeper_protocol.h, with at least two descriptors. `on_obsolete` is posted
  /// to `loop`.
  KeptSession(EventLoop& loop, io::ExportedDevice stored, const Task& on_obsolete);

  bool is_obsolete() const;
  bool has_owner() const;
  /// When it began to serve, or protocol::kNever.
  protocol::Time get_start_time() const { return start_time_; }
  /// Stops serving. Call it only without an owner. The result is empty if the session is obsolete.
  io::ExportedDevice export_session();

 private:
  void start_serving();

  EventLoop& loop_;
  common::FileDescriptor guard_pipe_;
  common::FileDescriptor obsolescence_event_;
  io::ExportedDevice checkpoint_;
  std::unique_ptr<io::Port> port_;
  protocol::Time start_time_ = protocol::kNever;
  io::Poller::Watch owner_watch_;
  io::Poller::Watch obsolescence_watch_;
};

}  // namespace overlay::daemon
