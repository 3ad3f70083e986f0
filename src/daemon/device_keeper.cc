#include "daemon/device_keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "common/program.h"
#include "common/system_error.h"
#include "common/unix_socket.h"
#include "daemon/link_watch.h"
#include "io/table_backup.h"
#include "io/tap/interface.h"

namespace overlay::daemon {
namespace {

constexpr std::string_view kFetchRequest = "?";
constexpr protocol::Duration kCheckInterval = std::chrono::seconds(1);
constexpr timeval kSocketTimeout = {.tv_sec = 2};

void set_timeouts(int connection) {
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    ::setsockopt(connection, SOL_SOCKET, option, &kSocketTimeout, sizeof(kSocketTimeout));
  }
}

/// A message has the same parts as an exported device.
using Message = io::ExportedDevice;

bool send_message(int connection, std::string_view text,
                  std::span<const common::FileDescriptor> descriptors = {}) {
  std::vector<int> numbers;
  for (const common::FileDescriptor& descriptor : descriptors) {
    numbers.push_back(descriptor.get());
  }
  return common::send_with_descriptors(
             connection, {reinterpret_cast<const uint8_t*>(text.data()), text.size()}, numbers) > 0;
}

/// It is empty after an error or at the end of the connection.
Message receive_message(int connection) {
  std::array<uint8_t, 256> text;
  std::vector<common::FileDescriptor> descriptors;
  const ssize_t size = common::receive_with_descriptors(connection, text, descriptors);
  return size <= 0 ? Message()
                   : Message{{text.begin(), text.begin() + size}, std::move(descriptors)};
}

/// CAP_SYS_ADMIN is not enough, because the unit's RestrictNamespaces= forbids the call.
bool can_enter_namespaces() {
  const common::FileDescriptor own(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  return ::setns(own.get(), CLONE_NEWNET) == 0;
}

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

/// The inode number of the file at the listener's path, or 0 if there is none.
ino_t get_socket_inode() {
  sockaddr_un address = {};
  socklen_t size = sizeof(address);
  ::getsockname(STDIN_FILENO, reinterpret_cast<sockaddr*>(&address), &size);
  struct stat status = {};
  return ::stat(address.sun_path, &status) == 0 ? status.st_ino : 0;
}

bool has_writer(int pipe) {
  pollfd entry = {.fd = pipe};
  return ::poll(&entry, 1, 0) <= 0;
}

class DeviceKeeper {
 public:
  void serve_requests() {
    release_resources();
    while (!is_finished_) {
      loop_.run_once();
    }
  }

 private:
  void accept_request() {
    const common::FileDescriptor connection(::accept(STDIN_FILENO, nullptr, nullptr));
    if (connection) {
      has_recent_request_ = true;
      serve_request(connection.get());
    } else if (descriptors_.empty()) {
      common::throw_system_error("accept a connection on standard input", errno);
    }
  }

  void serve_request(int connection) {
    if (const uid_t user = common::get_peer_credentials(connection).uid;
        user != ::geteuid() && user != 0) {
      return;
    }
    set_timeouts(connection);
    Message request = receive_message(connection);
    if (request.state == kFetchRequest) {
      for (const auto& [name, descriptors] : descriptors_) {
        if (!send_message(connection, name, std::span(descriptors).first(1))) {
          return;
        }
      }
    } else if (request.descriptors.empty()) {
      descriptors_.erase(request.state);
    } else {
      descriptors_[request.state] = std::move(request.descriptors);
    }
  }

  void update_port_filter_backup() {
    try {
      port_filter_backup_.update_backup(link_watch_.is_host_adopted());
      backup_error_.clear();
    } catch (const std::runtime_error& error) {
      if (std::exchange(backup_error_, error.what()) != error.what()) {
        spdlog::error("{}", backup_error_);
      }
    }
  }

  void release_resources() {
    timer_.start(kCheckInterval);
    link_watch_.update_isolation();
    update_port_filter_backup();
    std::erase_if(descriptors_, [](const auto& entry) {
      return !io::tap::is_in_other_namespace(entry.second[0].get());
    });
    const ino_t inode = get_socket_inode();
    // Without its runtime directory, the tables alone must not keep the network namespace alive.
    is_finished_ = !std::exchange(has_recent_request_, false) && descriptors_.empty() &&
                   !((link_watch_.may_have_rules() || link_watch_.is_host_adopted()) && inode != 0);
    // Nobody can fetch the descriptors any more. overlayd stores them again once they are closed.
    is_finished_ |= inode != 0 && inode != socket_inode_;
  }

  EventLoop loop_;
  LinkWatch link_watch_{loop_, io::tap::PersistentIsolation(/*has_owned_copy=*/true), [] {}, [] {}};
  EventLoop::Timer timer_{loop_, [this] { release_resources(); }};
  io::Poller::Watch watch_ = loop_.watch_descriptor(STDIN_FILENO, [this] { accept_request(); });
  io::TableBackup port_filter_backup_{"overlayd"};
  io::Poller::Watch ruleset_watch_ = loop_.watch_descriptor(
      port_filter_backup_.get_descriptor(), [this] { update_port_filter_backup(); });
  std::string backup_error_;
  const ino_t socket_inode_ = get_socket_inode();
  std::map<std::string, std::vector<common::FileDescriptor>> descriptors_;
  bool has_recent_request_ = true;
  bool is_finished_ = false;
};

}  // namespace

common::FileDescriptor DeviceKeeperClient::connect_to_keeper() const {
  try {
    // A keeper that has stopped accepting must not block the caller.
    common::FileDescriptor connection =
        common::connect_unix(socket_path_, SOCK_SEQPACKET | SOCK_NONBLOCK);
    ::fcntl(connection.get(), F_SETFL, 0);
    set_timeouts(connection.get());
    return connection;
  } catch (const std::system_error&) {
    return {};
  }
}

void DeviceKeeperClient::send_request(const Message& request, std::string_view consequence) {
  try {
    common::FileDescriptor connection = connect_to_keeper();
    if (!connection) {
      const common::FileDescriptor listener = common::listen_unix(socket_path_, SOCK_SEQPACKET);
      std::filesystem::permissions(socket_path_, std::filesystem::perms::owner_all);
      connection = connect_to_keeper();
      start_keeper(listener.get());
    }
    if (!request.state.empty() &&
        !send_message(connection.get(), request.state, request.descriptors)) {
      common::throw_system_error("send to " + socket_path_.string(), errno);
    }
    has_failed_ = false;
  } catch (const std::system_error& error) {
    if (!std::exchange(has_failed_, true)) {
      spdlog::warn("{}: {}", consequence, error.what());
    }
  }
}

void DeviceKeeperClient::store_descriptor(const std::string& name, int descriptor) {
  common::FileDescriptor& guard_pipe = guard_pipes_[name];
  std::array<int, 2> ends = {};
  // The next call repeats a failed attempt.
  if ((guard_pipe && has_writer(guard_pipe.get())) || can_enter_namespaces() ||
      ::pipe2(ends.data(), O_CLOEXEC) != 0) {
    return;
  }
  guard_pipe.reset(ends[0]);
  common::FileDescriptor writer(ends[1]);
  Message request = {name};
  request.descriptors.push_back(common::duplicate_descriptor(descriptor));
  request.descriptors.push_back(std::move(writer));
  send_request(request, name + " will need CAP_SYS_ADMIN after a stop");
}

void DeviceKeeperClient::remove_descriptor(const std::string& name) {
  guard_pipes_.erase(name);
  if (const common::FileDescriptor connection = connect_to_keeper()) {
    send_message(connection.get(), name);
  }
}

NamedDescriptors DeviceKeeperClient::fetch_descriptors() const {
  NamedDescriptors descriptors;
  const common::FileDescriptor connection = connect_to_keeper();
  if (connection && send_message(connection.get(), kFetchRequest)) {
    for (Message message = receive_message(connection.get()); !message.descriptors.empty();
         message = receive_message(connection.get())) {
      descriptors[message.state] = std::move(message.descriptors[0]);
    }
  }
  return descriptors;
}

void DeviceKeeperClient::request_isolation() {
  send_request({}, "`nft flush ruleset` after a stop will open the guests' bridges");
}

void run_device_keeper() {
  ::prctl(PR_SET_NAME, "overlay-devices");
  common::raise_descriptor_limit();
  DeviceKeeper().serve_requests();
}

}  // namespace overlay::daemon
