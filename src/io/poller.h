#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

#include "protocol/time.h"

namespace overlay::io {

/// One worker's epoll instance. Only the worker's thread uses it and its watches.
class Poller {
 public:
  enum class Trigger : uint8_t { kLevel, kEdge, kErrorOnly };

  /// Ends the registration when destroyed, which must happen before the descriptor is closed and
  /// before the poller is destroyed. A callback may destroy any watch, including its own.
  class Watch {
   public:
    Watch() = default;
    Watch(Watch&& other) noexcept
        : poller_(std::exchange(other.poller_, nullptr)), id_(other.id_) {}
    Watch& operator=(Watch&& other) noexcept;
    ~Watch();

   private:
    friend class Poller;
    Watch(Poller* poller, uint64_t id) : poller_(poller), id_(id) {}

    Poller* poller_ = nullptr;
    uint64_t id_ = 0;
  };

  Poller();
  ~Poller();

  /// Calls `callback` from dispatch_events() when `descriptor` is readable or has an error.
  [[nodiscard]] Watch watch_descriptor(int descriptor, Trigger trigger,
                                       std::function<void()> callback);

  /// Waits at most `timeout` for events, runs their callbacks and returns their count. Zero does
  /// not wait, and Duration::max() waits indefinitely.
  size_t dispatch_events(protocol::Duration timeout);

  /// Runs `change`, and leaves the system calls for the watches that it creates or destroys to the
  /// next dispatch_events(). The descriptors of destroyed watches must stay open until then.
  void defer_changes(const std::function<void()>& change);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace overlay::io
