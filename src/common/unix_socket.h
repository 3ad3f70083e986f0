// Unix domain sockets and descriptor passing. Every descriptor is close-on-exec.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "common/file_descriptor.h"

namespace overlay::common {

/// Linux's SCM_MAX_FD.
inline constexpr size_t kMaxDescriptorsPerMessage = 253;

/// Replaces any socket file at `path`. `type` is SOCK_STREAM or SOCK_SEQPACKET, optionally with
/// SOCK_NONBLOCK. Throws std::system_error, with ENAMETOOLONG for a path over 107 bytes.
FileDescriptor listen_unix(const std::filesystem::path& path, int type = SOCK_STREAM);

/// Throws std::system_error.
FileDescriptor connect_unix(const std::filesystem::path& path, int type = SOCK_STREAM);

/// Throws std::system_error.
ucred get_peer_credentials(int socket);

/// As sendmsg(2) with MSG_NOSIGNAL: returns the byte count, or -1 with errno set. `data` must not
/// be empty.
ssize_t send_with_descriptors(int socket, std::span<const uint8_t> data,
                              std::span<const int> descriptors, int flags = 0);

/// As recvmsg(2): returns the byte count, or -1 with errno set. Appends to `descriptors`. A
/// truncated message or descriptor list fails with EMSGSIZE.
ssize_t receive_with_descriptors(int socket, std::span<uint8_t> data,
                                 std::vector<FileDescriptor>& descriptors, int flags = 0);

}  // namespace overlay::common
