#pragma once

#include <array>
#include <bit>

#include "datapath/port.h"
#include "datapath/uplink.h"
#include "io/copy.h"
#include "wire/headers.h"
#include "wire/udp_port.h"
#include "wire/wide_checksum.h"

namespace overlay::io::ethernet {

/// Parses the ordinary tunnel packets of one batch. Formats alternate at random in a mixed fleet,
/// so nothing here branches on a packet's format, or on whether it has a checksum.
class TunnelParser {
 public:
  TunnelParser(wire::Ipv4Address address, wire::FormatSet formats, uint32_t worker_index,
               uint32_t worker_count)
      : address_(address), worker_index_(worker_index), worker_count_(worker_count) {
    for (const wire::Format format : wire::kFormats) {
      ports_[format] = wire::has_format(formats, format) ? wire::get_udp_port(format) : kNoPort;
    }
  }

  /// Fills `packet`, the batch's packet at `index`, but does not verify its UDP checksum yet.
  /// Returns false unless `frame` is an unfragmented tunnel packet for this worker, without IP
  /// options. wire::parse_ipv4_udp() accepts all that this does.
  [[gnu::always_inline]] bool parse_plain_frame(wire::Bytes frame, size_t index,
                                                datapath::InboundPacket& packet) {
    constexpr size_t kOuterSize = wire::kEthernetHeaderSize + wire::kOuterHeaderSize;
    constexpr uint32_t kFragmentBits = wire::kMoreFragments | wire::kFragmentOffsetMask;
    if (frame.size() < kOuterSize) [[unlikely]] {
      return false;
    }
    const uint8_t* ip = frame.data() + wire::kEthernetHeaderSize;
    const auto load_word = [&](int offset) -> uint64_t {
      return wire::load_big_endian_once<uint32_t>(ip + offset);
    };
    const uint64_t size_word = load_word(0);
    const uint64_t fragment_word = load_word(4);
    const uint64_t protocol_word = load_word(8);
    const uint64_t source = load_word(12);
    const uint64_t destination = load_word(16);
    const uint64_t ports = load_word(20);
    const uint64_t udp_word = load_word(24);
    const size_t ip_size = size_word & 0xFFFF;
    const size_t udp_size = udp_word >> 16;
    const uint32_t destination_port = ports & 0xFFFF;
    const auto format = static_cast<wire::Format>(destination_port == ports_[1]);
    if (wire::load_big_endian<uint16_t>(ip - 2) != wire::kEtherTypeIpv4 ||
        size_word >> 24 != 0x45 || (fragment_word & kFragmentBits) != 0 ||
        (protocol_word >> 16 & 0xFF) != wire::kProtocolUdp || destination != address_ ||
        wire::fold_checksum(size_word + fragment_word + protocol_word + source + destination) !=
            0 ||
        ip_size > frame.size() - wire::kEthernetHeaderSize ||
        ip_size != wire::kIpv4HeaderSize + udp_size || udp_size < wire::kUdpHeaderSize ||
        destination_port != ports_[format] ||
        (worker_count_ > 1 && wire::select_receive_worker(source, ports >> 16, worker_count_) !=
                                  worker_index_)) [[unlikely]] {
      return false;
    }
    packet.payload = {frame.data() + kOuterSize, udp_size - wire::kUdpHeaderSize};
    packet.source = source;
    packet.source_port = ports >> 16;
    packet.format = format;
    packet.ecn = size_word >> 16 & wire::kEcnMask;
    packet.ttl = 0;
    checksum_mask_ |= uint64_t{(udp_word & 0xFFFF) != 0} << index;
    header_sums_[index] = source + destination + wire::kProtocolUdp + udp_size + ports + udp_word;
    return true;
  }

  /// Verifies the checksums, and moves the other packets to the front. Returns how many are wrong.
  size_t remove_corrupt_packets(std::span<datapath::InboundPacket> packets) const {
    uint64_t corrupt_mask = 0;
    for (uint64_t mask = checksum_mask_; mask != 0;) {
      const size_t index = std::countr_zero(mask);
      mask &= mask - 1;
      if (const uint64_t later_mask = mask & (mask - 1); later_mask != 0) {
        prefetch_payload(packets[std::countr_zero(later_mask)].payload);
      }
      const uint64_t sum = header_sums_[index] + wire::sum_bytes(packets[index].payload);
      corrupt_mask |= uint64_t{wire::fold_checksum(sum) != 0} << index;
    }
    size_t count = 0;
    for (size_t index = 0; corrupt_mask != 0 && index < packets.size(); ++index) {
      packets[count] = packets[index];
      count += ~corrupt_mask >> index & 1;
    }
    return std::popcount(corrupt_mask);
  }

 private:
  static_assert(datapath::kBatchSize <= 64 && wire::kFormatCount == 2);
  static constexpr uint32_t kNoPort = UINT32_MAX;

  static void prefetch_payload(wire::Bytes payload) {
    if (payload.size() > kFrameHeadSize) {
      prefetch_frame_tail<Access::kRead>(payload.data() - kCacheLineSize / 2,
                                         payload.size() + kCacheLineSize / 2);
    }
  }

  wire::Ipv4Address address_;
  uint32_t worker_index_;
  uint32_t worker_count_;
  /// By format.
  std::array<uint32_t, wire::kFormatCount> ports_;
  /// By index: the packets that have a UDP checksum, and the sums of their headers.
  uint64_t checksum_mask_ = 0;
  std::array<uint64_t, datapath::kBatchSize> header_sums_;
};

}  // namespace overlay::io::ethernet
