#include "tests/io/test_guest.h"

#include <sys/eventfd.h>
#include <sys/mman.h>

#include "common/unix_socket.h"

namespace overlay::testing {

using vhost::Request;

common::FileDescriptor create_memory_file(size_t size) {
  auto file = common::check_descriptor(::memfd_create("guest", MFD_CLOEXEC), "create memfd");
  common::check_system_call(::ftruncate(file.get(), size), "size memfd");
  return file;
}

TestGuest::TestGuest(io::Poller& poller, uint64_t features, uint32_t pair_count)
    : poller_(poller), features_(features), queue_count_(pair_count * vhost::kQueuesPerPair) {
  for (uint32_t index = 0; index < queue_count_; ++index) {
    kicks_[index] = common::check_descriptor(::eventfd(0, EFD_CLOEXEC), "create eventfd");
    calls_[index] =
        common::check_descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create eventfd");
  }
}

void TestGuest::open_connection(const std::filesystem::path& socket_path) {
  connection_ = common::connect_unix(socket_path);
}

void TestGuest::attach_device(const std::filesystem::path& socket_path) {
  open_connection(socket_path);
  send_request(Request::kSetOwner);
  send_request(Request::kSetFeatures, get_object_bytes(reported_features_));
  const auto base = reinterpret_cast<uint64_t>(memory_.get());
  const struct {
    uint64_t count;
    std::array<vhost::RegionDescription, 2> regions;
  } table = {
      2,
      {{{0, kRegionSize, base, 0}, {kRegionSize, kRegionSize, base + kRegionSize, kRegionSize}}}};
  send_request(Request::kSetMemoryTable, get_object_bytes(table),
               {memory_file_.get(), memory_file_.get()});
  for (uint32_t index = 0; index < queue_count_; ++index) {
    send_request(Request::kSetRingSize, get_object_bytes(vhost::RingState{index, kQueueSize}));
    send_request(Request::kSetRingBase,
                 get_object_bytes(vhost::RingState{index, get_queue(index).used_header.index}));
    send_ring_addresses(index, 0);
    send_request(Request::kSetRingCall, get_object_bytes(uint64_t{index}), {calls_[index].get()});
    send_request(Request::kSetRingKick, get_object_bytes(uint64_t{index}), {kicks_[index].get()});
    if ((features_ & vhost::kFeatureProtocolFeatures) != 0) {
      send_request(Request::kSetRingEnable, get_object_bytes(vhost::RingState{index, 1}));
    }
  }
  synchronize_backend();
}

void TestGuest::set_enabled_pair_count(uint32_t count) {
  for (uint32_t index = 0; index < queue_count_; ++index) {
    const uint32_t value = index < count * vhost::kQueuesPerPair ? 1 : 0;
    send_request(Request::kSetRingEnable, get_object_bytes(vhost::RingState{index, value}));
  }
  synchronize_backend();
}

void TestGuest::send_ring_addresses(uint32_t queue_index, uint32_t flags) {
  const Queue& queue = get_queue(queue_index);
  const auto used_address = reinterpret_cast<uint64_t>(&queue.used_header);
  send_request(Request::kSetRingAddresses,
               get_object_bytes(vhost::RingAddresses{
                   queue_index, flags, reinterpret_cast<uint64_t>(&queue.descriptors), used_address,
                   reinterpret_cast<uint64_t>(&queue.available_header),
                   used_address - reinterpret_cast<uint64_t>(memory_.get())}));
}

bool TestGuest::is_disconnected() {
  std::array<uint8_t, 4096> replies;
  const ssize_t size = ::recv(connection_.get(), replies.data(), replies.size(), MSG_DONTWAIT);
  return size == 0 || (size < 0 && errno != EAGAIN);
}

void TestGuest::send_bytes(wire::Bytes bytes, const std::vector<int>& descriptors) {
  // A test that provokes a disconnection checks is_disconnected().
  common::send_with_descriptors(connection_.get(), bytes, descriptors, MSG_DONTWAIT);
}

void TestGuest::send_request(Request request, wire::Bytes payload,
                             const std::vector<int>& descriptors) {
  Buffer message = to_buffer(get_object_bytes(
      vhost::MessageHeader{request, vhost::kFlagVersion, static_cast<uint32_t>(payload.size())}));
  message.insert(message.end(), payload.begin(), payload.end());
  send_bytes(message, descriptors);
}

uint64_t TestGuest::receive_reply() {
  std::array<uint8_t, sizeof(vhost::MessageHeader) + sizeof(uint64_t)> reply;
  ssize_t size = 0;
  wait_until(poller_, [&] {
    size = ::recv(connection_.get(), reply.data(), reply.size(), MSG_DONTWAIT);
    return size >= 0 || errno != EAGAIN;
  });
  if (size != std::ssize(reply)) {
    throw std::runtime_error("the backend did not reply");
  }
  uint64_t value = 0;
  std::memcpy(&value, &reply[sizeof(vhost::MessageHeader)], sizeof(value));
  return value;
}

void TestGuest::synchronize_backend() {
  send_request(Request::kGetFeatures);
  receive_reply();
}

uint64_t TestGuest::take_interrupt_count(uint32_t queue_index) {
  eventfd_t count = 0;
  return ::eventfd_read(calls_[queue_index].get(), &count) == 0 ? count : 0;
}

uint64_t TestGuest::allocate_buffer(size_t size) {
  if (next_address_ + size > kMemorySize) {
    next_address_ = kFirstBufferAddress;
  }
  next_address_ += size;
  return next_address_ - size;
}

void TestGuest::publish_head(uint32_t queue_index, uint16_t head) {
  Queue& queue = get_queue(queue_index);
  queue.available[queue.available_header.index % kQueueSize] = head;
  __atomic_add_fetch(&queue.available_header.index, 1, __ATOMIC_SEQ_CST);
  if (__atomic_load_n(&queue.used_header.flags, __ATOMIC_SEQ_CST) == 0) {
    ::eventfd_write(kicks_[queue_index].get(), 1);
  }
}

void TestGuest::publish_chain(uint32_t queue_index, std::vector<vhost::Descriptor> chain,
                              bool is_indirect) {
  const uint16_t head = next_descriptors_[queue_index] % kQueueSize;
  for (size_t index = 0; index + 1 < chain.size(); ++index) {
    chain[index].flags |= vhost::kDescriptorNext;
    chain[index].next = is_indirect ? index + 1 : (head + index + 1) % kQueueSize;
  }
  if (queue_index % vhost::kQueuesPerPair == vhost::kReceiveQueue) {
    receive_chains_[{queue_index, head}] = chain;
  }
  if (is_indirect) {
    const uint32_t size = chain.size() * sizeof(vhost::Descriptor);
    const uint64_t address = allocate_buffer(size);
    std::memcpy(get_memory(address), chain.data(), size);
    chain = {{address, size, vhost::kDescriptorIndirect, 0}};
  }
  for (const vhost::Descriptor& descriptor : chain) {
    get_queue(queue_index).descriptors[next_descriptors_[queue_index]++ % kQueueSize] = descriptor;
  }
  publish_head(queue_index, head);
}

size_t TestGuest::get_header_size() const {
  return (features_ & (vhost::kFeatureVersion1 | vhost::kFeatureMergeableBuffers)) != 0 ? 12 : 10;
}

void TestGuest::transmit_frame(const Buffer& frame, const std::vector<uint32_t>& split_sizes,
                               bool is_indirect, const wire::offload::OffloadHeader& header) {
  Buffer bytes = to_buffer(get_object_bytes(header));
  bytes.resize(get_header_size());
  bytes.insert(bytes.end(), frame.begin(), frame.end());
  std::vector<vhost::Descriptor> chain;
  for (size_t offset = 0; offset < bytes.size(); offset += chain.back().size) {
    const uint32_t size =
        chain.size() < split_sizes.size() ? split_sizes[chain.size()] : bytes.size() - offset;
    chain.push_back({allocate_buffer(size + 1), size, 0, 0});
    std::memcpy(get_memory(chain.back().address), &bytes[offset], size);
  }
  publish_chain(pair_offset_ + vhost::kTransmitQueue, chain, is_indirect);
}

void TestGuest::post_buffers(size_t count, const std::vector<uint32_t>& sizes, bool is_indirect) {
  for (; count > 0; --count) {
    std::vector<vhost::Descriptor> chain;
    chain.reserve(sizes.size());
    for (const uint32_t size : sizes) {
      chain.push_back({allocate_buffer(size + 1), size, vhost::kDescriptorWrite, 0});
    }
    publish_chain(pair_offset_ + vhost::kReceiveQueue, chain, is_indirect);
  }
}

Buffer TestGuest::take_used_buffer() {
  const uint32_t queue_index = pair_offset_ + vhost::kReceiveQueue;
  const vhost::UsedElement element =
      get_queue(queue_index).used[next_used_[queue_index]++ % kQueueSize];
  Buffer bytes;
  for (const vhost::Descriptor& descriptor : receive_chains_.at({queue_index, element.head})) {
    const uint8_t* data = get_memory(descriptor.address);
    bytes.insert(bytes.end(), data, data + descriptor.size);
  }
  if (element.written_size > bytes.size()) {
    throw std::runtime_error("the backend reports more bytes than the buffer has");
  }
  bytes.resize(element.written_size);
  return bytes;
}

std::vector<TestGuest::Packet> TestGuest::take_received_packets() {
  std::vector<Packet> packets;
  const uint32_t queue_index = pair_offset_ + vhost::kReceiveQueue;
  Queue& queue = get_queue(queue_index);
  const uint16_t used_index = __atomic_load_n(&queue.used_header.index, __ATOMIC_ACQUIRE);
  while (next_used_[queue_index] != used_index) {
    Buffer bytes = take_used_buffer();
    const int buffer_count = get_header_size() == 12 ? bytes.at(10) | bytes.at(11) << 8 : 1;
    for (int index = 1; index < buffer_count; ++index) {
      std::ranges::copy(take_used_buffer(), std::back_inserter(bytes));
    }
    Packet& packet = packets.emplace_back();
    packet.bytes = to_buffer(wire::Bytes(bytes).subspan(get_header_size()));
    std::memcpy(&packet.header, bytes.data(), sizeof(packet.header));
  }
  __atomic_store_n(&queue.used_event, used_index, __ATOMIC_RELEASE);
  return packets;
}

std::vector<Buffer> TestGuest::take_received_frames() {
  std::vector<Buffer> frames;
  for (Packet& packet : take_received_packets()) {
    frames.push_back(std::move(packet.bytes));
  }
  return frames;
}

}  // namespace overlay::testing
