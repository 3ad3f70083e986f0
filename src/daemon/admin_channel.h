// One connection on admin.sock. It carries protobuf messages of any size, each with any number of
// file descriptors. Failures throw std::runtime_error.
#pragma once

#include <chrono>
#include <filesystem>
#include <vector>

#include "common/file_descriptor.h"
#include "daemon/admin.pb.h"

namespace overlay::daemon {

inline constexpr uint32_t kAdminVersion = 1;

/// The descriptors that accompany one message, which refers to them by index.
class DescriptorList {
 public:
  uint32_t add(common::FileDescriptor descriptor);
  uint32_t add_duplicate(int descriptor);
  /// Throws if `index` is out of range or was taken before.
  common::FileDescriptor take(uint32_t index);

 private:
  friend class AdminChannel;
  std::vector<common::FileDescriptor> descriptors_;
};

class AdminChannel {
 public:
  explicit AdminChannel(common::FileDescriptor socket) : socket_(std::move(socket)) {}
  /// Connects to the process that serves `runtime_directory`.
  static AdminChannel connect_to_daemon(const std::filesystem::path& runtime_directory);

  int get_descriptor() const { return socket_.get(); }

  /// Never waits for the peer: a large message travels in a memfd.
  void send_message(const google::protobuf::MessageLite& message,
                    const DescriptorList& descriptors = {});
  /// Throws on timeout, and if the peer has closed the connection.
  DescriptorList receive_message(google::protobuf::MessageLite& message,
                                 std::chrono::milliseconds timeout);
  /// True if a message or the end of the connection arrives within `timeout`.
  bool wait_until_readable(std::chrono::milliseconds timeout) const;

  /// Sends `request` with the current version and returns the response, which may hold an error.
  admin::Response call_daemon(admin::Request request, std::chrono::milliseconds timeout,
                              DescriptorList* descriptors = nullptr);

 private:
  common::FileDescriptor socket_;
};

}  // namespace overlay::daemon
