#include "daemon/fence_record.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "common/file.h"

namespace overlay::daemon {
namespace {

using protocol::Duration;
using protocol::Time;

constexpr int kRecordVersion = 1;
/// Added to each record, so that workers write at most once in this time.
constexpr Duration kMinWriteInterval = std::chrono::milliseconds(100);

}  // namespace

Duration FenceRecord::compute_delay(Time now) const {
  int version = 0;
  int64_t time_ns = 0;
  std::ifstream record(path_);
  if (!(record >> version >> time_ns) || version != kRecordVersion) {
    return {};
  }
  const Time time{Duration(time_ns)};
  // A later time was read from the clock of an earlier boot.
  const bool is_current = time > now && time <= now + protocol::kFenceDuration + kMinWriteInterval;
  return is_current ? time - now : Duration{};
}

bool FenceRecord::extend_until(Time time) {
  const std::scoped_lock lock(mutex_);
  if (time <= recorded_time_) {
    return true;
  }
  time += kMinWriteInterval;
  try {
    common::write_file_atomically(
        path_, fmt::format("{} {}\n", kRecordVersion, time.time_since_epoch().count()), 0644,
        common::Durability::kPageCache);
  } catch (const std::system_error& error) {
    spdlog::warn("refusing a fence, because it cannot be recorded: {}", error.what());
    return false;
  }
  recorded_time_ = time;
  return true;
}

}  // namespace overlay::daemon
