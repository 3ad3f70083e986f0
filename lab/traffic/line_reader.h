#pragma once

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <optional>
#include <string>

#include "common/file_descriptor.h"

namespace overlay::traffic {

/// Splits a stream socket's input into lines, without blocking.
class LineReader {
 public:
  explicit LineReader(common::FileDescriptor socket) : socket_(std::move(socket)) {}

  int get_socket() const { return socket_.get(); }

  /// Reads all available input. Returns false once the peer has closed the connection.
  bool read_input() {
    buffer_.erase(0, std::exchange(position_, 0));
    std::array<char, 65536> chunk;
    ssize_t size = 0;
    while ((size = ::recv(socket_.get(), chunk.data(), chunk.size(), MSG_DONTWAIT)) > 0) {
      buffer_.append(chunk.data(), size);
    }
    return size < 0 && (errno == EAGAIN || errno == EINTR);
  }

  /// Valid until the next read_input().
  std::optional<std::string_view> take_line() {
    const size_t end = buffer_.find('\n', position_);
    if (end == std::string::npos) {
      return std::nullopt;
    }
    const size_t start = std::exchange(position_, end + 1);
    return std::string_view(buffer_).substr(start, end - start);
  }

 private:
  common::FileDescriptor socket_;
  std::string buffer_;
  size_t position_ = 0;
};

}  // namespace overlay::traffic
