#include "daemon/handover/keeper_client.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <thread>

#include "common/system_error.h"
#include "common/unix_socket.h"
#include "daemon/process_state.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::milliseconds kReplyCheckInterval = 100ms;
constexpr int kMaxReplyCheckCount = 20;
/// No tunnel port and no relay can be opened until a keeper that waits for the RTNL lock has
/// answered.
constexpr int kMaxQueueReplyCheckCount = 600;
/// How many checks in a row must find the keeper silent: those of a request, and of a heartbeat.
constexpr int kSilentReplyCheckCount = 10;
constexpr int kSilentHeartbeatCheckCount = 2;
constexpr std::chrono::milliseconds kExitTimeout = 500ms;

void start_keeper(int listener) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, listener, STDIN_FILENO);
  // A supervisor may wait for the end of overlayd's output.
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    ::posix_spawn_file_actions_addopen(&actions, descriptor, "/dev/null", O_WRONLY, 0);
  }
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  // The default mask of these attributes is empty.
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  std::string program = "overlayd";
  std::string command = "keep-devices";
  const std::array<char*, 3> arguments = {program.data(), command.data(), nullptr};
  pid_t pid = 0;
  const int error =
      ::posix_spawn(&pid, "/proc/self/exe", &actions, &attributes, arguments.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    common::throw_system_error("start overlayd keep-devices", error);
  }
  std::thread([pid] { ::waitpid(pid, nullptr, 0); }).detach();
}

bool wait_until_readable(int descriptor, std::chrono::milliseconds timeout) {
  pollfd entry = {.fd = descriptor, .events = POLLIN};
  return ::poll(&entry, 1, static_cast<int>(timeout.count())) > 0;
}

/// For a keeper that owes a reply. One that waits for a CPU or for a lock in the kernel is only
/// late, and one that a signal has stopped is continued.
bool check_silence(pid_t pid) {
  return pid != 0 && ::kill(pid, SIGCONT) == 0 && !has_thread_in_state(pid, "RD");
}

void kill_keeper(pid_t pid, std::string_view reason) {
  spdlog::warn("replacing the device keeper, process {}, which {}", pid, reason);
  const common::FileDescriptor process = open_process(pid);
  kill_process(process);
  // Its devices and its socket are free once it has ended.
  wait_until_readable(process.get(), kExitTimeout);
}

}  // namespace

common::FileDescriptor DescriptorStoreClient::connect_to_keeper() const {
  try {
    // A keeper that has stopped accepting must not block the caller.
    common::FileDescriptor connection = common::connect_unix(runtime_directory_ / kKeeperSocketName,
                                                             SOCK_SEQPACKET | SOCK_NONBLOCK);
    ::fcntl(connection.get(), F_SETFL, 0);
    set_keeper_timeouts(connection.get());
    return connection;
  } catch (const std::system_error&) {
    return {};
  }
}

common::FileDescriptor DescriptorStoreClient::send_request(std::string_view request) const {
  common::FileDescriptor connection = connect_to_keeper();
  return connection && send_keeper_message(connection.get(), request) ? std::move(connection)
                                                                      : common::FileDescriptor();
}

void DescriptorStoreClient::start_and_send(const KeeperMessage& request,
                                           std::string_view consequence) {
  const std::filesystem::path socket_path = runtime_directory_ / kKeeperSocketName;
  try {
    common::FileDescriptor connection = connect_to_keeper();
    if (!connection) {
      const common::FileDescriptor listener = common::listen_unix(socket_path, SOCK_SEQPACKET);
      std::filesystem::permissions(socket_path, std::filesystem::perms::owner_all);
      connection = connect_to_keeper();
      start_keeper(listener.get());
    }
    if (!request.name.empty() &&
        !send_keeper_message(connection.get(), request.name, request.device.state,
                             request.device.descriptors)) {
      common::throw_system_error("send to " + socket_path.string(), errno);
    }
    has_failed_ = false;
  } catch (const std::system_error& error) {
    if (!std::exchange(has_failed_, true)) {
      spdlog::warn("{}: {}", consequence, error.what());
    }
  }
}

bool DescriptorStoreClient::wait_for_reply(int connection, int max_check_count) const {
  int silent_check_count = 0;
  for (int count = 0; count < max_check_count; ++count) {
    if (wait_until_readable(connection,
                            count == 0 ? kReplyCheckInterval / 10 : kReplyCheckInterval)) {
      return true;
    }
    const pid_t pid = find_keeper_pid(runtime_directory_);
    silent_check_count = check_silence(pid) ? silent_check_count + 1 : 0;
    if (silent_check_count == kSilentReplyCheckCount) {
      kill_keeper(pid, "does not answer");
      return false;
    }
  }
  return false;
}

bool DescriptorStoreClient::has_device(const std::string& name) const {
  const auto guard_pipe = guard_pipes_.find(name);
  return guard_pipe != guard_pipes_.end() && is_pipe_connected(guard_pipe->second.get());
}

void DescriptorStoreClient::store_device(const std::string& name, io::ExportedDevice device) {
  // After a failure, has_device() is false.
  guard_pipes_.erase(name);
  std::array<int, 2> ends = {};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) {
    return;
  }
  guard_pipes_[name].reset(ends[0]);
  device.descriptors.emplace_back(ends[1]);
  start_and_send({name, std::move(device)}, name + " will not survive a restart");
}

void DescriptorStoreClient::remove_device(const std::string& name) {
  guard_pipes_.erase(name);
  send_request(name);
}

void DescriptorStoreClient::close_device(const std::string& name) {
  guard_pipes_.erase(name);
  if (const common::FileDescriptor connection = send_request(name)) {
    wait_for_reply(connection.get(), kMaxReplyCheckCount);
  }
}

bool DescriptorStoreClient::has_earlier_keeper() const {
  // The keeper of release 0.4.0 answers no heartbeat.
  const common::FileDescriptor connection = send_request(kHeartbeatRequest);
  return connection && wait_for_reply(connection.get(), kMaxReplyCheckCount) &&
         receive_keeper_message(connection.get()).name.empty();
}

void DescriptorStoreClient::announce_start() const {
  // This release's keeper would close the sockets.
  if (has_earlier_keeper()) {
    send_request(kStartRequest);
  }
}

void DescriptorStoreClient::replace_earlier_keeper() const {
  if (const pid_t pid = find_keeper_pid(runtime_directory_); pid != 0 && has_earlier_keeper()) {
    kill_keeper(pid, "is of an earlier release");
  }
}

NamedDevices DescriptorStoreClient::fetch_devices(std::string_view request) const {
  NamedDevices devices;
  const common::FileDescriptor connection = send_request(request);
  const int max_check_count = (request == kFetchSocketsRequest || request == kFetchRelaysRequest) &&
                                      find_keeper_pid(runtime_directory_) != 0
                                  ? kMaxQueueReplyCheckCount
                                  : kMaxReplyCheckCount;
  while (connection && wait_for_reply(connection.get(), max_check_count)) {
    KeeperMessage message = receive_keeper_message(connection.get());
    if (message.name.empty()) {
      break;
    }
    devices[message.name] = std::move(message.device);
  }
  return devices;
}

void DescriptorStoreClient::supervise_keeper() {
  std::erase_if(guard_pipes_,
                [](const auto& entry) { return !is_pipe_connected(entry.second.get()); });
  const pid_t pid = find_keeper_pid(runtime_directory_);
  if (const int connection = heartbeat_.connection.get();
      connection >= 0 && pid == heartbeat_.pid) {
    if (!wait_until_readable(connection, {})) {
      heartbeat_.silent_check_count = check_silence(pid) ? heartbeat_.silent_check_count + 1 : 0;
      if (heartbeat_.silent_check_count >= kSilentHeartbeatCheckCount) {
        kill_keeper(pid, "does not answer");
      }
      return;
    }
    if (char reply = 0; ::recv(connection, &reply, 1, 0) == 0) {
      kill_keeper(pid, "is of an earlier release");
      return;
    }
  }
  // A connection would make systemd start a keeper that has nothing to keep.
  heartbeat_ = {pid, pid != 0 ? send_request(kHeartbeatRequest) : common::FileDescriptor()};
}

void DescriptorStoreClient::request_isolation() {
  start_and_send({}, "`nft flush ruleset` after a stop will open the guests' bridges");
}

}  // namespace overlay::daemon
