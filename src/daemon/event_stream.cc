#include "daemon/event_stream.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <nlohmann/json.hpp>

#include "common/address.h"
#include "common/file.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxSubscriberCount = 16;
constexpr protocol::Duration kRetryInterval = 10ms;
/// While a subscriber has everything in its socket, but has not read it.
constexpr protocol::Duration kReadCheckInterval = 50ms;

/// An upper bound, which includes the kernel's overhead. SIZE_MAX once the connection is closed,
/// because the kernel has then discarded the unread bytes.
size_t get_unread_size(int socket) {
  int size = 0;
  pollfd entry = {.fd = socket};
  return ::ioctl(socket, SIOCOUTQ, &size) == 0 && ::poll(&entry, 1, 0) == 0 ? size : SIZE_MAX;
}

/// True if the peer has closed `socket` without reading everything.
bool is_reset(int socket) {
  int error = 0;
  socklen_t size = sizeof(error);
  return ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size) != 0 || error != 0;
}

}  // namespace

std::string format_too_big_event(const TooBigEvent& event, const std::string& vm_name) {
  return fmt::format(
      R"({}"type":"too_big","vm":{},"vni":{},"mac":"{}","frame_size":{},"ip_mtu":{},)"
      R"("headers":"{:02x}"{}}})"
      "\n",
      kEventLinePrefix, nlohmann::json(vm_name).dump(), event.vm.vni,
      common::format_mac(event.vm.mac), event.frame_size, event.ip_mtu,
      fmt::join(std::span(event.headers).first(event.header_size), ""),
      event.is_suspected ? R"(,"suspected":true)" : "");
}

EventStream::EventStream(EventLoop& loop, common::FileDescriptor listener,
                         const std::filesystem::path& runtime_directory)
    : loop_(loop),
      listener_(std::move(listener)),
      listener_watch_(loop.watch_descriptor(
          listener_.get(), [this] { accept_subscribers(); }, io::Poller::Trigger::kEdge)),
      queues_(1),
      retry_timer_(loop, [this] { write_queues(); }),
      event_file_path_(runtime_directory / "unsent-events") {}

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
  queue.events.finish_import();
  if (!is_reset(queue.socket.get())) {
    queue.events.forget_read_lines(0);
  }
  queue.events.discard_sent_lines();
  queue.watch = {};
  queue.socket.reset();
  write_queues();
}

void EventStream::queue_event(std::string_view line) {
  for (Queue& queue : queues_) {
    queue.events.finish_import();
    queue.events.add_event(line);
  }
}

void EventStream::count_lost_events(uint64_t event_count) {
  for (Queue& queue : queues_) {
    queue.events.count_lost_events(event_count);
  }
}

void EventStream::write_queues() {
  protocol::Duration delay = protocol::Duration::max();
  for (auto& [socket, watch, events] : queues_) {
    events.finish_import();
    if (socket && events.has_unread_text()) {
      events.forget_read_lines(get_unread_size(socket.get()));
    }
    events.report_lost_events();
    if (!socket) {
      continue;
    }
    // A closed connection is handled by its watch.
    const std::string_view text = events.get_unsent_text();
    const ssize_t size =
        text.empty() ? 0
                     : ::send(socket.get(), text.data(), text.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    events.mark_sent(std::max<ssize_t>(size, 0));
    if (!events.get_unsent_text().empty() || events.has_lost_events()) {
      delay = std::min(delay, size > 0 ? kRetryInterval / 10 : kRetryInterval);
    } else if (events.has_unread_text()) {
      delay = std::min(delay, kReadCheckInterval);
    }
  }
  if (delay != protocol::Duration::max()) {
    retry_timer_.start(delay);
  }
  if (const uint64_t count = find_shortest_queue().get_unsent_count();
      std::exchange(saved_count_, count) != count) {
    write_event_file(count == 0 ? "" : format_lost_event(count));
  }
}

const EventQueue& EventStream::find_shortest_queue() const {
  return std::ranges::min_element(
             queues_, {}, [](const Queue& queue) { return queue.events.get_unsent_count(); })
      ->events;
}

void EventStream::write_event_file(std::string_view text) {
  try {
    if (text.empty()) {
      std::filesystem::remove(event_file_path_);
    } else {
      common::write_file_atomically(event_file_path_, text, 0600, common::Durability::kPageCache);
    }
    has_write_failed_ = false;
  } catch (const std::system_error& error) {
    if (!std::exchange(has_write_failed_, true)) {
      spdlog::warn("a restart would lose the queued events: {}", error.what());
    }
  }
}

void EventStream::save_events() {
  write_queues();
  write_event_file(find_shortest_queue().format_unsent_events());
}

void EventStream::load_events() {
  try {
    queues_.front().events.add_events(common::read_file(event_file_path_));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) {
      spdlog::warn("cannot load the previous process's events: {}", error.what());
    }
  }
}

void EventStream::prepare_export(admin::FrozenState& state, DescriptorList& descriptors) {
  for (Queue& queue : queues_) {
    queue.events.prepare_export(*state.add_event_queues(), descriptors);
  }
}

void EventStream::export_queues(admin::FrozenState& state, DescriptorList& descriptors) const {
  int index = 0;
  for (const Queue& queue : queues_) {
    admin::EventQueue& exported = *state.mutable_event_queues(index);
    if (queue.socket) {
      exported.set_socket_descriptor(descriptors.add_duplicate(queue.socket.get()));
    }
    queue.events.export_state(exported);
    ++index;
  }
}

void EventStream::import_queues(const admin::FrozenState& state, DescriptorList& descriptors) {
  queues_.resize(std::max(state.event_queues_size(), 1));
  auto queue = queues_.begin();
  for (const admin::EventQueue& exported : state.event_queues()) {
    if (exported.has_socket_descriptor()) {
      subscribe_queue(*queue, descriptors.take(exported.socket_descriptor()));
    }
    queue->events.import_state(exported, descriptors);
    ++queue;
  }
}

}  // namespace overlay::daemon
