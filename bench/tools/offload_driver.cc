#include "bench/tools/offload_driver.h"

#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <cstring>
#include <thread>

#include "common/system_error.h"

namespace overlay::bench {
namespace {

using namespace std::chrono_literals;
using virtio::Virtqueue;

constexpr uint64_t kFeatureMergeableBuffers = 1 << 15;
/// CSUM, GUEST_CSUM, GUEST_TSO4, GUEST_TSO6, HOST_TSO4 and HOST_TSO6.
constexpr uint64_t kOffloadFeatures = 1 << 0 | 1 << 1 | 1 << 7 | 1 << 8 | 1 << 11 | 1 << 12;
constexpr uint16_t kDescriptorNext = 1;

constexpr uint32_t kQueueSize = 1024;
constexpr size_t kPageSize = 4096;
/// The virtio-net header, Ethernet, IPv4 and TCP with timestamps.
constexpr size_t kHeadersSize = OffloadDriver::kHeaderSize + 66;
constexpr size_t kFragmentSize = size_t{32} << 10;
/// A slot holds one packet, and owns the descriptors of its longest chain.
constexpr uint32_t kChainLength = 4;
constexpr uint32_t kSlotCount = kQueueSize / kChainLength;
constexpr size_t kSlotSize = 2 * kFragmentSize + kPageSize;

constexpr size_t kRingSize = size_t{64} << 10;
constexpr size_t kReceiveOffset = 2 * kRingSize;
constexpr size_t kTransmitOffset = kReceiveOffset + kQueueSize * kPageSize;
constexpr size_t kMemorySize = kTransmitOffset + kSlotCount * kSlotSize;
static_assert(Virtqueue::get_memory_size(kQueueSize) <= kRingSize);

common::FileDescriptor create_eventfd() {
  return common::check_descriptor(::eventfd(0, EFD_CLOEXEC), "create eventfd");
}

}  // namespace

OffloadDriver::OffloadDriver(const std::filesystem::path& socket_path)
    : memory_file_(common::check_descriptor(::memfd_create("guest", MFD_CLOEXEC), "memfd_create")),
      receive_kick_(create_eventfd()),
      transmit_kick_(create_eventfd()),
      receive_call_(create_eventfd()) {
  common::check_system_call(::ftruncate(memory_file_.get(), kMemorySize), "size guest memory");
  void* mapping = ::mmap(nullptr, kMemorySize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE,
                         memory_file_.get(), 0);
  if (mapping == MAP_FAILED) {
    common::throw_system_error("map guest memory");
  }
  memory_ = {static_cast<uint8_t*>(mapping), kMemorySize};
  receive_queue_ = Virtqueue(memory_.data(), kQueueSize, 0);
  transmit_queue_ = Virtqueue(memory_.data() + kRingSize, kQueueSize, 0);
  transmit_queue_.set_interrupts_enabled(false);
  for (uint32_t index = 0; index < kQueueSize; ++index) {
    receive_queue_.get_descriptor(index) = {kReceiveOffset + index * kPageSize, kPageSize,
                                            Virtqueue::kDeviceWritable, 0};
    receive_queue_.push_available(index);
  }
  receive_queue_.publish_available();
  front_end_ = std::make_unique<virtio::FrontEnd>(
      socket_path, virtio::DeviceLayout{memory_file_.get(),
                                        memory_,
                                        {&receive_queue_, &transmit_queue_},
                                        {receive_kick_.get(), transmit_kick_.get()},
                                        receive_call_.get(),
                                        kFeatureMergeableBuffers | kOffloadFeatures});
  front_end_->try_connect();
  while (front_end_->get_state() == virtio::FrontEnd::State::kNegotiating) {
    std::this_thread::sleep_for(1ms);
    front_end_->read_socket();
  }
  if (front_end_->get_state() != virtio::FrontEnd::State::kRunning) {
    throw std::runtime_error("no vhost-user backend serves " + socket_path.string());
  }
}

bool OffloadDriver::has_offloads() const {
  return (front_end_->get_features() & kOffloadFeatures) == kOffloadFeatures;
}

void OffloadDriver::transmit_from(int tap) {
  // The most recently freed slot is used first, as a kernel reuses its pages.
  std::vector<uint16_t> free_slots;
  for (uint16_t slot = 0; slot < kSlotCount; ++slot) {
    free_slots.push_back(slot);
  }
  while (true) {
    for (uint16_t count = transmit_queue_.count_used(); count > 0; --count) {
      free_slots.push_back(transmit_queue_.pop_used().descriptor_index / kChainLength % kSlotCount);
    }
    if (free_slots.empty()) {
      std::this_thread::sleep_for(20us);
      continue;
    }
    const uint16_t slot = free_slots.back();
    const ssize_t size = ::read(tap, &memory_[kTransmitOffset + slot * kSlotSize], kSlotSize);
    if (size <= 0) {
      return;
    }
    free_slots.pop_back();
    publish_chain(slot, size);
  }
}

void OffloadDriver::publish_chain(uint16_t slot, size_t packet_size) {
  const uint16_t head = slot * kChainLength;
  size_t offset = 0;
  for (uint16_t index = head; offset < packet_size; ++index) {
    const uint32_t size =
        std::min(packet_size - offset, offset == 0 ? kHeadersSize : kFragmentSize);
    const uint64_t address = kTransmitOffset + slot * kSlotSize + offset;
    offset += size;
    transmit_queue_.get_descriptor(index) = {
        address, size, offset < packet_size ? kDescriptorNext : uint16_t{0}, uint16_t(index + 1)};
  }
  transmit_queue_.push_available(head);
  if (transmit_queue_.publish_available()) {
    ::eventfd_write(transmit_kick_.get(), 1);
  }
}

void OffloadDriver::receive_into(int tap) {
  std::vector<iovec> buffers;
  while (true) {
    if (receive_queue_.count_used() == 0) {
      receive_queue_.set_interrupts_enabled(true);
      if (eventfd_t count = 0; receive_queue_.count_used() == 0) {
        ::eventfd_read(receive_call_.get(), &count);
      }
      receive_queue_.set_interrupts_enabled(false);
      continue;
    }
    buffers.clear();
    for (uint16_t buffer_count = 1; buffers.size() < buffer_count;) {
      const auto [index, size] = receive_queue_.pop_used();
      uint8_t* data = &memory_[kReceiveOffset + index % kQueueSize * kPageSize];
      if (buffers.empty()) {
        std::memcpy(&buffer_count, data + kHeaderSize - sizeof(uint16_t), sizeof(uint16_t));
      }
      buffers.push_back({data, size});
      receive_queue_.push_available(index);
    }
    if (::writev(tap, buffers.data(), static_cast<int>(buffers.size())) < 0 && errno == EBADFD) {
      return;
    }
    if (receive_queue_.publish_available()) {
      ::eventfd_write(receive_kick_.get(), 1);
    }
  }
}

}  // namespace overlay::bench
