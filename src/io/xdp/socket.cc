#include "io/xdp/socket.h"

#include <sys/mman.h>

#include <thread>

#include "io/copy.h"
#include "io/socket_option.h"
#include "io/xdp/charged_vni.h"

namespace overlay::io::xdp {
namespace {

template <typename Value>
Value get_xdp_option(int socket, int option) {
  Value value = {};
  socklen_t size = sizeof(value);
  common::check_system_call(::getsockopt(socket, SOL_XDP, option, &value, &size),
                            "read AF_XDP socket option");
  return value;
}

void bind_socket(int socket, uint32_t interface_index, uint32_t queue_index) {
  const sockaddr_xdp address = {AF_XDP, XDP_USE_NEED_WAKEUP, interface_index, queue_index};
  // The kernel releases the queue of a crashed process asynchronously.
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  while (::bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) < 0) {
    const int error_number = errno;
    if (error_number != EBUSY || std::chrono::steady_clock::now() > deadline) {
      common::throw_system_error(fmt::format("bind AF_XDP socket to queue {}", queue_index),
                                 error_number);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

}  // namespace

Socket::Socket(common::FileDescriptor socket, common::FileDescriptor memory_file, Mapping memory)
    : socket_(std::move(socket)),
      memory_file_(std::move(memory_file)),
      memory_(std::move(memory)),
      offsets_(get_xdp_option<xdp_mmap_offsets>(socket_.get(), XDP_MMAP_OFFSETS)),
      receive_ring_(socket_.get(), offsets_.rx, XDP_PGOFF_RX_RING),
      fill_ring_(socket_.get(), offsets_.fr, XDP_UMEM_PGOFF_FILL_RING),
      transmit_ring_(socket_.get(), offsets_.tx, XDP_PGOFF_TX_RING),
      completion_ring_(socket_.get(), offsets_.cr, XDP_UMEM_PGOFF_COMPLETION_RING) {
  ::madvise(memory_.get(), kMemorySize, MADV_POPULATE_WRITE);
}

std::unique_ptr<Socket> Socket::open_socket(uint32_t interface_index, uint32_t queue_index) {
  common::FileDescriptor descriptor = common::check_descriptor(
      ::socket(AF_XDP, SOCK_RAW | SOCK_CLOEXEC, 0), "create AF_XDP socket");
  common::FileDescriptor file =
      common::check_descriptor(::memfd_create("overlay-xdp", MFD_CLOEXEC), "create AF_XDP memory");
  common::check_system_call(::ftruncate(file.get(), kMemorySize), "size AF_XDP memory");
  Mapping memory = map_shared_file(file.get(), kMemorySize);
  // Newer kernels read a further field from what is padding in this declaration.
  xdp_umem_reg registration;
  std::memset(&registration, 0, sizeof(registration));
  registration.addr = reinterpret_cast<uintptr_t>(memory.get());
  registration.len = kMemorySize;
  registration.chunk_size = kChunkSize;
  set_socket_option(descriptor.get(), SOL_XDP, XDP_UMEM_REG, registration);
  set_socket_option(descriptor.get(), SOL_XDP, XDP_RX_RING, kReceiveCount);
  set_socket_option(descriptor.get(), SOL_XDP, XDP_UMEM_FILL_RING, kReceiveCount);
  set_socket_option(descriptor.get(), SOL_XDP, XDP_TX_RING, kTransmitCount);
  set_socket_option(descriptor.get(), SOL_XDP, XDP_UMEM_COMPLETION_RING, kTransmitCount);

  std::unique_ptr<Socket> socket(
      new Socket(std::move(descriptor), std::move(file), std::move(memory)));
  for (uint32_t index = 0; index < kReceiveCount; ++index) {
    socket->fill_ring_[index] = index * kChunkSize;
  }
  socket->fill_ring_.store_producer(kReceiveCount);
  bind_socket(socket->get_descriptor(), interface_index, queue_index);
  return socket;
}

std::unique_ptr<Socket> Socket::import_socket(const state::XdpSocket& state, ExportReader& reader) {
  common::FileDescriptor file = reader.take_descriptor(state.memory());
  Mapping memory = map_shared_file(file.get(), kMemorySize);
  return std::unique_ptr<Socket>(
      new Socket(reader.take_descriptor(state.socket()), std::move(file), std::move(memory)));
}

void Socket::export_state(state::XdpSocket& state, ExportWriter& writer) const {
  if (share_account_) {
    share_account_->begin_handover();
  }
  state.set_socket(writer.add_descriptor(socket_));
  state.set_memory(writer.add_descriptor(memory_file_));
}

ShareAccount& Socket::open_share_account(int share_map, uint32_t queue_index) {
  return share_account_.emplace(share_map, queue_index, int32_t{kReceiveCount}, kShareWeight);
}

void Socket::start(Poller& poller, DeviceCallbacks callbacks) {
  if (share_account_) {
    share_account_->start_enforcing();
  }
  watch_.add_descriptor(poller, socket_.get(), Poller::Trigger::kLevel, callbacks.on_readable);
  const std::lock_guard lock(mutex_);
  is_started_ = true;
  run_transmission();
}

void Socket::suspend_shares() const {
  if (share_account_) {
    share_account_->suspend_enforcing();
  }
}

void Socket::stop() {
  watch_.clear();
  const std::lock_guard lock(mutex_);
  is_started_ = false;
}

size_t Socket::receive(std::span<wire::Bytes> frames) {
  retry_transmission();
  const uint32_t first_index = receive_ring_.load_consumer();
  const int32_t charged_count = share_account_ ? share_account_->get_total_cost() : 0;
  unreleased_count_ = std::min<size_t>(frames.size(), receive_ring_.load_producer() - first_index);
  for (uint32_t offset = 0; offset < unreleased_count_; ++offset) {
    const xdp_desc& descriptor = receive_ring_[first_index + offset];
    frames[offset] = {memory_.get() + descriptor.addr, descriptor.len};
    prefetch_frame_head<Access::kRead>(frames[offset].data(), descriptor.len);
  }
  watch_.count_packets(unreleased_count_);
  if (unreleased_count_ == 0 && !frames.empty() && share_account_) {
    share_account_->on_queue_empty(charged_count);
  }
  if (unreleased_count_ == 0 && fill_ring_.needs_wakeup()) {
    ::recv(socket_.get(), nullptr, 0, MSG_DONTWAIT);
  }
  return unreleased_count_;
}

void Socket::release() {
  uint32_t receive_index = receive_ring_.load_consumer();
  uint32_t fill_index = fill_ring_.load_producer();
  for (; unreleased_count_ > 0; --unreleased_count_) {
    const xdp_desc& descriptor = receive_ring_[receive_index++];
    if (share_account_) {
      share_account_->credit_packet(descriptor.len < kChargedHeaderSize
                                        ? 0
                                        : get_charged_vni(memory_.get() + descriptor.addr),
                                    1);
    }
    fill_ring_[fill_index++] = descriptor.addr / kChunkSize * kChunkSize;
  }
  receive_ring_.store_consumer(receive_index);
  fill_ring_.store_producer(fill_index);
  if (share_account_) {
    share_account_->finish_batch();
  }
}

size_t Socket::reserve_frames(std::span<const uint32_t> frame_sizes, uint8_t** buffers) {
  std::unique_lock lock(mutex_);
  if (is_started_ && is_device_down_) [[unlikely]] {
    run_transmission();
  }
  if (!is_started_ || is_device_down_) {
    return 0;
  }
  // Counting completions suffices. They are in order in zero-copy mode, and in copy mode a chunk is
  // free as soon as the kernel has consumed its descriptor.
  const uint32_t completed_index = completion_ring_.load_producer();
  completion_ring_.store_consumer(completed_index);
  reserved_index_ = transmit_ring_.load_producer();
  const size_t count =
      std::min<size_t>(frame_sizes.size(), kTransmitCount - (reserved_index_ - completed_index));
  if (count == 0) {
    run_transmission();
    return 0;
  }
  for (size_t index = 0; index < count; ++index) {
    if (frame_sizes[index] > kMaxFrameSize) [[unlikely]] {
      ++oversize_count_;
      buffers[index] = discarded_frame_.data();
      continue;
    }
    const uint64_t address = (kReceiveCount + reserved_index_ % kTransmitCount) * kChunkSize;
    transmit_ring_[reserved_index_++] = {address, frame_sizes[index], 0};
    buffers[index] = memory_.get() + address;
  }
  lock.release();
  return count;
}

void Socket::commit_frames() {
  const std::lock_guard lock(mutex_, std::adopt_lock);
  transmit_ring_.store_producer(reserved_index_);
  run_transmission();
}

bool Socket::retry_transmission() {
  if (is_transmit_pending_) [[unlikely]] {
    const std::lock_guard lock(mutex_);
    run_transmission();
  }
  return !is_transmit_pending_;
}

void Socket::run_transmission() {
  // In copy mode one call sends a limited number of frames, and ends at a frame that is dropped.
  bool is_pending = false;
  bool is_down = false;
  while (!transmit_ring_.is_empty() && transmit_ring_.needs_wakeup()) {
    // Linux 6.1 publishes its position only once it has consumed all that it has seen.
    const auto get_progress = [&] {
      return std::pair(transmit_ring_.load_consumer(), completion_ring_.load_producer());
    };
    const auto progress = get_progress();
    const int error_number = ::send(socket_.get(), nullptr, 0, MSG_DONTWAIT) < 0 ? errno : 0;
    if (get_progress() == progress) {
      is_pending = error_number == EAGAIN || error_number == EBUSY || error_number == ENOBUFS;
      is_down = error_number == ENETDOWN || error_number == ENXIO;
      break;
    }
    device_drop_count_ += error_number == EBUSY ? 1 : 0;
  }
  is_transmit_pending_ = is_pending;
  if (is_down && !is_device_down_) {
    erase_unsent_frames();
  }
  is_device_down_ = is_down;
}

void Socket::erase_unsent_frames() {
  // The kernel would send them whenever the device returns. A descriptor cannot be withdrawn, and
  // an invalid one gets no completion. A switch discards a frame of zeros, and learns nothing.
  for (uint32_t index = transmit_ring_.load_consumer(); index != transmit_ring_.load_producer();
       ++index) {
    const xdp_desc& descriptor = transmit_ring_[index];
    std::memset(memory_.get() + descriptor.addr, 0, descriptor.len);
    ++device_drop_count_;
  }
}

uint64_t Socket::get_over_share_count() const {
  return share_account_ ? share_account_->get_dropped_frame_count() : 0;
}

uint64_t Socket::get_overflow_count() const {
  const auto statistics = get_xdp_option<xdp_statistics>(socket_.get(), XDP_STATISTICS);
  return statistics.rx_dropped + statistics.rx_ring_full + get_over_share_count();
}

void Socket::append_counters(std::vector<DeviceCounter>& counters) const {
  add_counter(counters, "drop_receive_socket", get_overflow_count());
  add_counter(counters, "frames_over_share", get_over_share_count());
  const std::lock_guard lock(mutex_);
  add_counter(counters, "drop_send_failed", oversize_count_ + device_drop_count_);
}

}  // namespace overlay::io::xdp
