// Plays every peer of the host under test by returning each tunnel packet with its outer addresses
// and inner MAC addresses swapped. The host therefore encapsulates and decapsulates every frame.
// Control messages are signed again and returned too, so overlayd runs its whole lease, drain and
// MTU protocol, in both roles, against its own reflection.
#pragma once

#include <mutex>
#include <vector>

#include "bench/generator/frame_device.h"
#include "wire/control_message.h"

namespace overlay::bench {

/// One queue of the host's uplink.
struct alignas(128) UplinkQueue {
  std::unique_ptr<FrameDevice> device;
  /// Every mirror sends to every queue.
  std::atomic_flag is_locked;

  void lock() {
    while (is_locked.test_and_set(std::memory_order_acquire)) {
      while (is_locked.test(std::memory_order_relaxed)) {
      }
    }
  }
  void unlock() { is_locked.clear(std::memory_order_release); }
};

/// Reflects the packets of one uplink queue.
class alignas(128) Mirror {
 public:
  Mirror(std::span<UplinkQueue> queues, size_t queue_index, const wire::ControlKey& key);

  void reflect_packets();

  /// Otherwise only those of is_geneve_peer() accept Geneve.
  bool has_only_geneve_peers = false;
  /// Geneve frames have a sequence option behind their tags.
  bool has_loss_repair = false;

  std::array<SharedCounter, wire::kFormatCount> frame_counts;
  SharedCounter control_count;
  /// Packets with a wrong outer header, VNI or tag option, and unauthentic control messages.
  SharedCounter invalid_count;

 private:
  struct TunnelPacket {
    wire::Bytes bytes;
    uint32_t peer_index;
    uint16_t inner_offset;
    uint8_t queue_index;
    bool is_control;
  };

  std::optional<TunnelPacket> check_packet(wire::Bytes bytes);
  void send_reflection(const TunnelPacket& packet, FrameDevice& device);
  void reflect_control_message(uint32_t peer_index, wire::MutableBytes frame);

  std::span<UplinkQueue> queues_;
  size_t queue_index_;
  wire::ControlKey key_;
  std::vector<TunnelPacket> packets_;
};

}  // namespace overlay::bench
