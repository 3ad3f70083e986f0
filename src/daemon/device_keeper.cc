#include "daemon/device_keeper.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "common/program.h"
#include "common/system_error.h"
#include "common/unix_socket.h"
#include "io/tap/interface.h"

namespace overlay::daemon {
namespace {

constexpr std::string_view kFetchRequest = "?";
constexpr int kCheckIntervalMs = 1000;
constexpr timeval kSocketTimeout = {.tv_sec = 2};

void set_timeouts(int connection) {
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    ::setsockopt(connection, SOL_SOCKET, option, &kSocketTimeout, sizeof(kSocketTimeout));
  }
}

bool send_name(int connection, std::string_view name, std::span<const int> descriptors = {}) {
  return common::send_with_descriptors(connection,
                                       {reinterpret_cast<const uint8_t*>(name.data()), name.size()},
                                       descriptors) > 0;
}

/// The name is empty after an error or at the end of the connection.
std::pair<std::string, common::FileDescriptor> receive_name(int connection) {
  std::array<uint8_t, 256> name;
  std::vector<common::FileDescriptor> descriptors;
  const ssize_t size = common::receive_with_descriptors(connection, name, descriptors);
  descriptors.resize(1);
  return {std::string(name.begin(), name.begin() + std::max<ssize_t>(size, 0)),
          std::move(descriptors[0])};
}

bool has_sys_admin() {
  __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets = {};
  ::syscall(SYS_capget, &header, sets.data());
  return (sets[0].effective & CAP_TO_MASK(CAP_SYS_ADMIN)) != 0;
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

void serve_request(int connection, NamedDescriptors& descriptors) {
  if (const uid_t user = common::get_peer_credentials(connection).uid;
      user != ::geteuid() && user != 0) {
    return;
  }
  set_timeouts(connection);
  auto [name, descriptor] = receive_name(connection);
  if (name == kFetchRequest) {
    for (const auto& [kept_name, kept] : descriptors) {
      if (!send_name(connection, kept_name, std::array{kept.get()})) {
        return;
      }
    }
  } else if (descriptor) {
    descriptors[name] = std::move(descriptor);
  } else {
    descriptors.erase(name);
  }
}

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

void DeviceKeeperClient::store_descriptor(const std::string& name, int descriptor) const {
  if (has_sys_admin()) {
    return;
  }
  try {
    common::FileDescriptor connection = connect_to_keeper();
    if (!connection) {
      const common::FileDescriptor listener = common::listen_unix(socket_path_, SOCK_SEQPACKET);
      std::filesystem::permissions(socket_path_, std::filesystem::perms::owner_all);
      connection = connect_to_keeper();
      start_keeper(listener.get());
    }
    if (!send_name(connection.get(), name, std::array{descriptor})) {
      common::throw_system_error("send to " + socket_path_.string(), errno);
    }
  } catch (const std::system_error& error) {
    spdlog::warn("{} will need CAP_SYS_ADMIN after a stop: {}", name, error.what());
  }
}

void DeviceKeeperClient::remove_descriptor(const std::string& name) const {
  if (const common::FileDescriptor connection = connect_to_keeper()) {
    send_name(connection.get(), name);
  }
}

NamedDescriptors DeviceKeeperClient::fetch_descriptors() const {
  NamedDescriptors descriptors;
  const common::FileDescriptor connection = connect_to_keeper();
  if (connection && send_name(connection.get(), kFetchRequest)) {
    for (auto entry = receive_name(connection.get()); entry.second;
         entry = receive_name(connection.get())) {
      descriptors.insert(std::move(entry));
    }
  }
  return descriptors;
}

void run_device_keeper() {
  ::prctl(PR_SET_NAME, "overlay-devices");
  common::raise_descriptor_limit();
  NamedDescriptors descriptors;
  while (true) {
    pollfd listener = {STDIN_FILENO, POLLIN, 0};
    if (::poll(&listener, 1, kCheckIntervalMs) == 0) {
      std::erase_if(descriptors, [](const auto& entry) {
        return !io::tap::is_in_other_namespace(entry.second.get());
      });
      if (descriptors.empty()) {
        return;
      }
    } else if (const common::FileDescriptor connection(::accept(STDIN_FILENO, nullptr, nullptr));
               connection) {
      serve_request(connection.get(), descriptors);
    } else if (descriptors.empty()) {
      common::throw_system_error("accept a connection on standard input", errno);
    }
  }
}

}  // namespace overlay::daemon
