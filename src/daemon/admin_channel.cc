// A message is a sequence of SOCK_SEQPACKET packets, each starting with a PacketType byte.
#include "daemon/admin_channel.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>

#include <array>

#include "common/file.h"
#include "common/system_error.h"
#include "common/unix_socket.h"

namespace overlay::daemon {
namespace {

enum PacketType : uint8_t {
  /// Carries descriptors. More packets follow.
  kDescriptors = 1,
  /// The rest of the packet is the message.
  kInlineMessage = 2,
  /// The packet's only descriptor is a memfd that holds the message.
  kFileMessage = 3,
};

constexpr size_t kMaxPacketSize = 32768;

void send_packet(int socket, PacketType type, std::string_view payload,
                 std::span<const int> descriptors) {
  std::vector<uint8_t> packet = {type};
  packet.insert(packet.end(), payload.begin(), payload.end());
  common::check_system_call(
      common::send_with_descriptors(socket, packet, descriptors, MSG_DONTWAIT),
      "send on admin.sock");
}

}  // namespace

uint32_t DescriptorList::add(common::FileDescriptor descriptor) {
  descriptors_.push_back(std::move(descriptor));
  return descriptors_.size() - 1;
}

uint32_t DescriptorList::add_duplicate(int descriptor) {
  return add(common::duplicate_descriptor(descriptor));
}

common::FileDescriptor DescriptorList::take(uint32_t index) {
  if (index >= descriptors_.size() || !descriptors_[index]) {
    throw std::runtime_error(fmt::format("the message has no descriptor with index {}", index));
  }
  return std::move(descriptors_[index]);
}

AdminChannel AdminChannel::connect_to_daemon(const std::filesystem::path& runtime_directory) {
  try {
    return AdminChannel(
        common::connect_unix(runtime_directory / "admin.sock", SOCK_SEQPACKET | SOCK_NONBLOCK));
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format("cannot reach a running overlayd: {}", error.what()));
  }
}

void AdminChannel::send_message(const google::protobuf::MessageLite& message,
                                const DescriptorList& descriptors) {
  std::vector<int> batch;
  for (const common::FileDescriptor& descriptor : descriptors.descriptors_) {
    batch.push_back(descriptor.get());
    if (batch.size() == common::kMaxDescriptorsPerMessage ||
        &descriptor == &descriptors.descriptors_.back()) {
      send_packet(socket_.get(), kDescriptors, {}, batch);
      batch.clear();
    }
  }
  const std::string payload = message.SerializeAsString();
  if (payload.size() < kMaxPacketSize) {
    send_packet(socket_.get(), kInlineMessage, payload, {});
    return;
  }
  const common::FileDescriptor file =
      common::check_descriptor(::memfd_create("admin-message", MFD_CLOEXEC), "memfd_create");
  common::write_all(file.get(), payload, "admin message");
  common::check_system_call(::lseek(file.get(), 0, SEEK_SET), "rewind admin message");
  send_packet(socket_.get(), kFileMessage, {}, std::array{file.get()});
}

bool AdminChannel::wait_until_readable(std::chrono::milliseconds timeout) const {
  pollfd entry = {.fd = socket_.get(), .events = POLLIN};
  return common::retry_on_interrupt([&] { return ::poll(&entry, 1, timeout.count()); }) > 0;
}

DescriptorList AdminChannel::receive_message(google::protobuf::MessageLite& message,
                                             std::chrono::milliseconds timeout) {
  DescriptorList list;
  std::array<uint8_t, kMaxPacketSize> packet;
  ssize_t size = 0;
  do {
    if (!wait_until_readable(timeout)) {
      throw std::runtime_error(
          fmt::format("no message on admin.sock within {} ms", timeout.count()));
    }
    size = common::check_system_call(
        common::receive_with_descriptors(socket_.get(), packet, list.descriptors_, MSG_DONTWAIT),
        "receive on admin.sock");
    if (size == 0) {
      throw std::runtime_error("the other process closed admin.sock");
    }
  } while (packet[0] == kDescriptors);

  bool is_valid = false;
  if (packet[0] == kInlineMessage) {
    is_valid = message.ParseFromArray(packet.data() + 1, size - 1);
  } else if (packet[0] == kFileMessage && !list.descriptors_.empty()) {
    is_valid = message.ParseFromFileDescriptor(list.descriptors_.back().get());
    list.descriptors_.pop_back();
  }
  if (!is_valid) {
    throw std::runtime_error("malformed message on admin.sock");
  }
  return list;
}

admin::Response AdminChannel::call_daemon(admin::Request request, std::chrono::milliseconds timeout,
                                          DescriptorList* descriptors) {
  request.set_version(kAdminVersion);
  send_message(request);
  admin::Response response;
  DescriptorList received = receive_message(response, timeout);
  if (descriptors != nullptr) {
    *descriptors = std::move(received);
  }
  return response;
}

}  // namespace overlay::daemon
