// Checksum arithmetic, and the checksums that a packet leaves to an offload.
#pragma once

#include "bridge/fast_path/inner_frame.h"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// Folds a one's-complement sum to 16 bits.
inline uint16_t fold_sum(uint64_t sum) {
  sum = (sum & 0xffffffff) + (sum >> 32);
  sum = (sum & 0xffff) + (sum >> 16);
  sum = (sum & 0xffff) + (sum >> 16);
  return (sum & 0xffff) + (sum >> 16);
}

/// Returns the sum of `kSize` bytes in the byte order of a stored checksum.
template <size_t kSize>
uint64_t sum_words(const uint8_t* bytes) {
  uint64_t sum = 0;
#pragma unroll
  for (size_t offset = 0; offset < kSize; offset += 4) {
    uint32_t word;
    __builtin_memcpy(&word, __builtin_assume_aligned(bytes + offset, 4), sizeof word);
    sum += word;
  }
  return sum;
}

/// True if any checksum of `skb` is unfinished. No helper tells that, but Linux ignores an update
/// of a checksum in such a packet. `word` is the packet's two bytes at `offset`.
inline bool has_checksum_offload(__sk_buff* skb, uint32_t offset, uint16_t word) {
  uint16_t updated = 0;
  replace_l4_checksum(skb, offset, 0, 1, sizeof updated);
  load_bytes(skb, offset, &updated, sizeof updated);
  store_bytes(skb, offset, &word, sizeof word, 0);
  return updated == word;
}

/// True if the guest has left the checksum of a packet inside its own tunnel to an offload. A
/// record does not tell where that is, so overlayd could neither recognize the frame nor send it
/// again.
inline bool has_nested_checksum_offload(__sk_buff* skb, const InnerFrame& frame) {
  using namespace wire;
  constexpr uint32_t kMinNestedSize = kIpv4HeaderSize + kUdpHeaderSize;
  const uint32_t transport_size = skb->len - frame.header_size;
  if (frame.protocol == kProtocolTcp || skb->gso_size != 0 ||
      transport_size < kMinNestedSize + (frame.protocol == kProtocolUdp ? kUdpHeaderSize : 0)) {
    return false;
  }
  uint16_t word = 0;
  load_bytes(skb, frame.header_size + 6, &word, sizeof word);
  // An unfinished UDP checksum is the sum of the pseudo-header.
  uint64_t sum = swap_big_endian<uint32_t>(kProtocolUdp + transport_size);
  const uint32_t address_size = frame.ether_type == kEtherTypeIpv4 ? 8 : 32;
#pragma unroll
  for (uint32_t distance = 8; distance <= 32; distance += 8) {
    if (alignas(8) uint8_t bytes[8]; distance <= address_size) {
      load_bytes(skb, frame.header_size - distance, bytes, sizeof bytes);
      sum += sum_words<sizeof bytes>(bytes);
    }
  }
  return (frame.protocol != kProtocolUdp || word != fold_sum(sum)) &&
         has_checksum_offload(skb, frame.header_size + 6, word);
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
