// A virtio-net driver over vhost-user, for one thread. Link overlay_virtio.
//
//   NetDriver driver({.socket_path = path, .epoll_descriptor = epoll, .receive_token = 2,
//                     .socket_token = 3});
//   on socket_token, and periodically while !driver.is_running():  driver.service_connection();
//   on receive_token, or when polling:  n = driver.receive(frames); ...; driver.release();
//   to send:  driver.send(frame) or reserve_frame() and commit_frame(size); then driver.flush();
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "lab/virtio/front_end.h"

namespace overlay::virtio {

/// What moves with a guest to another backend.
struct RingSnapshot {
  uint16_t receive_position = 0;
  uint16_t transmit_position = 0;
  /// Frames that the old backend left in the transmit ring.
  std::vector<std::vector<uint8_t>> unsent_frames;
};

struct NetDriverConfig {
  /// Where the backend listens.
  std::filesystem::path socket_path;
  /// Powers of two up to 32,768.
  uint32_t receive_queue_size = 256;
  uint32_t transmit_queue_size = 256;
  /// The largest frame in either direction.
  uint32_t max_frame_size = 1664;
  bool use_hugepages = false;
  /// Allocate these buffers now instead of at their first use.
  bool prefaults_receive_buffers = false;
  bool prefaults_transmit_buffers = false;
  /// If set, the driver registers its descriptors there, edge-triggered, with these tokens as
  /// epoll_data.u64. The caller never reads them.
  int epoll_descriptor = -1;
  uint64_t receive_token = 0;
  uint64_t socket_token = 0;
  /// From take_snapshot() of the driver that this one replaces.
  RingSnapshot snapshot;
};

class NetDriver {
 public:
  /// Allocates the guest memory. Throws std::system_error or std::invalid_argument.
  explicit NetDriver(const NetDriverConfig& config);
  NetDriver(const NetDriver&) = delete;
  NetDriver& operator=(const NetDriver&) = delete;
  ~NetDriver();

  /// Connects, advances the handshake or notices a closed connection. Never blocks.
  void service_connection();
  bool is_disconnected() const { return front_end_->get_state() == FrontEnd::State::kDisconnected; }
  bool is_running() const { return front_end_->get_state() == FrontEnd::State::kRunning; }

  /// Returns space for max_frame_size bytes, or null if the ring is full. As in a real guest,
  /// frames can be queued while no backend is connected.
  uint8_t* reserve_frame() {
    if (free_buffers_.empty() && !add_free_buffer()) {
      return nullptr;
    }
    return get_transmit_buffer(free_buffers_.back()) + kFrameOffset;
  }
  /// Queues the first `size` bytes of the last reserve_frame().
  void commit_frame(size_t size) {
    const uint16_t index = free_buffers_.back();
    free_buffers_.pop_back();
    uint32_t& length = transmit_queue_.get_descriptor(index).length;
    if (length != kNetHeaderSize + size) {
      length = kNetHeaderSize + size;
    }
    transmit_queue_.push_available(index);
    has_unpublished_frames_ = true;
  }
  /// Copies and queues `frame`. Returns false if the ring is full or the frame is too large.
  bool send(std::span<const uint8_t> frame);
  /// Publishes queued frames, and notifies the backend if it asks for that.
  void flush();

  /// Fills `frames` and returns their count. They stay readable until release().
  size_t receive(std::span<std::span<const uint8_t>> frames);
  void release();
  /// Interrupts start enabled. After enabling them, call receive() once more before sleeping.
  void set_interrupts_enabled(bool is_enabled) {
    receive_queue_.set_interrupts_enabled(is_enabled);
  }

  /// A caller that serves many devices calls these for all of them first, so that their cache
  /// misses overlap. The last one returns true if a frame is waiting.
  void prefetch_transmit(size_t frame_count);
  void prefetch_receive_ring() const { receive_queue_.prefetch_used(); }
  bool prefetch_received_frames();

  /// Starts stopping the device for a move. service_connection() completes it.
  void begin_stop();
  /// Completes the stop without the backend's answer.
  void force_stop();
  bool is_stopped() const { return front_end_->get_state() == FrontEnd::State::kStopped; }
  /// Requires is_stopped(). Read the remaining received frames first.
  RingSnapshot take_snapshot();

 private:
  static constexpr uint32_t kNetHeaderSize = 12;
  /// The virtio-net header ends one cache line, and the frame starts the next.
  static constexpr uint32_t kFrameOffset = 64;

  uint8_t* get_transmit_buffer(size_t index) { return transmit_buffers_ + index * buffer_stride_; }
  uint8_t* get_receive_buffer(size_t index) { return receive_buffers_ + index * buffer_stride_; }
  uint64_t get_header_address(const uint8_t* buffer) const;
  bool add_free_buffer();
  void watch_descriptor(int descriptor, uint64_t token) const;

  Virtqueue transmit_queue_;
  Virtqueue receive_queue_;
  uint8_t* transmit_buffers_ = nullptr;
  uint8_t* receive_buffers_ = nullptr;
  uint32_t buffer_stride_;
  uint32_t max_frame_size_;
  /// Transmit buffers from this index on have never been used, so they occupy no memory.
  uint32_t touched_buffer_count_ = 0;
  uint16_t published_receive_position_ = 0;
  bool has_unpublished_frames_ = false;
  std::vector<uint16_t> free_buffers_;

  int epoll_descriptor_;
  uint64_t socket_token_;
  std::span<uint8_t> memory_;
  common::FileDescriptor memory_descriptor_;
  common::FileDescriptor receive_kick_;
  common::FileDescriptor transmit_kick_;
  common::FileDescriptor receive_call_;
  std::unique_ptr<FrontEnd> front_end_;
};

}  // namespace overlay::virtio
