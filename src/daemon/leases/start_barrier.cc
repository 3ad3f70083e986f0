#include "daemon/leases/start_barrier.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <thread>

#include "common/system_error.h"
#include "daemon/event_loop.h"
#include "protocol/stage.h"

namespace overlay::daemon {
namespace {

constexpr protocol::RecordKey kOpenFormatsKey = {protocol::RecordKind::kOpenFormats};
/// A killed process keeps the lock until Linux has closed its other files, which can take several
/// RCU grace periods.
constexpr std::chrono::seconds kLockTimeout{5};
constexpr std::chrono::milliseconds kLockRetryInterval{5};

}  // namespace

common::FileDescriptor lock_runtime_directory(const std::filesystem::path& runtime_directory) {
  std::filesystem::create_directories(runtime_directory / "ports");
  const std::filesystem::path path = runtime_directory / "lock";
  common::FileDescriptor file = common::check_descriptor(
      ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open " + path.string());
  const protocol::Time deadline = get_monotonic_time() + kLockTimeout;
  for (bool is_first_attempt = true; ::flock(file.get(), LOCK_EX | LOCK_NB) != 0;
       is_first_attempt = false) {
    if (get_monotonic_time() >= deadline) {
      throw std::runtime_error(fmt::format(
          "another overlayd holds {}; stop it, or replace it with --handover", path.string()));
    }
    if (is_first_attempt) {
      spdlog::info("waiting up to {} s for the lock {}", kLockTimeout.count(), path.string());
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return file;
}

protocol::Duration StartBarrier::compute_fence_delay() const {
  const std::optional<std::string> value = record_.find_entry({protocol::RecordKind::kFencedUntil});
  // With this suffix, release 0.4.0 has stored a time that is not that of a fence.
  if (value && value->ends_with(" aliases")) {
    return {};
  }
  return std::max(protocol::decode_time(value) - get_monotonic_time(), protocol::Duration{});
}

protocol::Duration StartBarrier::compute_lease_delay(wire::FormatSet build_formats) const {
  if (const auto formats = protocol::decode_number(record_.find_entry(kOpenFormatsKey))) {
    return protocol::get_start_delay(build_formats, *formats);
  }
  const protocol::Duration delay = protocol::get_start_delay(build_formats, std::nullopt);
  // If the last grant preceded this boot, the time since the boot counts.
  return record_.is_from_earlier_boot()
             ? std::max(delay - get_monotonic_time().time_since_epoch(), protocol::Duration{})
             : delay;
}

void StartBarrier::record_open_formats(wire::FormatSet formats) {
  record_.put_entry(kOpenFormatsKey, protocol::encode_number(formats));
}

}  // namespace overlay::daemon
