// P1 at start: a build that lacks a format is not live while a peer may still hold a lease for it.
// The runtime record tells the next process which leases may be outstanding. Its entry always
// covers every format that the serving process can grant; a missing entry covers all formats.
#pragma once

#include <filesystem>

#include "common/file_descriptor.h"
#include "daemon/record_file.h"
#include "protocol/time.h"
#include "wire/format.h"

namespace overlay::daemon {

/// Creates the directory, and locks it for as long as the descriptor or a duplicate is open.
/// Throws if another process holds the lock for 5 s.
common::FileDescriptor lock_runtime_directory(const std::filesystem::path& runtime_directory);

/// Use it only while holding the runtime directory's lock.
class StartBarrier {
 public:
  explicit StartBarrier(RecordFile& record) : record_(record) {}

  /// The longest that a build with `build_formats` must wait, if no lease holder answers.
  protocol::Duration compute_lease_delay(wire::FormatSet build_formats) const;
  /// How long any build must wait for the fences of a process of release 0.2.0.
  protocol::Duration compute_fence_delay() const;
  /// Call before opening a format, and after closing one.
  void record_open_formats(wire::FormatSet formats);

 private:
  RecordFile& record_;
};

}  // namespace overlay::daemon
