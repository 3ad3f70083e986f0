// Divides a receive queue among networks before packets enter it, so that a flood cannot fill it.
//
// A BPF program charges each packet to its network, and the reader credits it. A network may add to
// the queue only while it occupies less than `weight` times the free space (the dynamic threshold
// of Choudhury and Hahne). So n floods take n * weight / (n * weight + 1) of the queue, and a
// network with less than any of them loses nothing, even while the reader does not run. The queue
// stays a single FIFO, so no packet overtakes another.
//
// BPF programs include this file.
#pragma once

#include <cstddef>
#include <cstdint>

#include "wire/format.h"

namespace overlay::io {

/// In a BPF map, which the reader maps into its memory. Both sides add to the costs atomically.
struct QueueShares {
  /// Networks whose VNIs differ by a multiple of this prime have one share.
  static constexpr uint32_t kNetworkCount = 16381;
  static constexpr uint32_t kShareCount = 16384;

  /// kNetworkCount for control messages. It has no branch: without CAP_PERFMON, Linux 6.1 refuses
  /// an index whose range depends on the path to its use.
  static constexpr uint32_t get_share_index(uint32_t vni) {
    static_assert(wire::kManagementVni == (1 << 24) - 1);
    const uint32_t is_control = (vni + 1) >> 24;
    return vni % kNetworkCount +
           is_control * (kNetworkCount - wire::kManagementVni % kNetworkCount);
  }

  /// In the unit of the costs. While it is 0, every packet is admitted.
  int32_t capacity;
  int32_t weight;
  int32_t total_cost;
  uint32_t last_dropped_vni;
  uint64_t dropped_frame_count;
  /// See ShareAccount::begin_handover().
  uint32_t handover_number;
  uint32_t accepted_handover_number;
  /// Nonzero once a packet has come through NAPI. See get_datagram_cost().
  uint64_t has_napi_packets;
  /// By get_share_index().
  int32_t costs[kShareCount];  // NOLINT(modernize-avoid-c-arrays)
};

/// Every format has the VNI here in its header.
inline constexpr uint32_t kVniOffset = 4;
inline constexpr uint32_t kMinTunnelHeaderSize = 8;

/// An estimate of the socket memory of a datagram, or of a run of them. A run that GRO has
/// coalesced keeps a buffer for each segment. GRO needs NAPI, and without it a run is the one
/// buffer that its sender has given to a virtual device.
constexpr int32_t get_datagram_cost(uint32_t payload_size, uint32_t segment_count,
                                    bool has_napi_packets) {
  return static_cast<int32_t>(payload_size + 256 * (has_napi_packets ? segment_count : 1) + 512);
}

}  // namespace overlay::io
