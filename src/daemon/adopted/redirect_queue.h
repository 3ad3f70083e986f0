#pragma once

#include <mutex>
#include <vector>

#include "datapath/uplink.h"

namespace overlay::daemon {

/// Copies of packets that one worker received for another, in order.
class RedirectQueue {
 public:
  /// Any thread. Returns true if the queue was empty, so that its consumer needs waking.
  bool push_packet(const datapath::InboundPacket& packet) {
    const std::lock_guard lock(mutex_);
    if (pending_.payloads.size() + packet.payload.size() > kMaxPayloadBytes ||
        pending_.packets.size() == kMaxPacketCount) {
      ++drop_count_;
      return false;
    }
    pending_.packets.push_back({packet, packet.payload.size()});
    pending_.payloads.insert(pending_.payloads.end(), packet.payload.begin(), packet.payload.end());
    return pending_.packets.size() == 1;
  }

  /// The consumer's thread only.
  template <typename Handler>
  void drain_packets(Handler handle_packet) {
    {
      const std::lock_guard lock(mutex_);
      std::swap(pending_, draining_);
    }
    wire::Bytes payloads = draining_.payloads;
    for (auto& [packet, payload_size] : draining_.packets) {
      packet.payload = payloads.first(payload_size);
      payloads = payloads.subspan(payload_size);
      handle_packet(packet);
    }
    draining_.packets.clear();
    draining_.payloads.clear();
  }

  uint64_t get_drop_count() const {
    const std::lock_guard lock(mutex_);
    return drop_count_;
  }

 private:
  static constexpr size_t kMaxPayloadBytes = size_t{8} << 20;
  static constexpr size_t kMaxPacketCount = 65536;

  struct Buffer {
    std::vector<std::pair<datapath::InboundPacket, size_t>> packets;
    std::vector<uint8_t> payloads;
  };

  mutable std::mutex mutex_;
  Buffer pending_;
  Buffer draining_;
  uint64_t drop_count_ = 0;
};

}  // namespace overlay::daemon
