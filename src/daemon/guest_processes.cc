#include "daemon/guest_processes.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <csignal>

#include "common/unix_socket.h"

namespace overlay::daemon {
namespace {

/// SO_PEERPIDFD and PID_FS_MAGIC, which the headers of Debian 12 lack.
constexpr int kPeerPidfdOption = 77;
constexpr int kPidFileSystemMagic = 0x50494446;

}  // namespace

bool GuestProcesses::has_local_process_ended(uint64_t process_id) {
  // The service's unit hides other users' processes in /proc.
  return !is_foreign(process_id) && ::kill(static_cast<pid_t>(process_id), 0) != 0 &&
         errno == ESRCH;
}

std::string GuestProcesses::format_process(uint64_t process_id) {
  return is_foreign(process_id) ? "a process in another PID namespace"
                                : fmt::format("process {}", process_id);
}

uint64_t GuestProcesses::identify_peer(int connection) {
  if (const pid_t pid = common::get_peer_credentials(connection).pid; pid != 0) {
    return pid;
  }
  int descriptor = -1;
  socklen_t size = sizeof(descriptor);
  if (::getsockopt(connection, SOL_SOCKET, kPeerPidfdOption, &descriptor, &size) != 0) {
    return 0;
  }
  common::FileDescriptor pidfd(descriptor);
  struct statfs file_system = {};
  struct stat status = {};
  if (::fstatfs(descriptor, &file_system) != 0 || file_system.f_type != kPidFileSystemMagic ||
      ::fstat(descriptor, &status) != 0) {
    return 0;
  }
  const std::scoped_lock lock(mutex_);
  return foreign_pidfds_.try_emplace(kForeignFlag | status.st_ino, std::move(pidfd)).first->first;
}

std::set<uint64_t> GuestProcesses::take_ended_foreign_ids() {
  std::set<uint64_t> ended_ids;
  const std::scoped_lock lock(mutex_);
  std::erase_if(foreign_pidfds_, [&](const auto& entry) {
    pollfd request = {entry.second.get(), POLLIN, 0};
    return ::poll(&request, 1, 0) > 0 && ended_ids.insert(entry.first).second;
  });
  return ended_ids;
}

}  // namespace overlay::daemon
