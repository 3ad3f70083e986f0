#include "common/unix_socket.h"

#include <sys/un.h>

#include <array>
#include <cstring>

#include "common/system_error.h"

namespace overlay::common {
namespace {

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxDescriptorsPerMessage * sizeof(int))> bytes;
};

sockaddr_un make_address(const std::filesystem::path& path) {
  sockaddr_un address = {.sun_family = AF_UNIX};
  if (path.native().size() >= sizeof(address.sun_path)) {
    throw_system_error("socket path " + path.string() + " exceeds 107 bytes", ENAMETOOLONG);
  }
  path.native().copy(address.sun_path, sizeof(address.sun_path));
  return address;
}

FileDescriptor create_socket(int type) {
  return check_descriptor(::socket(AF_UNIX, type | SOCK_CLOEXEC, 0), "create Unix socket");
}

}  // namespace

FileDescriptor listen_unix(const std::filesystem::path& path, int type) {
  const sockaddr_un address = make_address(path);
  const std::string operation = "listen on " + path.string();
  FileDescriptor socket = create_socket(type);
  ::unlink(path.c_str());
  check_system_call(
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      operation);
  check_system_call(::listen(socket.get(), SOMAXCONN), operation);
  return socket;
}

FileDescriptor connect_unix(const std::filesystem::path& path, int type) {
  const sockaddr_un address = make_address(path);
  const std::string operation = "connect to " + path.string();
  FileDescriptor socket = create_socket(type);
  check_system_call(
      ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      operation);
  return socket;
}

ucred get_peer_credentials(int socket) {
  ucred credentials = {};
  socklen_t size = sizeof(credentials);
  check_system_call(::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size),
                    "get SO_PEERCRED");
  return credentials;
}

ssize_t send_with_descriptors(int socket, std::span<const uint8_t> data,
                              std::span<const int> descriptors, int flags) {
  if (descriptors.size() > kMaxDescriptorsPerMessage) {
    errno = EINVAL;
    return -1;
  }
  iovec vector = {const_cast<uint8_t*>(data.data()), data.size()};
  msghdr message = {.msg_iov = &vector, .msg_iovlen = 1};
  ControlBuffer control = {};
  if (!descriptors.empty()) {
    message.msg_control = control.bytes.data();
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  return retry_on_interrupt([&] { return ::sendmsg(socket, &message, flags | MSG_NOSIGNAL); });
}

ssize_t receive_with_descriptors(int socket, std::span<uint8_t> data,
                                 std::vector<FileDescriptor>& descriptors, int flags) {
  iovec vector = {data.data(), data.size()};
  ControlBuffer control;
  msghdr message = {.msg_iov = &vector,
                    .msg_iovlen = 1,
                    .msg_control = control.bytes.data(),
                    .msg_controllen = control.bytes.size()};
  const ssize_t size =
      retry_on_interrupt([&] { return ::recvmsg(socket, &message, flags | MSG_CMSG_CLOEXEC); });
  if (size < 0) {
    return size;
  }
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_RIGHTS) {
      continue;
    }
    for (size_t offset = 0; offset < header->cmsg_len - CMSG_LEN(0); offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(header) + offset, sizeof(descriptor));
      descriptors.emplace_back(descriptor);
    }
  }
  if ((message.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) != 0) {
    errno = EMSGSIZE;
    return -1;
  }
  return size;
}

}  // namespace overlay::common
