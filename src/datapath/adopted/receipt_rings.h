// The receipts of the frames that the classifier admits. See protocol::ReceiptLog. A change of this
// layout needs a new name for its map.
#pragma once

#include <array>
#include <cstdint>

#include "wire/flow_hash.h"

namespace overlay::datapath {

struct alignas(64) KernelReceipt {
  /// No smaller packet can be too large for a path.
  static constexpr uint32_t kMinOuterSize = 577;

  /// 1 plus the entry's position in its ring. It is written last.
  uint32_t tag;
  wire::Ipv4Address peer;
  uint64_t time_ns;
  /// The frames that the classifier has admitted on the path, with this one.
  uint32_t count;
  /// 0 for an aggregate, whose frames have no receipts.
  uint16_t frame_size;
  uint8_t sender_worker;
  uint8_t path;
  /// They cover wire::get_frame_sample() behind two VLAN tags and the longest IPv4 header.
  std::array<uint8_t, 104> headers;
};

struct ReceiptRing {
  static constexpr uint32_t kSize = 1024;

  alignas(64) uint64_t end_position;
  std::array<KernelReceipt, kSize> receipts;
};

using ReceiptRings = std::array<ReceiptRing, 32>;

/// Returns an index into ReceiptRings, without the modulus.
constexpr uint64_t select_receipt_ring(wire::Ipv4Address peer, uint32_t sender_worker) {
  return (wire::mix_bits(peer) >> 32) + sender_worker;
}

}  // namespace overlay::datapath
