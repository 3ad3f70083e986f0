#pragma once

#include <string>
#include <string_view>

#include "daemon/admin_channel.h"
#include "daemon/network_shares.h"

namespace overlay::daemon {

/// Every line starts with it, and JSON escaping keeps it from appearing anywhere else.
inline constexpr std::string_view kEventLinePrefix = R"({"version":1,)";

std::string format_lost_event(uint64_t lost_count);

/// The lines for one subscriber of an EventStream, until it is known to have read them.
class EventQueue {
 public:
  static constexpr size_t kMaxNetworkSize = size_t{4} << 20;

  /// Counts the event as lost if its network has no room.
  void add_event(std::string_view line);
  void count_lost_events(uint64_t event_count) { lost_count_ += event_count; }
  /// Adds the line for the lost events, unless the queue is long.
  void report_lost_events();
  bool has_lost_events() const { return lost_count_ != 0; }

  std::string_view get_unsent_text() const { return std::string_view(text_).substr(sent_size_); }
  void mark_sent(size_t size);
  /// Includes the lost events that the subscriber has not been told of.
  uint64_t get_unsent_count() const { return unsent_count_ + lost_count_; }
  /// The lines that tell a new subscriber of those events.
  std::string format_unsent_events() const;
  /// Takes the result of format_unsent_events() or format_lost_event(). Ignores any other line.
  void add_events(std::string_view text);
  bool has_unread_text() const { return sent_size_ != 0; }
  /// Forgets the sent lines, except those that reach into the last `max_unread_size` sent bytes.
  void forget_read_lines(size_t max_unread_size);
  /// The subscriber is gone. The lines that were sent and not forgotten become a count of lost
  /// events.
  void discard_sent_lines();

  /// Copies the text to a file, so that export_state() has only the events that are added later.
  /// Nothing but adding and counting events may happen in between.
  void prepare_export(admin::EventQueue& exported, DescriptorList& descriptors);
  void export_state(admin::EventQueue& exported) const;
  /// Takes no time for the text in a file. Call finish_import() before anything else.
  void import_state(const admin::EventQueue& exported, DescriptorList& descriptors);
  void finish_import();

 private:
  void append_line(std::string_view line);
  void erase_lines(size_t size);
  /// `text_` from the start of the first line that is not completely sent.
  std::string_view get_unsent_lines() const;

  /// Whole lines. After an import the first one can lack its start.
  std::string text_;
  /// The prefix of `text_` that was written to the socket.
  size_t sent_size_ = 0;
  /// The events in get_unsent_lines().
  uint64_t unsent_count_ = 0;
  /// Events that followed `text_`.
  uint64_t lost_count_ = 0;
  NetworkShares shares_{kMaxNetworkSize};
  size_t exported_size_ = 0;
  bool is_importing_ = false;
  /// While importing: the text that precedes `text_`, if any.
  common::FileDescriptor imported_file_;
};

}  // namespace overlay::daemon
