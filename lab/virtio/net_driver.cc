#include "lab/virtio/net_driver.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <stdexcept>

#include "common/system_error.h"

namespace overlay::virtio {
namespace {

constexpr uint32_t kMaxQueueSize = 32768;
constexpr size_t kPageSize = 4096;
constexpr size_t kHugepageSize = size_t{2} << 20;
constexpr size_t kCacheLineSize = 64;
/// Buffers added at once when none is free. It bounds how often the used index is read.
constexpr uint32_t kBufferGrowthCount = 16;
constexpr uint16_t kMaxPrefetchedFrameCount = 8;

size_t round_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

/// The hardware prefetcher follows a longer frame by itself.
void prefetch_frame(const uint8_t* frame, size_t size) {
  for (size_t offset = 0; offset < std::min(size, 4 * kCacheLineSize); offset += kCacheLineSize) {
    __builtin_prefetch(frame + offset);
  }
}

common::FileDescriptor create_event_descriptor() {
  return common::check_descriptor(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "create eventfd");
}

}  // namespace

NetDriver::NetDriver(const NetDriverConfig& config)
    // An odd number of cache lines spreads the buffers over all cache sets.
    : buffer_stride_(round_up(kFrameOffset + config.max_frame_size, kCacheLineSize) |
                     kCacheLineSize),
      max_frame_size_(config.max_frame_size),
      epoll_descriptor_(config.epoll_descriptor),
      socket_token_(config.socket_token),
      receive_kick_(create_event_descriptor()),
      transmit_kick_(create_event_descriptor()),
      receive_call_(create_event_descriptor()) {
  const uint32_t receive_size = config.receive_queue_size;
  const uint32_t transmit_size = config.transmit_queue_size;
  for (const uint32_t size : {receive_size, transmit_size}) {
    if (!std::has_single_bit(size) || size > kMaxQueueSize) {
      throw std::invalid_argument(
          fmt::format("queue size {} is not a power of two up to {}", size, kMaxQueueSize));
    }
  }
  const size_t transmit_offset = Virtqueue::get_memory_size(receive_size);
  const size_t buffer_offset = transmit_offset + Virtqueue::get_memory_size(transmit_size);
  const size_t memory_size =
      round_up(buffer_offset + size_t{receive_size + transmit_size} * buffer_stride_,
               config.use_hugepages ? kHugepageSize : kPageSize);
  const unsigned flags = MFD_CLOEXEC | MFD_ALLOW_SEALING | (config.use_hugepages ? MFD_HUGETLB : 0);
  memory_descriptor_ = common::check_descriptor(::memfd_create("guest", flags), "memfd_create");
  common::check_system_call(::ftruncate(memory_descriptor_.get(), memory_size),
                            "size guest memory");
  common::check_system_call(
      ::fcntl(memory_descriptor_.get(), F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL),
      "seal guest memory");
  void* mapping =
      ::mmap(nullptr, memory_size, PROT_READ | PROT_WRITE, MAP_SHARED, memory_descriptor_.get(), 0);
  if (mapping == MAP_FAILED) {
    common::throw_system_error(fmt::format("map {} bytes of guest memory with use_hugepages={}",
                                           memory_size, config.use_hugepages));
  }
  memory_ = {static_cast<uint8_t*>(mapping), memory_size};
  receive_buffers_ = memory_.data() + buffer_offset;
  transmit_buffers_ = get_receive_buffer(receive_size);
  const size_t transmit_page_offset = (transmit_buffers_ - memory_.data()) / kPageSize * kPageSize;
  if (config.prefaults_receive_buffers) {
    ::madvise(memory_.data(), transmit_buffers_ - memory_.data(), MADV_POPULATE_WRITE);
  }
  if (config.prefaults_transmit_buffers) {
    ::madvise(&memory_[transmit_page_offset], memory_size - transmit_page_offset,
              MADV_POPULATE_WRITE);
  }
  receive_queue_ = Virtqueue(memory_.data(), receive_size, config.snapshot.receive_position);
  transmit_queue_ =
      Virtqueue(memory_.data() + transmit_offset, transmit_size, config.snapshot.transmit_position);
  transmit_queue_.set_interrupts_enabled(false);

  for (uint32_t index = 0; index < receive_size; ++index) {
    receive_queue_.get_descriptor(index) = {get_header_address(get_receive_buffer(index)),
                                            kNetHeaderSize + max_frame_size_,
                                            Virtqueue::kDeviceWritable, 0};
    receive_queue_.push_available(index);
  }
  release();
  for (const auto& frame : config.snapshot.unsent_frames) {
    send(frame);
  }
  flush();

  watch_descriptor(receive_call_.get(), config.receive_token);
  front_end_ = std::make_unique<FrontEnd>(config.socket_path,
                                          DeviceLayout{memory_descriptor_.get(),
                                                       memory_,
                                                       {&receive_queue_, &transmit_queue_},
                                                       {receive_kick_.get(), transmit_kick_.get()},
                                                       receive_call_.get()});
}

NetDriver::~NetDriver() {
  // The backend may still hold the eventfd, which would keep its registration alive.
  if (epoll_descriptor_ >= 0) {
    ::epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, receive_call_.get(), nullptr);
  }
  ::munmap(memory_.data(), memory_.size());
}

void NetDriver::service_connection() {
  if (!is_disconnected()) {
    front_end_->read_socket();
  } else if (front_end_->try_connect()) {
    watch_descriptor(front_end_->get_socket(), socket_token_);
  }
}

bool NetDriver::send(std::span<const uint8_t> frame) {
  uint8_t* buffer = frame.size() <= max_frame_size_ ? reserve_frame() : nullptr;
  if (buffer == nullptr) {
    return false;
  }
  std::memcpy(buffer, frame.data(), frame.size());
  commit_frame(frame.size());
  return true;
}

void NetDriver::flush() {
  if (std::exchange(has_unpublished_frames_, false) && transmit_queue_.publish_available()) {
    ::eventfd_write(transmit_kick_.get(), 1);
  }
}

size_t NetDriver::receive(std::span<std::span<const uint8_t>> frames) {
  const size_t count = std::min<size_t>(frames.size(), receive_queue_.count_used());
  for (auto& frame : frames.first(count)) {
    const Virtqueue::UsedElement element = receive_queue_.pop_used();
    const uint16_t index = element.descriptor_index & (receive_queue_.get_size() - 1);
    const uint32_t length =
        std::clamp(element.length, kNetHeaderSize, kNetHeaderSize + max_frame_size_);
    frame = {get_receive_buffer(index) + kFrameOffset, length - kNetHeaderSize};
    prefetch_frame(frame.data(), frame.size());
    receive_queue_.push_available(index);
  }
  return count;
}

void NetDriver::release() {
  const uint16_t previous_end =
      std::exchange(published_receive_position_, receive_queue_.get_next_available());
  // A backend can be waiting for buffers only if it has used all that were published before.
  if (receive_queue_.publish_available() && receive_queue_.load_used_index() == previous_end) {
    ::eventfd_write(receive_kick_.get(), 1);
  }
}

void NetDriver::prefetch_transmit(size_t frame_count) {
  transmit_queue_.prefetch_available();
  transmit_queue_.prefetch_used();
  for (const uint16_t index :
       std::span(free_buffers_).last(std::min(frame_count, free_buffers_.size()))) {
    common::prefetch_for_write(get_transmit_buffer(index) + kFrameOffset);
    __builtin_prefetch(&transmit_queue_.get_descriptor(index));
  }
}

bool NetDriver::prefetch_received_frames() {
  const uint16_t count = std::min(receive_queue_.count_used(), kMaxPrefetchedFrameCount);
  for (uint16_t offset = 0; offset < count; ++offset) {
    const Virtqueue::UsedElement element = receive_queue_.peek_used(offset);
    prefetch_frame(get_receive_buffer(element.descriptor_index & (receive_queue_.get_size() - 1)) +
                       kFrameOffset,
                   element.length - kNetHeaderSize);
  }
  if (count > 0) {
    receive_queue_.prefetch_available();
  }
  return count > 0;
}

void NetDriver::begin_stop() {
  flush();
  front_end_->begin_stop();
}

void NetDriver::force_stop() { front_end_->disconnect(); }

RingSnapshot NetDriver::take_snapshot() {
  RingSnapshot snapshot = {front_end_->get_stop_position(kReceiveQueue),
                           front_end_->get_stop_position(kTransmitQueue)};
  const uint16_t end = transmit_queue_.get_next_available();
  if (static_cast<uint16_t>(end - snapshot.transmit_position) > transmit_queue_.get_size()) {
    throw std::runtime_error(fmt::format("backend stopped at position {}, but the ring ends at {}",
                                         snapshot.transmit_position, end));
  }
  for (uint16_t position = snapshot.transmit_position; position != end; ++position) {
    const uint16_t index = transmit_queue_.get_available_entry(position);
    const uint8_t* frame = get_transmit_buffer(index) + kFrameOffset;
    snapshot.unsent_frames.emplace_back(
        frame, frame + transmit_queue_.get_descriptor(index).length - kNetHeaderSize);
  }
  return snapshot;
}

uint64_t NetDriver::get_header_address(const uint8_t* buffer) const {
  return buffer + kFrameOffset - kNetHeaderSize - memory_.data();
}

bool NetDriver::add_free_buffer() {
  for (uint16_t count = transmit_queue_.count_used(); count > 0; --count) {
    free_buffers_.push_back(transmit_queue_.pop_used().descriptor_index &
                            (transmit_queue_.get_size() - 1));
  }
  // The oldest buffer is reused first, so the backend sees ascending addresses.
  std::ranges::reverse(free_buffers_);
  while (free_buffers_.size() < kBufferGrowthCount &&
         touched_buffer_count_ < transmit_queue_.get_size()) {
    const uint32_t index = touched_buffer_count_++;
    transmit_queue_.get_descriptor(index).address = get_header_address(get_transmit_buffer(index));
    free_buffers_.insert(free_buffers_.begin(), index);
  }
  return !free_buffers_.empty();
}

void NetDriver::watch_descriptor(int descriptor, uint64_t token) const {
  if (epoll_descriptor_ >= 0) {
    epoll_event event = {.events = EPOLLIN | EPOLLET, .data = {.u64 = token}};
    common::check_system_call(::epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event),
                              "add a virtio descriptor to epoll");
  }
}

}  // namespace overlay::virtio
