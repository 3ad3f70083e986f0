// RUNTIME_DIRECTORY/events.sock: JSON lines for every subscriber. An event that cannot be queued is
// counted in a "lost" event at its position in the stream.
#pragma once

#include <filesystem>
#include <list>
#include <optional>
#include <string>

#include "daemon/admin_channel.h"
#include "daemon/event_loop.h"
#include "daemon/event_queue.h"
#include "daemon/worker_notifications.h"

namespace overlay::daemon {

/// Returns one line, with its newline.
std::string format_too_big_event(const TooBigEvent& event, const std::string& vm_name);

class EventStream {
 public:
  /// `listener` is non-blocking. A file in `runtime_directory` has the number of events that no
  /// subscriber was sent, so that the process after a crash reports them as lost.
  EventStream(EventLoop& loop, common::FileDescriptor listener,
              const std::filesystem::path& runtime_directory);

  int get_listener() const { return listener_.get(); }

  /// Both take effect in write_queues().
  void queue_event(std::string_view line);
  void count_lost_events(uint64_t event_count);
  void write_queues();

  /// Before an exit: replaces the number in the file with the events themselves.
  void save_events();
  /// After a start without a handover: queues the content of the file.
  void load_events();

  /// Does most of the work of export_queues(), which must follow before the event loop runs.
  void prepare_export(admin::FrozenState& state, DescriptorList& descriptors);
  void export_queues(admin::FrozenState& state, DescriptorList& descriptors) const;
  /// Writes nothing until write_queues().
  void import_queues(const admin::FrozenState& state, DescriptorList& descriptors);

 private:
  struct Queue {
    /// Absent for the one queue that exists while nobody is subscribed.
    common::FileDescriptor socket;
    io::Poller::Watch watch;
    EventQueue events;
  };

  void accept_subscribers();
  void subscribe_queue(Queue& queue, common::FileDescriptor socket);
  void close_queue(Queue& queue);
  const EventQueue& find_shortest_queue() const;
  /// An empty `text` removes the file.
  void write_event_file(std::string_view text);

  EventLoop& loop_;
  common::FileDescriptor listener_;
  io::Poller::Watch listener_watch_;
  /// Never empty.
  std::list<Queue> queues_;
  EventLoop::Timer retry_timer_;
  std::filesystem::path event_file_path_;
  /// The number in that file. Empty until this process has written it.
  std::optional<uint64_t> saved_count_;
  bool has_write_failed_ = false;
};

}  // namespace overlay::daemon
