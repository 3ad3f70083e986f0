#pragma once

#include <linux/bpf.h>

#include <atomic>
#include <mutex>
#include <optional>

#include "io/export.h"
#include "io/input_watch.h"
#include "io/link.h"
#include "io/share_account.h"
#include "io/xdp/ring.h"

namespace overlay::io::xdp {

/// An AF_XDP socket on one queue of an interface. Its buffers are a memfd and all positions are in
/// its rings, so that another process can continue from the two descriptors.
class Socket final : public Link {
 public:
  static constexpr size_t kChunkSize = 4096;
  static constexpr size_t kMaxFrameSize = kChunkSize - XDP_PACKET_HEADROOM;

  static std::unique_ptr<Socket> open_socket(uint32_t interface_index, uint32_t queue_index);
  static std::unique_ptr<Socket> import_socket(const state::XdpSocket& state, ExportReader& reader);
  void export_state(state::XdpSocket& state, ExportWriter& writer) const;
  /// The XDP program charges this socket's frames to entry `queue_index` of `share_map`.
  ShareAccount& open_share_account(int share_map, uint32_t queue_index);
  /// See ShareAccount::suspend_enforcing().
  void suspend_shares() const;
  int get_descriptor() const { return socket_.get(); }

  void start(Poller& poller, DeviceCallbacks callbacks) override;
  void stop() override;
  bool enable_notifications() override {
    watch_.arm();
    return !is_transmit_pending_;
  }
  void disable_notifications() override { watch_.disarm(); }
  void append_counters(std::vector<DeviceCounter>& counters) const override;

  size_t receive(std::span<wire::Bytes> frames) override;
  void release() override;
  uint64_t mark_backlog() override { return receive_ring_.load_producer(); }
  bool is_backlog_read(uint64_t token) const override {
    return static_cast<int32_t>(receive_ring_.load_consumer() + unreleased_count_ - token) >= 0;
  }
  uint64_t get_overflow_count() const override;

  size_t reserve_frames(std::span<const uint32_t> frame_sizes, uint8_t** buffers) override;
  void commit_frames() override;
  bool request_space_notification() override { return false; }
  bool retry_transmission() override;

 private:
  static constexpr uint32_t kReceiveCount = 4096;
  /// A sole network may fill seven eighths of the ring.
  static constexpr int32_t kShareWeight = 7;
  static constexpr uint32_t kTransmitCount = 512;
  /// The receive chunks come first. Transmit descriptor `i` always uses the same chunk.
  static constexpr size_t kMemorySize = (kReceiveCount + kTransmitCount) * kChunkSize;

  Socket(common::FileDescriptor socket, common::FileDescriptor memory_file, Mapping memory);
  uint64_t get_over_share_count() const;
  /// Call with `mutex_` held.
  void run_transmission();
  /// Call with `mutex_` held, while the kernel does not read the transmit ring.
  void erase_unsent_frames();

  common::FileDescriptor socket_;
  common::FileDescriptor memory_file_;
  Mapping memory_;
  xdp_mmap_offsets offsets_;
  Ring<xdp_desc, kReceiveCount> receive_ring_;
  Ring<uint64_t, kReceiveCount> fill_ring_;
  uint32_t unreleased_count_ = 0;
  /// Empty with the XDP program of release 0.4.0, which lasts until a restart.
  std::optional<ShareAccount> share_account_;
  InputWatch watch_;

  /// Guards the members below.
  mutable std::mutex mutex_;
  Ring<xdp_desc, kTransmitCount> transmit_ring_;
  Ring<uint64_t, kTransmitCount> completion_ring_;
  uint32_t reserved_index_ = 0;
  bool is_started_ = false;
  /// The transmit ring has only erased frames, and takes no others.
  bool is_device_down_ = false;
  /// The device was busy, and the kernel sends the rest only when asked again.
  std::atomic<bool> is_transmit_pending_ = false;
  std::vector<uint8_t> discarded_frame_ = std::vector<uint8_t>(kMaxLinkFrameSize);
  uint64_t oversize_count_ = 0;
  uint64_t device_drop_count_ = 0;
};

}  // namespace overlay::io::xdp
