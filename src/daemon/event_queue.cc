#include "daemon/event_queue.h"

#include <fmt/format.h>

#include <charconv>
#include <optional>

#include "daemon/handover/memory_file.h"

namespace overlay::daemon {
namespace {

/// `key` has its comma, quotes and colon, so that it cannot be part of a JSON string.
std::optional<uint64_t> find_number(std::string_view line, std::string_view key) {
  const size_t position = line.find(key);
  if (position == std::string_view::npos) {
    return std::nullopt;
  }
  uint64_t value = 0;
  std::from_chars(line.data() + position + key.size(), line.data() + line.size(), value);
  return value;
}

uint32_t get_vni(std::string_view line) { return find_number(line, R"(,"vni":)").value_or(0); }

template <typename Visitor>
void visit_lines(std::string_view text, Visitor visit) {
  for (size_t end = 0; (end = text.find('\n')) != std::string_view::npos;
       text.remove_prefix(end + 1)) {
    visit(text.substr(0, end + 1));
  }
}

std::optional<uint64_t> find_lost_count(std::string_view line) {
  return find_number(line, R"(,"count":)");
}

uint64_t count_events(std::string_view text) {
  uint64_t event_count = 0;
  visit_lines(text,
              [&](std::string_view line) { event_count += find_lost_count(line).value_or(1); });
  return event_count;
}

}  // namespace

std::string format_lost_event(uint64_t lost_count) {
  return fmt::format("{}\"type\":\"lost\",\"count\":{}}}\n", kEventLinePrefix, lost_count);
}

void EventQueue::add_event(std::string_view line) {
  if (!shares_.has_room(get_vni(line), line.size())) {
    ++lost_count_;
    return;
  }
  if (lost_count_ != 0) {
    append_line(format_lost_event(std::exchange(lost_count_, 0)));
  }
  append_line(line);
}

void EventQueue::report_lost_events() {
  if (lost_count_ != 0 && text_.size() < kMaxNetworkSize / 2) {
    append_line(format_lost_event(std::exchange(lost_count_, 0)));
  }
}

void EventQueue::append_line(std::string_view line) {
  shares_.add_entry(get_vni(line), line.size());
  text_ += line;
  unsent_count_ += count_events(line);
}

std::string_view EventQueue::get_unsent_lines() const {
  // Without a complete line, npos + 1 is 0.
  return std::string_view(text_).substr(std::string_view(text_).substr(0, sent_size_).rfind('\n') +
                                        1);
}

void EventQueue::mark_sent(size_t size) {
  const std::string_view lines = get_unsent_lines();
  sent_size_ += size;
  unsent_count_ -= count_events(lines.substr(0, lines.size() - get_unsent_text().size()));
}

std::string EventQueue::format_unsent_events() const {
  return std::string(get_unsent_lines()) +
         (has_lost_events() ? format_lost_event(lost_count_) : "");
}

void EventQueue::add_events(std::string_view text) {
  visit_lines(text, [&](std::string_view line) {
    if (const std::optional<uint64_t> lost_count = find_lost_count(line)) {
      count_lost_events(*lost_count);
    } else if (line.starts_with(kEventLinePrefix)) {
      add_event(line);
    }
  });
}

void EventQueue::erase_lines(size_t size) {
  visit_lines(std::string_view(text_).substr(0, size),
              [&](std::string_view line) { shares_.remove_entry(get_vni(line), line.size()); });
  text_.erase(0, size);
  sent_size_ -= std::min(sent_size_, size);
  if (text_.empty()) {
    text_.shrink_to_fit();
  }
}

void EventQueue::forget_read_lines(size_t max_unread_size) {
  if (sent_size_ > max_unread_size) {
    // Without a complete line, npos + 1 is 0.
    erase_lines(text_.rfind('\n', sent_size_ - max_unread_size - 1) + 1);
  }
}

void EventQueue::discard_sent_lines() {
  if (sent_size_ == 0 && (text_.empty() || text_.starts_with(kEventLinePrefix))) {
    return;
  }
  const size_t size = text_.find('\n', std::max<size_t>(sent_size_, 1) - 1) + 1;
  const uint64_t lost_count = count_events(std::string_view(text_).substr(0, size));
  erase_lines(size);
  const std::string line = format_lost_event(lost_count);
  shares_.add_entry(get_vni(line), line.size());
  text_.insert(0, line);
  unsent_count_ = count_events(text_);
}

void EventQueue::prepare_export(admin::EventQueue& exported, DescriptorList& descriptors) {
  if (!text_.empty()) {
    exported.set_text_descriptor(descriptors.add(write_memory_file(text_)));
    exported.set_sent_size(sent_size_);
    exported_size_ = text_.size();
  }
}

void EventQueue::export_state(admin::EventQueue& exported) const {
  exported.set_unsent(text_.substr(exported.has_text_descriptor() ? exported_size_ : sent_size_));
  exported.set_lost_count(lost_count_);
}

void EventQueue::import_state(const admin::EventQueue& exported, DescriptorList& descriptors) {
  if (exported.has_text_descriptor()) {
    imported_file_ = descriptors.take(exported.text_descriptor());
  }
  text_ = exported.unsent();
  sent_size_ = exported.sent_size();
  lost_count_ = exported.lost_count();
  is_importing_ = true;
}

void EventQueue::finish_import() {
  if (!std::exchange(is_importing_, false)) {
    return;
  }
  if (const common::FileDescriptor file = std::move(imported_file_)) {
    text_ = read_memory_file(file) + text_;
  }
  sent_size_ = std::min(sent_size_, text_.size());
  unsent_count_ = count_events(get_unsent_lines());
  visit_lines(text_, [&](std::string_view line) { shares_.add_entry(get_vni(line), line.size()); });
}

}  // namespace overlay::daemon
