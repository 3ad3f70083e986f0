#include "protocol/runtime_record.h"

#include <charconv>

namespace overlay::protocol {

std::optional<int64_t> decode_number(const std::optional<std::string>& value) {
  int64_t number = 0;
  const bool is_valid =
      value &&
      std::from_chars(value->data(), value->data() + value->size(), number).ec == std::errc();
  return is_valid ? std::optional(number) : std::nullopt;
}

Time decode_time(const std::optional<std::string>& value) {
  const std::optional<int64_t> time_ns = decode_number(value);
  return time_ns ? Time(Duration(*time_ns)) : kDistantPast;
}

void extend_recorded_time(RuntimeRecord& record, const RecordKey& key, Time time,
                          Time& recorded_time) {
  if (time <= recorded_time) {
    return;
  }
  recorded_time = time + std::chrono::seconds(1);
  record.put_entry(key, encode_number(recorded_time.time_since_epoch().count()));
}

void RuntimeRecord::put_entry(const RecordKey& key, std::string_view value) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(key); entry == entries_.end() || entry->second != value) {
    persist_change(key, value);
    entries_[key] = value;
  }
}

void RuntimeRecord::erase_entry(const RecordKey& key) {
  const std::scoped_lock lock(mutex_);
  if (entries_.erase(key) != 0) {
    persist_change(key, std::nullopt);
  }
}

std::optional<std::string> RuntimeRecord::find_entry(const RecordKey& key) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<RuntimeRecord::Entry> RuntimeRecord::list_entries(RecordKind kind) const {
  return list_range({kind}, {kind, UINT64_MAX, UINT64_MAX, UINT64_MAX});
}

std::vector<RuntimeRecord::Entry> RuntimeRecord::list_entries(RecordKind kind,
                                                              uint64_t first) const {
  return list_range({kind, first}, {kind, first, UINT64_MAX, UINT64_MAX});
}

Time RuntimeRecord::get_complete_since() const {
  const auto time_ns = decode_number(find_entry({RecordKind::kCompleteSince}));
  return time_ns ? Time(Duration(*time_ns)) : kNever;
}

void RuntimeRecord::start_recording(Time now) {
  if (get_complete_since() == kNever) {
    put_entry({RecordKind::kCompleteSince}, encode_number(now.time_since_epoch().count()));
  }
}

std::vector<RuntimeRecord::Entry> RuntimeRecord::list_range(const RecordKey& first_key,
                                                            const RecordKey& last_key) const {
  const std::scoped_lock lock(mutex_);
  return {entries_.lower_bound(first_key), entries_.upper_bound(last_key)};
}

}  // namespace overlay::protocol
