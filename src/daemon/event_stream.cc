#include "daemon/event_stream.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <nlohmann/json.hpp>

#include "common/address.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxSubscriberCount = 16;
constexpr protocol::Duration kRetryInterval = 10ms;
/// Every line starts with it, and JSON escaping keeps it from appearing anywhere else.
constexpr std::string_view kLinePrefix = R"({"version":1,)";

void append_lost_event(std::string& unsent, uint64_t& lost_count) {
  if (lost_count > 0) {
    unsent += fmt::format("{}\"type\":\"lost\",\"count\":{}}}\n", kLinePrefix,
                          std::exchange(lost_count, 0));
  }
}

}  // namespace

std::string format_too_big_event(const TooBigEvent& event, const std::string& vm_name) {
  return fmt::format(
      R"({}"type":"too_big","vm":{},"vni":{},"mac":"{}","frame_size":{},"ip_mtu":{},)"
      R"("headers":"{:02x}"{}}})"
      "\n",
      kLinePrefix, nlohmann::json(vm_name).dump(), event.vm.vni, common::format_mac(event.vm.mac),
      event.frame_size, event.ip_mtu,
      fmt::join(std::span(event.headers).first(event.header_size), ""),
      event.is_suspected ? R"(,"suspected":true)" : "");
}

EventStream::EventStream(EventLoop& loop, common::FileDescriptor listener)
    : loop_(loop),
      listener_(std::move(listener)),
      listener_watch_(loop.watch_descriptor(
          listener_.get(), [this] { accept_subscribers(); }, io::Poller::Trigger::kEdge)),
      queues_(1),
      retry_timer_(loop, [this] { write_queues(); }) {}

void EventStream::accept_subscribers() {
  while (common::FileDescriptor socket{
      ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK)}) {
    if (queues_.size() < kMaxSubscriberCount) {
      subscribe_queue(queues_.front().socket ? queues_.emplace_back() : queues_.front(),
                      std::move(socket));
    }
  }
  write_queues();
}

void EventStream::subscribe_queue(Queue& queue, common::FileDescriptor socket) {
  queue.socket = std::move(socket);
  queue.watch = loop_.watch_descriptor(
      queue.socket.get(), [this, &queue] { close_queue(queue); }, io::Poller::Trigger::kErrorOnly);
}

void EventStream::close_queue(Queue& queue) {
  if (queues_.size() > 1) {
    queues_.remove_if([&](const Queue& other) { return &other == &queue; });
    return;
  }
  queue.watch = {};
  queue.socket.reset();
  if (!queue.unsent.empty() && !queue.unsent.starts_with(kLinePrefix)) {
    std::string replacement;
    uint64_t lost_count = 1;
    append_lost_event(replacement, lost_count);
    queue.unsent.replace(0, queue.unsent.find('\n') + 1, replacement);
  }
}

void EventStream::queue_event(std::string_view line) {
  for (Queue& queue : queues_) {
    if (queue.unsent.size() + line.size() > kMaxQueueSize) {
      ++queue.lost_count;
    } else {
      append_lost_event(queue.unsent, queue.lost_count);
      queue.unsent += line;
    }
  }
}

void EventStream::count_lost_events(uint64_t event_count) {
  for (Queue& queue : queues_) {
    queue.lost_count += event_count;
  }
}

void EventStream::write_queues() {
  for (Queue& queue : queues_) {
    if (queue.unsent.size() < kMaxQueueSize / 2) {
      append_lost_event(queue.unsent, queue.lost_count);
    }
    if (!queue.socket || queue.unsent.empty()) {
      continue;
    }
    // A closed connection is handled by its watch.
    const ssize_t size = ::send(queue.socket.get(), queue.unsent.data(), queue.unsent.size(),
                                MSG_DONTWAIT | MSG_NOSIGNAL);
    queue.unsent.erase(0, std::max<ssize_t>(size, 0));
    if (queue.unsent.empty() && queue.lost_count == 0) {
      queue.unsent.shrink_to_fit();
    } else if (!retry_timer_.is_pending()) {
      retry_timer_.start(size > 0 ? kRetryInterval / 10 : kRetryInterval);
    }
  }
}

void EventStream::export_queues(admin::FrozenState& state, DescriptorList& descriptors) const {
  for (const Queue& queue : queues_) {
    admin::EventQueue& exported = *state.add_event_queues();
    if (queue.socket) {
      exported.set_socket_descriptor(descriptors.add_duplicate(queue.socket.get()));
    }
    exported.set_unsent(queue.unsent);
    exported.set_lost_count(queue.lost_count);
  }
}

void EventStream::import_queues(const admin::FrozenState& state, DescriptorList& descriptors) {
  queues_.resize(std::max(state.event_queues_size(), 1));
  auto queue = queues_.begin();
  for (const admin::EventQueue& exported : state.event_queues()) {
    if (exported.has_socket_descriptor()) {
      subscribe_queue(*queue, descriptors.take(exported.socket_descriptor()));
    }
    queue->unsent = exported.unsent();
    queue->lost_count = exported.lost_count();
    ++queue;
  }
}

}  // namespace overlay::daemon
