#include "io/poller.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <array>
#include <vector>

#include "common/system_error.h"

namespace overlay::io {

struct Poller::State {
  struct Registration {
    int descriptor;
    uint32_t events;
    std::function<void()> callback;
    bool is_added = false;
  };

  common::FileDescriptor epoll =
      common::check_descriptor(::epoll_create1(EPOLL_CLOEXEC), "create epoll instance");
  /// Identifiers are never reused, so an event for a destroyed watch finds no entry.
  absl::flat_hash_map<uint64_t, std::shared_ptr<Registration>> registrations;
  uint64_t next_id = 0;
  bool is_deferring = false;
  std::vector<int> descriptors_to_remove;
  std::vector<uint64_t> ids_to_add;

  void add_registration(uint64_t id, Registration& registration) const {
    epoll_event event = {.events = registration.events, .data = {.u64 = id}};
    common::check_system_call(
        ::epoll_ctl(epoll.get(), EPOLL_CTL_ADD, registration.descriptor, &event),
        "add descriptor to epoll instance");
    registration.is_added = true;
  }

  void remove_descriptor(int descriptor) const {
    ::epoll_ctl(epoll.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  }

  void apply_deferred_changes() {
    for (const int descriptor : std::exchange(descriptors_to_remove, {})) {
      remove_descriptor(descriptor);
    }
    for (const uint64_t id : std::exchange(ids_to_add, {})) {
      if (const auto entry = registrations.find(id); entry != registrations.end()) {
        add_registration(id, *entry->second);
      }
    }
  }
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
    if (entry.mapped()->is_added && state.is_deferring) {
      state.descriptors_to_remove.push_back(entry.mapped()->descriptor);
    } else if (entry.mapped()->is_added) {
      state.remove_descriptor(entry.mapped()->descriptor);
    }
  }
}

Poller::Poller() : state_(std::make_unique<State>()) {}
Poller::~Poller() = default;

Poller::Watch Poller::watch_descriptor(int descriptor, Trigger trigger,
                                       std::function<void()> callback) {
  const uint64_t id = state_->next_id++;
  uint32_t events = 0;
  if (trigger != Trigger::kErrorOnly) {
    events = trigger == Trigger::kEdge ? EPOLLIN | EPOLLET : EPOLLIN;
  }
  auto registration = std::make_shared<State::Registration>(
      State::Registration{descriptor, events, std::move(callback)});
  if (state_->is_deferring) {
    state_->ids_to_add.push_back(id);
  } else {
    state_->add_registration(id, *registration);
  }
  state_->registrations[id] = std::move(registration);
  return {this, id};
}

void Poller::defer_changes(const std::function<void()>& change) {
  state_->is_deferring = true;
  const absl::Cleanup end_deferral = [this] { state_->is_deferring = false; };
  change();
}

size_t Poller::dispatch_events(protocol::Duration timeout) {
  state_->apply_deferred_changes();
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
