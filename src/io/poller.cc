#include "io/poller.h"

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <array>

#include "common/system_error.h"

namespace overlay::io {

struct Poller::State {
  struct Registration {
    int descriptor;
    std::function<void()> callback;
  };

  common::FileDescriptor epoll =
      common::check_descriptor(::epoll_create1(EPOLL_CLOEXEC), "create epoll instance");
  /// Identifiers are never reused, so an event for a destroyed watch finds no entry.
  absl::flat_hash_map<uint64_t, std::shared_ptr<Registration>> registrations;
  uint64_t next_id = 0;
};

Poller::Watch& Poller::Watch::operator=(Watch&& other) noexcept {
  const Watch previous(std::move(*this));
  poller_ = std::exchange(other.poller_, nullptr);
  id_ = other.id_;
  return *this;
}

Poller::Watch::~Watch() {
  if (poller_ != nullptr) {
    State& state = *poller_->state_;
    const auto entry = state.registrations.extract(id_);
    ::epoll_ctl(state.epoll.get(), EPOLL_CTL_DEL, entry.mapped()->descriptor, nullptr);
  }
}

Poller::Poller() : state_(std::make_unique<State>()) {}
Poller::~Poller() = default;

Poller::Watch Poller::watch_descriptor(int descriptor, Trigger trigger,
                                       std::function<void()> callback) {
  const uint64_t id = state_->next_id++;
  epoll_event event = {.events = 0, .data = {.u64 = id}};
  if (trigger != Trigger::kErrorOnly) {
    event.events = trigger == Trigger::kEdge ? EPOLLIN | EPOLLET : EPOLLIN;
  }
  common::check_system_call(::epoll_ctl(state_->epoll.get(), EPOLL_CTL_ADD, descriptor, &event),
                            "add descriptor to epoll instance");
  state_->registrations[id] =
      std::make_shared<State::Registration>(State::Registration{descriptor, std::move(callback)});
  return {this, id};
}

size_t Poller::dispatch_events(protocol::Duration timeout) {
  const int64_t timeout_ns = std::max<int64_t>(timeout.count(), 0);
  const timespec limit = {timeout_ns / 1'000'000'000, timeout_ns % 1'000'000'000};
  std::array<epoll_event, 128> events;
  const int count =
      ::epoll_pwait2(state_->epoll.get(), events.data(), events.size(),
                     timeout == protocol::Duration::max() ? nullptr : &limit, nullptr);
  if (count < 0 && errno == EINTR) {
    return 0;
  }
  common::check_system_call(count, "wait for epoll events");
  for (int index = 0; index < count; ++index) {
    const uint64_t id = events[index].data.u64;
    if (const auto entry = state_->registrations.find(id); entry != state_->registrations.end()) {
      const auto registration = entry->second;  // The callback may destroy its own watch.
      registration->callback();
    }
  }
  return count;
}

}  // namespace overlay::io
