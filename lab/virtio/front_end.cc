#include "lab/virtio/front_end.h"

#include <sys/eventfd.h>
#include <sys/un.h>

#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "common/system_error.h"
#include "common/unix_socket.h"

namespace overlay::virtio {
namespace {

enum Request : uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kSetMemoryTable = 5,
  kSetRingSize = 8,
  kSetRingAddresses = 9,
  kSetRingBase = 10,
  kGetRingBase = 11,
  kSetRingKick = 12,
  kSetRingCall = 13,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kSetRingEnable = 18,
};

constexpr uint32_t kProtocolVersion = 1;
constexpr uint64_t kFeatureProtocolFeatures = uint64_t{1} << 30;
constexpr uint64_t kFeatureVersion1 = uint64_t{1} << 32;
constexpr uint64_t kNoDescriptorFlag = 0x100;

struct MessageHeader {
  uint32_t request;
  uint32_t flags;
  uint32_t payload_size;
};
/// Every reply that this front end asks for has a 64-bit payload.
constexpr size_t kReplySize = sizeof(MessageHeader) + sizeof(uint64_t);

struct RingState {
  uint32_t queue_index;
  uint32_t value;
};

struct RingAddresses {
  uint32_t queue_index;
  uint32_t flags;
  const void* descriptor_area;
  const void* used_area;
  const void* available_area;
  uint64_t log_address;
};

struct MemoryTable {
  uint32_t region_count;
  uint32_t padding;
  uint64_t guest_address;
  uint64_t size;
  const void* user_address;
  uint64_t file_offset;
};

template <typename Payload>
std::span<const uint8_t> view_bytes(const Payload& payload) {
  return {reinterpret_cast<const uint8_t*>(&payload), sizeof(payload)};
}

}  // namespace

FrontEnd::FrontEnd(std::filesystem::path socket_path, const DeviceLayout& layout)
    : socket_path_(std::move(socket_path)), layout_(layout) {
  if (socket_path_.native().size() >= sizeof(sockaddr_un::sun_path)) {
    common::throw_system_error("vhost-user socket " + socket_path_.string(), ENAMETOOLONG);
  }
}

bool FrontEnd::try_connect() {
  // Thousands of devices retry while a host is down, so failure must not cost an exception.
  sockaddr_un address = {.sun_family = AF_UNIX};
  socket_path_.native().copy(address.sun_path, sizeof(address.sun_path));
  common::FileDescriptor socket = common::check_descriptor(
      ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "create Unix socket");
  if (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    return false;
  }
  socket_ = std::move(socket);
  state_ = State::kNegotiating;
  features_ = 0;
  send_request(kGetFeatures);
  return socket_.is_valid();
}

void FrontEnd::read_socket() {
  while (socket_) {
    std::array<uint8_t, kReplySize> buffer;
    const ssize_t size = ::read(socket_.get(), buffer.data(), kReplySize - input_.size());
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) {
      return;
    }
    if (size <= 0) {
      disconnect();
      return;
    }
    input_.insert(input_.end(), buffer.begin(), buffer.begin() + size);
    if (input_.size() == kReplySize) {
      MessageHeader header;
      uint64_t payload = 0;
      std::memcpy(&header, input_.data(), sizeof(header));
      std::memcpy(&payload, input_.data() + sizeof(header), sizeof(payload));
      input_.clear();
      handle_reply(header.request, payload);
    }
  }
}

void FrontEnd::begin_stop() {
  const bool was_running = state_ == State::kRunning;
  state_ = State::kStopping;
  if (!was_running) {
    disconnect();
    return;
  }
  for (const uint32_t queue_index : {kReceiveQueue, kTransmitQueue}) {
    send_request(kGetRingBase, view_bytes(RingState{queue_index, 0}));
  }
}

void FrontEnd::disconnect() {
  socket_.reset();
  input_.clear();
  if (state_ == State::kStopping) {
    for (const size_t queue_index : {kReceiveQueue, kTransmitQueue}) {
      stop_positions_[queue_index] = layout_.queues[queue_index]->load_used_index();
    }
    state_ = State::kStopped;
  } else if (state_ != State::kStopped) {
    state_ = State::kDisconnected;
  }
}

void FrontEnd::send_request(uint32_t request, std::span<const uint8_t> payload, int descriptor) {
  if (!socket_) {
    return;
  }
  const MessageHeader header = {request, kProtocolVersion, static_cast<uint32_t>(payload.size())};
  std::vector<uint8_t> message(sizeof(header) + payload.size());
  std::memcpy(message.data(), &header, sizeof(header));
  std::ranges::copy(payload, message.begin() + sizeof(header));
  const std::span<const int> descriptors(&descriptor, descriptor >= 0 ? 1 : 0);
  if (common::send_with_descriptors(socket_.get(), message, descriptors) != std::ssize(message)) {
    disconnect();
  }
}

void FrontEnd::handle_reply(uint32_t request, uint64_t payload) {
  if (request == kGetFeatures && features_ == 0) {
    if ((payload & kFeatureVersion1) == 0) {
      throw std::runtime_error("backend " + socket_path_.string() + " lacks VIRTIO_F_VERSION_1");
    }
    features_ = payload & (kFeatureVersion1 | kFeatureProtocolFeatures | layout_.optional_features);
    if ((features_ & kFeatureProtocolFeatures) != 0) {
      send_request(kGetProtocolFeatures);
    } else {
      start_queues();
    }
  } else if (request == kGetProtocolFeatures) {
    send_request(kSetProtocolFeatures, view_bytes(uint64_t{0}));
    start_queues();
  } else if (request == kGetFeatures) {
    state_ = State::kRunning;
    for (const int descriptor : layout_.kick_descriptors) {
      ::eventfd_write(descriptor, 1);
    }
  } else if (request == kGetRingBase && state_ == State::kStopping) {
    const size_t queue_index = payload & 1U;
    stop_positions_[queue_index] = payload >> 32;
    if (queue_index == kTransmitQueue) {
      state_ = State::kStopped;
      disconnect();
    }
  } else {
    disconnect();
  }
}

void FrontEnd::start_queues() {
  send_request(kSetOwner);
  send_request(kSetFeatures, view_bytes(features_));
  const MemoryTable table = {
      .region_count = 1, .size = layout_.memory.size(), .user_address = layout_.memory.data()};
  send_request(kSetMemoryTable, view_bytes(table), layout_.memory_descriptor);
  for (const uint32_t index : {kReceiveQueue, kTransmitQueue}) {
    const Virtqueue& queue = *layout_.queues[index];
    send_request(kSetRingSize, view_bytes(RingState{index, queue.get_size()}));
    // A backend that crashed reported no position. As in QEMU, the used index stands in for it.
    send_request(kSetRingBase, view_bytes(RingState{index, queue.load_used_index()}));
    send_request(kSetRingAddresses,
                 view_bytes(RingAddresses{index, 0, queue.get_descriptor_area(),
                                          queue.get_used_area(), queue.get_available_area(), 0}));
    if (index == kReceiveQueue) {
      send_request(kSetRingCall, view_bytes(uint64_t{index}), layout_.receive_call_descriptor);
    } else {
      send_request(kSetRingCall, view_bytes(index | kNoDescriptorFlag));
    }
    send_request(kSetRingKick, view_bytes(uint64_t{index}), layout_.kick_descriptors[index]);
  }
  if ((features_ & kFeatureProtocolFeatures) != 0) {
    for (const uint32_t index : {kReceiveQueue, kTransmitQueue}) {
      send_request(kSetRingEnable, view_bytes(RingState{index, 1}));
    }
  }
  // The reply proves that the backend has handled every earlier request.
  send_request(kGetFeatures);
}

}  // namespace overlay::virtio
