#include "wire/frame_sample.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "wire/checksum.h"
#include "wire/flow_hash.h"
#include "wire/ip_size.h"

namespace overlay::wire {
namespace {

constexpr size_t kTcpHeaderSize = 20;

size_t get_checksum_offset(const TransportHeader& transport) {
  return transport.offset + (transport.protocol == kProtocolTcp ? 16 : 6);
}

/// Empty unless the first `size` bytes of the frame include a TCP or UDP checksum.
std::optional<size_t> find_checksum_offset(const TransportHeader& transport, size_t size) {
  const size_t offset = get_checksum_offset(transport);
  const bool has_checksum =
      transport.protocol == kProtocolTcp || transport.protocol == kProtocolUdp;
  return has_checksum && offset + 2 <= size ? std::optional(offset) : std::nullopt;
}

uint32_t hash_bytes(Bytes bytes, uint64_t seed) {
  return std::max(static_cast<uint32_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed)),
                  1U);
}

}  // namespace

uint32_t hash_sample(const FrameSample& sample, size_t frame_size) {
  return hash_bytes(sample, frame_size);
}

uint32_t hash_headers(Bytes headers, size_t frame_size) {
  std::array<uint8_t, kRecordedHeadersSize> masked = {};
  std::ranges::copy(headers, masked.begin());
  const TransportHeader transport = find_transport_header(headers);
  uint8_t* packet = &masked[transport.link.size];
  if (transport.link.ether_type == kEtherTypeIpv4) {
    packet[1] &= ~kEcnMask;
    packet[10] = packet[11] = 0;
  } else if (transport.link.ether_type == kEtherTypeIpv6) {
    packet[1] &= ~(kEcnMask << 4);
  }
  if (const std::optional<size_t> offset = find_checksum_offset(transport, headers.size())) {
    masked[*offset] = masked[*offset + 1] = 0;
  }
  // The order of the addresses does not count, so a benchmark's reflector acknowledges frames too.
  const uint64_t addresses = mix_bits(load_mac(masked.data())) + mix_bits(load_mac(&masked[6]));
  return hash_bytes(Bytes(masked).subspan(12), addresses + frame_size);
}

uint32_t hash_body(Bytes frame) {
  return hash_bytes(frame.subspan(get_recorded_headers(frame).size()), 0);
}

std::optional<TcpRange> find_tcp_range(Bytes headers, size_t frame_size) {
  const TransportHeader transport = find_transport_header(headers);
  if (transport.protocol != kProtocolTcp || transport.offset + kTcpHeaderSize > headers.size()) {
    return std::nullopt;
  }
  const Bytes tcp = headers.subspan(transport.offset);
  const size_t payload_offset = transport.offset + (tcp[12] >> 4) * size_t{4};
  if (frame_size <= payload_offset) {
    return std::nullopt;
  }
  const uint8_t* packet = &headers[transport.link.size];
  const Bytes addresses =
      transport.link.ether_type == kEtherTypeIpv4 ? Bytes(packet + 12, 8) : Bytes(packet + 8, 32);
  const auto payload_size = static_cast<uint32_t>(frame_size - payload_offset);
  return TcpRange{hash_bytes(addresses, load_big_endian<uint32_t>(tcp.data())) +
                      load_big_endian<uint32_t>(&tcp[4]) + payload_size,
                  payload_size};
}

bool select_last_datagram(MutableBytes headers, size_t frame_size, size_t datagram_count) {
  const TransportHeader transport = find_transport_header(headers);
  if (transport.protocol != kProtocolUdp ||
      transport.offset < transport.link.size + kIpv4HeaderSize ||
      transport.offset + kUdpHeaderSize > std::min(headers.size(), frame_size)) {
    return false;
  }
  const MutableBytes ip = headers.first(transport.offset).subspan(transport.link.size);
  const bool is_ipv4 = transport.link.ether_type == kEtherTypeIpv4;
  if (is_ipv4) {
    uint8_t* identification = &ip[offload::kIpv4IdentificationOffset];
    store_big_endian<uint16_t>(identification,
                               load_big_endian<uint16_t>(identification) + datagram_count - 1);
  }
  offload::store_ip_size(ip, is_ipv4, frame_size - transport.link.size);
  store_big_endian<uint16_t>(&headers[transport.offset + offload::kUdpSizeOffset],
                             frame_size - transport.offset);
  return true;
}

Bytes find_partial_checksum_range(Bytes frame) {
  const TransportHeader transport = find_transport_header(frame);
  if (transport.protocol == 0) {
    return {};
  }
  const uint8_t* packet = &frame[transport.link.size];
  const bool is_ipv4 = transport.link.ether_type == kEtherTypeIpv4;
  const size_t end = is_ipv4 ? transport.link.size + load_big_endian<uint16_t>(packet + 2)
                             : transport.offset + load_big_endian<uint16_t>(packet + 4);
  const std::optional<size_t> offset = find_checksum_offset(transport, end);
  if (!offset || end > frame.size()) {
    return {};
  }
  const Bytes segment = frame.subspan(transport.offset, end - transport.offset);
  Checksum pseudo_header;
  if (is_ipv4) {
    pseudo_header.add_ipv4_pseudo_header(load_big_endian<uint32_t>(packet + 12),
                                         load_big_endian<uint32_t>(packet + 16), transport.protocol,
                                         segment.size());
  } else {
    pseudo_header.add_ipv6_pseudo_header({packet + 8, 32}, transport.protocol, segment.size());
  }
  const auto partial_checksum = static_cast<uint16_t>(~pseudo_header.finish());
  return load_big_endian<uint16_t>(&frame[*offset]) == partial_checksum ? segment : Bytes();
}

void complete_partial_checksum(MutableBytes frame) {
  // A complete checksum that has the value of a partial one is computed again, with the same
  // result.
  if (const Bytes segment = find_partial_checksum_range(frame); !segment.empty()) {
    const TransportHeader transport = find_transport_header(frame);
    const uint16_t checksum = compute_checksum(segment);
    // RFC 768: in UDP, 0 stands for no checksum.
    store_big_endian<uint16_t>(
        &frame[get_checksum_offset(transport)],
        checksum == 0 && transport.protocol == kProtocolUdp ? 0xFFFF : checksum);
  }
}

}  // namespace overlay::wire
