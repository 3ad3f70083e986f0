// P1 at start: a build that lacks a format is not live while a peer may still hold a lease for it.
// RUNTIME_DIRECTORY/open-formats tells the next process which leases may be outstanding. It always
// covers every format that the serving process can grant; a missing record covers all formats.
#pragma once

#include <filesystem>
#include <optional>

#include "common/file_descriptor.h"
#include "protocol/time.h"
#include "wire/format.h"

namespace overlay::daemon {

/// Creates the directory, and locks it for as long as the descriptor or a duplicate is open.
common::FileDescriptor lock_runtime_directory(const std::filesystem::path& runtime_directory);

/// Use it only while holding the runtime directory's lock.
class StartGate {
 public:
  explicit StartGate(const std::filesystem::path& runtime_directory);

  /// How long from now a build with `build_formats` must wait, for leases and for fences.
  protocol::Duration compute_delay(wire::FormatSet build_formats) const;
  /// The part of that delay that depends on the build.
  protocol::Duration compute_lease_delay(wire::FormatSet build_formats) const;
  /// Call before opening a format, and after closing one. Throws std::system_error only if an
  /// obsolete record can be neither replaced nor removed.
  void record_open_formats(wire::FormatSet formats);

 private:
  std::filesystem::path path_;
  std::string boot_id_;
  std::optional<wire::FormatSet> recorded_formats_;
};

}  // namespace overlay::daemon
