#pragma once

#include <sys/epoll.h>

#include "common/system_error.h"

namespace overlay::traffic {

/// What an epoll event is about. A token combines it with an index.
enum class EventSource : uint32_t {
  kGuestFrames,
  kGuestSocket,
  kEventStream,
  kControlListener,
  kControlClient,
  kSignal,
};

constexpr uint64_t make_token(EventSource source, uint32_t index = 0) {
  return uint64_t{static_cast<uint32_t>(source)} << 32 | index;
}
constexpr EventSource get_event_source(uint64_t token) { return EventSource(token >> 32); }

/// Registers `descriptor` for input, edge-triggered.
inline void watch_descriptor(int epoll_descriptor, int descriptor, uint64_t token) {
  epoll_event event = {.events = EPOLLIN | EPOLLET, .data = {.u64 = token}};
  common::check_system_call(::epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event),
                            "add a descriptor to epoll");
}

}  // namespace overlay::traffic
