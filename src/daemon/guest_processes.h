// Identifies the processes that connect to vhost-user ports, for as long as the host is up.
//
// A process in this PID namespace is known by its PID. A foreign one, outside it, has none, and is
// known by the inode number of its pidfd, which is unique since Linux 6.9.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>

#include "common/file_descriptor.h"

namespace overlay::daemon {

/// Any thread may call it.
class GuestProcesses {
 public:
  static constexpr uint64_t kForeignFlag = uint64_t{1} << 62;

  static bool is_foreign(uint64_t process_id) { return (process_id & kForeignFlag) != 0; }
  /// False for a foreign process.
  static bool has_local_process_ended(uint64_t process_id);
  static std::string format_process(uint64_t process_id);

  /// Returns the ID of the peer of the Unix socket `connection`, or 0 if the kernel gives none.
  uint64_t identify_peer(int connection);
  /// Returns each foreign process from identify_peer() once, after it has ended.
  std::set<uint64_t> take_ended_foreign_ids();

 private:
  std::mutex mutex_;
  std::map<uint64_t, common::FileDescriptor> foreign_pidfds_;
};

}  // namespace overlay::daemon
