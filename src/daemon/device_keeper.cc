#include "daemon/device_keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/inotify.h>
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
constexpr std::string_view kStartRequest = "+";
constexpr protocol::Duration kLocalDeviceTimeout = std::chrono::seconds(6);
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

std::filesystem::path get_socket_path() {
  sockaddr_un address = {};
  socklen_t size = sizeof(address);
  ::getsockname(STDIN_FILENO, reinterpret_cast<sockaddr*>(&address), &size);
  return address.sun_path;
}

/// The inode number of the file at the listener's path, or 0 if there is none.
ino_t get_socket_inode() {
  struct stat status = {};
  return ::stat(get_socket_path().c_str(), &status) == 0 ? status.st_ino : 0;
}

common::FileDescriptor open_directory(const std::filesystem::path& path) {
  return common::FileDescriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

/// Whether the pipe's other end is open.
bool is_connected(int pipe) {
  pollfd entry = {.fd = pipe};
  return ::poll(&entry, 1, 0) <= 0;
}

class DeviceKeeper {
 public:
  void serve_requests() {
    const std::filesystem::path path = get_socket_path().parent_path();
    if (::inotify_add_watch(inotify_.get(), path.c_str(), IN_OPEN | IN_DELETE | IN_MOVE_SELF) >=
        0) {
      directory_watch_ =
          loop_.watch_descriptor(inotify_.get(), [this] { read_directory_events(); });
    } else {
      spdlog::warn("cannot watch {}, so tap ports will lose frames in a restart: {}", path.string(),
                   std::strerror(errno));
    }
    // The lock tells resume_keeper() the ID of this process.
    const common::FileDescriptor directory = open_directory(path);
    const struct flock lock = {.l_type = F_RDLCK};
    ::fcntl(directory.get(), F_SETLK, &lock);
    release_resources();
    while (!is_finished_) {
      loop_.run_once();
    }
  }

 private:
  struct LocalDevice {
    /// The device and the write end of its pipe.
    std::vector<common::FileDescriptor> descriptors;
    /// The last time at which the process that stored it was running.
    protocol::Time owner_time;

    bool has_owner() const { return is_connected(descriptors.back().get()); }
  };

  static bool has_pending_request() {
    pollfd entry = {.fd = STDIN_FILENO, .events = POLLIN};
    return ::poll(&entry, 1, 0) > 0;
  }

  void read_directory_events() {
    alignas(inotify_event) std::array<char, 4096> buffer;
    const ssize_t size = ::read(inotify_.get(), buffer.data(), buffer.size());
    for (ssize_t offset = 0; offset < size;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(buffer.data() + offset);
      offset += static_cast<ssize_t>(sizeof(event) + event.len);
      const std::string_view name = event.len == 0 ? "" : event.name;
      const bool is_start = name == "lock" && (event.mask & IN_OPEN) != 0;
      while (is_start && !is_start_announced_ && has_pending_request()) {
        accept_request();
      }
      const bool is_socket_lost =
          (event.mask & IN_MOVE_SELF) != 0 || name == get_socket_path().filename();
      if (is_socket_lost) {
        local_devices_.clear();
      } else if (is_start && !std::exchange(is_start_announced_, false)) {
        std::erase_if(local_devices_, [](const auto& entry) { return !entry.second.has_owner(); });
      }
    }
  }

  void accept_request() {
    if (!has_pending_request()) {
      return;
    }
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
      std::erase_if(local_devices_, [&](const auto& entry) {
        const auto& [name, device] = entry;
        return !device.has_owner() &&
               send_message(connection, name, std::span(device.descriptors).first(1));
      });
    } else if (request.state == kStartRequest) {
      is_start_announced_ = true;
    } else if (request.descriptors.empty()) {
      descriptors_.erase(request.state);
      local_devices_.erase(request.state);
    } else if (request.state.starts_with(kLocalDevicePrefix)) {
      // The announced process may have opened the lock file before this one started.
      is_start_announced_ = false;
      if (directory_watch_) {
        local_devices_[request.state] = {std::move(request.descriptors), get_monotonic_time()};
      }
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
    const protocol::Time now = get_monotonic_time();
    for (auto& [name, device] : local_devices_) {
      device.owner_time = device.has_owner() ? now : device.owner_time;
    }
    std::erase_if(local_devices_, [&](const auto& entry) {
      return now - entry.second.owner_time >= kLocalDeviceTimeout;
    });
    const ino_t inode = get_socket_inode();
    // Without its runtime directory, the tables alone must not keep the network namespace alive.
    is_finished_ = !std::exchange(has_recent_request_, false) && descriptors_.empty() &&
                   local_devices_.empty() &&
                   !((link_watch_.may_have_rules() || link_watch_.is_host_adopted()) && inode != 0);
    // Nobody can fetch the descriptors any more. overlayd stores them again once they are closed.
    is_finished_ |= inode != 0 && inode != socket_inode_;
  }

  EventLoop loop_;
  LinkWatch link_watch_{loop_, io::tap::PersistentIsolation(/*has_owned_copy=*/true), [] {}, [] {}};
  EventLoop::Timer timer_{loop_, [this] { release_resources(); }};
  io::Poller::Watch watch_ = loop_.watch_descriptor(STDIN_FILENO, [this] { accept_request(); });
  io::TableBackup port_filter_backup_;
  io::Poller::Watch ruleset_watch_ = loop_.watch_descriptor(
      port_filter_backup_.get_descriptor(), [this] { update_port_filter_backup(); });
  std::string backup_error_;
  const ino_t socket_inode_ = get_socket_inode();
  std::map<std::string, std::vector<common::FileDescriptor>> descriptors_;
  std::map<std::string, LocalDevice> local_devices_;
  common::FileDescriptor inotify_{::inotify_init1(IN_NONBLOCK)};
  std::optional<io::Poller::Watch> directory_watch_;
  bool is_start_announced_ = false;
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
  if ((guard_pipe && is_connected(guard_pipe.get())) ||
      (!name.starts_with(kLocalDevicePrefix) && can_enter_namespaces()) ||
      ::pipe2(ends.data(), O_CLOEXEC) != 0) {
    return;
  }
  guard_pipe.reset(ends[0]);
  common::FileDescriptor writer(ends[1]);
  Message request = {name};
  request.descriptors.push_back(common::duplicate_descriptor(descriptor));
  request.descriptors.push_back(std::move(writer));
  send_request(request, name + (name.starts_with(kLocalDevicePrefix)
                                    ? " will lose frames in a restart"
                                    : " will need CAP_SYS_ADMIN after a stop"));
}

void DeviceKeeperClient::remove_descriptor(const std::string& name) {
  guard_pipes_.erase(name);
  if (const common::FileDescriptor connection = connect_to_keeper()) {
    send_message(connection.get(), name);
  }
}

void DeviceKeeperClient::resume_keeper() const {
  struct flock lock = {.l_type = F_WRLCK};
  if (::fcntl(open_directory(socket_path_.parent_path()).get(), F_GETLK, &lock) == 0 &&
      lock.l_type != F_UNLCK && lock.l_pid > 0) {
    ::kill(lock.l_pid, SIGCONT);
  }
}

void DeviceKeeperClient::close_descriptor(const std::string& name) {
  guard_pipes_.erase(name);
  resume_keeper();
  if (const common::FileDescriptor connection = connect_to_keeper();
      connection && send_message(connection.get(), name)) {
    receive_message(connection.get());
  }
}

void DeviceKeeperClient::announce_start() const {
  resume_keeper();
  if (const common::FileDescriptor connection = connect_to_keeper()) {
    send_message(connection.get(), kStartRequest);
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
