#include "daemon/handover/keeper_protocol.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <array>

#include "common/unix_socket.h"

namespace overlay::daemon {
namespace {

constexpr timeval kSocketTimeout = {.tv_sec = 2};
constexpr size_t kMaxMessageSize = 4096;

common::FileDescriptor open_directory(const std::filesystem::path& path) {
  return common::FileDescriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

}  // namespace

void set_keeper_timeouts(int connection) {
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    ::setsockopt(connection, SOL_SOCKET, option, &kSocketTimeout, sizeof(kSocketTimeout));
  }
}

// A zero byte separates the name from any state.
bool send_keeper_message(int connection, std::string_view name, std::string_view state,
                         std::span<const common::FileDescriptor> descriptors) {
  std::vector<uint8_t> bytes(name.begin(), name.end());
  if (!state.empty()) {
    bytes.push_back(0);
    bytes.insert(bytes.end(), state.begin(), state.end());
  }
  std::vector<int> numbers;
  for (const common::FileDescriptor& descriptor : descriptors) {
    numbers.push_back(descriptor.get());
  }
  return common::send_with_descriptors(connection, bytes, numbers) > 0;
}

KeeperMessage receive_keeper_message(int connection) {
  std::vector<uint8_t> bytes(kMaxMessageSize);
  std::vector<common::FileDescriptor> descriptors;
  const ssize_t size = common::receive_with_descriptors(connection, bytes, descriptors);
  if (size <= 0) {
    return {};
  }
  bytes.resize(size);
  const auto separator = std::ranges::find(bytes, 0);
  return {{bytes.begin(), separator},
          {{std::ranges::next(separator, 1, bytes.end()), bytes.end()}, std::move(descriptors)}};
}

bool is_pipe_connected(int pipe) {
  pollfd entry = {.fd = pipe};
  return ::poll(&entry, 1, 0) <= 0;
}

common::FileDescriptor register_keeper(const std::filesystem::path& runtime_directory) {
  common::FileDescriptor directory = open_directory(runtime_directory);
  const struct flock lock = {.l_type = F_RDLCK};
  ::fcntl(directory.get(), F_SETLK, &lock);
  return directory;
}

pid_t find_keeper_pid(const std::filesystem::path& runtime_directory) {
  struct flock lock = {.l_type = F_WRLCK};
  const bool is_locked = ::fcntl(open_directory(runtime_directory).get(), F_GETLK, &lock) == 0 &&
                         lock.l_type != F_UNLCK;
  return is_locked ? std::max(lock.l_pid, 0) : 0;
}

}  // namespace overlay::daemon
