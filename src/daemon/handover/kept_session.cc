#include "daemon/handover/kept_session.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "daemon/handover/keeper_protocol.h"
#include "io/factory.h"

namespace overlay::daemon {
namespace {

common::FileDescriptor take_last_descriptor(io::ExportedDevice& device) {
  common::FileDescriptor descriptor = std::move(device.descriptors.back());
  device.descriptors.pop_back();
  return descriptor;
}

}  // namespace

KeptSession::KeptSession(EventLoop& loop, io::ExportedDevice stored, const Task& on_obsolete)
    : loop_(loop),
      guard_pipe_(take_last_descriptor(stored)),
      obsolescence_event_(take_last_descriptor(stored)),
      checkpoint_(std::move(stored)),
      owner_watch_(loop.watch_descriptor(
          guard_pipe_.get(), [this] { start_serving(); }, io::Poller::Trigger::kErrorOnly)),
      obsolescence_watch_(loop.watch_descriptor(
          obsolescence_event_.get(), [&loop, on_obsolete] { loop.post_task(on_obsolete); },
          io::Poller::Trigger::kEdge)) {}

bool KeptSession::is_obsolete() const {
  pollfd entry = {.fd = obsolescence_event_.get(), .events = POLLIN};
  return ::poll(&entry, 1, 0) != 0;
}

bool KeptSession::has_owner() const { return is_pipe_connected(guard_pipe_.get()); }

// The owner makes a checkpoint obsolete before it gives up the pipe, unless it ends.
void KeptSession::start_serving() {
  owner_watch_ = {};
  start_time_ = get_monotonic_time();
  if (is_obsolete()) {
    return;
  }
  try {
    port_ = io::import_vhost_user_port(std::exchange(checkpoint_, {}));
    port_->start(loop_.get_poller(), {});
  } catch (const std::runtime_error& error) {
    spdlog::warn("closing a vhost-user connection: {}", error.what());
    port_.reset();
  }
}

io::ExportedDevice KeptSession::export_session() {
  if (!port_) {
    return is_obsolete() ? io::ExportedDevice() : std::move(checkpoint_);
  }
  port_->stop();
  return port_->export_device();
}

}  // namespace overlay::daemon
