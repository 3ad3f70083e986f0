#include "daemon/start_gate.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <fstream>

#include "common/file.h"
#include "common/system_error.h"
#include "daemon/event_loop.h"
#include "daemon/fence_record.h"
#include "protocol/stage.h"

namespace overlay::daemon {
namespace {

constexpr int kRecordVersion = 1;

}  // namespace

common::FileDescriptor lock_runtime_directory(const std::filesystem::path& runtime_directory) {
  std::filesystem::create_directories(runtime_directory / "ports");
  const std::filesystem::path path = runtime_directory / "lock";
  common::FileDescriptor file = common::check_descriptor(
      ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open " + path.string());
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(fmt::format(
        "another overlayd holds {}; stop it, or replace it with --handover", path.string()));
  }
  return file;
}

StartGate::StartGate(const std::filesystem::path& runtime_directory)
    : path_(runtime_directory / "open-formats"),
      boot_id_(common::read_file("/proc/sys/kernel/random/boot_id")) {
  std::erase(boot_id_, '\n');
}

protocol::Duration StartGate::compute_delay(wire::FormatSet build_formats) const {
  return std::max(compute_lease_delay(build_formats),
                  FenceRecord(path_.parent_path()).compute_delay(get_monotonic_time()));
}

protocol::Duration StartGate::compute_lease_delay(wire::FormatSet build_formats) const {
  int version = 0;
  std::string boot_id;
  unsigned formats = 0;
  std::ifstream record(path_);
  if (!(record >> version >> boot_id >> formats) || version != kRecordVersion ||
      boot_id.size() != boot_id_.size() || formats == 0 || formats > wire::kAllFormats) {
    return protocol::get_start_delay(build_formats, std::nullopt);
  }
  if (boot_id == boot_id_) {
    return protocol::get_start_delay(build_formats, formats);
  }
  // The last grant preceded this boot, so the time since the boot counts.
  return std::max(protocol::get_start_delay(build_formats, std::nullopt) -
                      get_monotonic_time().time_since_epoch(),
                  protocol::Duration{});
}

void StartGate::record_open_formats(wire::FormatSet formats) {
  if (recorded_formats_ == formats) {
    return;
  }
  try {
    common::write_file_atomically(path_,
                                  fmt::format("{} {} {}\n", kRecordVersion, boot_id_, formats),
                                  0644, common::Durability::kPageCache);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot record the open formats: {}", error.what());
    std::filesystem::remove(path_);
  }
  recorded_formats_ = formats;
}

}  // namespace overlay::daemon
