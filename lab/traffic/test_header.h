// The header that identifies a test frame. It follows the UDP header, or the Ethernet header of a
// frame that is not IP. In a tenant's own tunnel packet it follows the inner Ethernet header.
#pragma once

#include <array>
#include <cstring>
#include <optional>
#include <string_view>

#include "lab/traffic/reference_time.h"
#include "wire/headers.h"

namespace overlay::traffic {

inline constexpr size_t kTestHeaderSize = 20;
/// IEEE local experimental EtherType 2.
inline constexpr uint16_t kTestEtherType = 0x88B6;
inline constexpr uint16_t kFirstTestPort = 20000;
inline constexpr uint16_t kTestPortCount = 10000;
inline constexpr uint16_t kVxlanPort = 4789;
inline constexpr uint16_t kGenevePort = 6081;
inline constexpr size_t kBaseTunnelHeaderSize = 8;

/// The SplitMix64 finalizer. Every random choice of a plan derives from it.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9;
  value = (value ^ value >> 27) * 0x94D049BB133111EB;
  return value ^ value >> 31;
}

struct TestHeader {
  uint32_t channel;
  uint32_t sequence;
  Nanoseconds send_time;

  uint32_t compute_check() const {
    return mix_bits((uint64_t{channel} << 32 | sequence) * 0x9E3779B97F4A7C15 + send_time + 1);
  }
};

/// The header is little-endian, as all lab machines are.
inline uint8_t* write_test_header(uint8_t* output, const TestHeader& header) {
  const uint32_t check = header.compute_check();
  std::memcpy(output, &header, sizeof(header));
  std::memcpy(output + sizeof(header), &check, sizeof(check));
  return output + kTestHeaderSize;
}

/// Empty unless `bytes` starts with a header whose check value is right.
inline std::optional<TestHeader> read_test_header(wire::Bytes bytes) {
  if (bytes.size() < kTestHeaderSize) {
    return std::nullopt;
  }
  TestHeader header;
  uint32_t check = 0;
  std::memcpy(&header, bytes.data(), sizeof(header));
  std::memcpy(&check, bytes.data() + sizeof(header), sizeof(check));
  return check == header.compute_check() ? std::optional(header) : std::nullopt;
}

/// Returns the bytes from the test header on, or nothing if `packet` is no test packet. `packet`
/// follows an Ethernet header with `ether_type`, and may be truncated.
inline wire::Bytes find_test_payload(uint16_t ether_type, wire::Bytes packet) {
  if (ether_type == kTestEtherType) {
    return packet;
  }
  const bool is_ipv4 = ether_type == wire::kEtherTypeIpv4;
  const size_t udp_offset = is_ipv4 ? wire::kIpv4HeaderSize : wire::kIpv6HeaderSize;
  size_t offset = udp_offset + wire::kUdpHeaderSize;
  if ((!is_ipv4 && ether_type != wire::kEtherTypeIpv6) || packet.size() < offset ||
      packet[is_ipv4 ? 9 : 6] != wire::kProtocolUdp ||
      (is_ipv4 && (wire::load_big_endian<uint16_t>(&packet[6]) & wire::kFragmentOffsetMask) != 0)) {
    return {};
  }
  const auto port = wire::load_big_endian<uint16_t>(&packet[udp_offset + 2]);
  if (port == kVxlanPort || port == kGenevePort) {
    offset += kBaseTunnelHeaderSize + wire::kEthernetHeaderSize;
  } else if (port < kFirstTestPort || port >= kFirstTestPort + kTestPortCount) {
    return {};
  }
  return offset < packet.size() ? packet.subspan(offset) : wire::Bytes();
}

/// What follows the Ethernet header and its VLAN tags.
struct LinkPayload {
  uint16_t ether_type = 0;
  wire::Bytes packet;
};

inline LinkPayload get_link_payload(wire::Bytes frame) {
  if (frame.size() < wire::kEthernetHeaderSize) {
    return {};
  }
  const wire::LinkHeader link = wire::parse_link_header(frame);
  return {link.ether_type, frame.subspan(link.size)};
}

inline wire::Bytes find_test_payload(wire::Bytes frame) {
  const auto [ether_type, packet] = get_link_payload(frame);
  return find_test_payload(ether_type, packet);
}

/// The MF flag and the offset of an IPv4 frame. 0 for a frame that is no fragment.
inline uint16_t get_fragment_field(wire::Bytes frame) {
  const auto [ether_type, packet] = get_link_payload(frame);
  if (ether_type != wire::kEtherTypeIpv4 || packet.size() < wire::kIpv4HeaderSize) {
    return 0;
  }
  return wire::load_big_endian<uint16_t>(&packet[6]) &
         (wire::kMoreFragments | wire::kFragmentOffsetMask);
}

/// By wire::Ecn.
inline constexpr std::array<std::string_view, 4> kEcnNames = {"not_ect", "ect1", "ect0", "ce"};

/// Of two codepoints of ECN-capable packets: CE, then ECT(1), then `first`.
constexpr wire::Ecn select_more_severe(wire::Ecn first, wire::Ecn second) {
  return first != wire::kCongestionExperienced &&
                 (second == wire::kEct1 || second == wire::kCongestionExperienced)
             ? second
             : first;
}

/// kNotEct for a frame that is not IP.
inline wire::Ecn get_ecn(wire::Bytes frame) {
  const auto [ether_type, packet] = get_link_payload(frame);
  const bool is_ipv6 = ether_type == wire::kEtherTypeIpv6;
  if ((ether_type != wire::kEtherTypeIpv4 && !is_ipv6) || packet.size() < wire::kIpv4HeaderSize) {
    return wire::kNotEct;
  }
  return static_cast<wire::Ecn>(packet[1] >> (is_ipv6 ? 4 : 0) & wire::kEcnMask);
}

}  // namespace overlay::traffic
