#include "lab/traffic/frame_builder.h"

#include <cstring>

namespace overlay::traffic {
namespace {

constexpr size_t kMinEthernetFrameSize = 60;
constexpr size_t kIpv4PayloadOffset = wire::kEthernetHeaderSize + wire::kIpv4HeaderSize;
constexpr size_t kMaxHeadersSize = 128;
constexpr uint32_t kFirstSourcePort = 1024;
constexpr uint32_t kSourcePortCount = 32768;
constexpr uint32_t kPayloadOffsetCount = 4096;
/// The UDP and test headers, rounded up to the 8-byte unit of fragment offsets.
constexpr size_t kMinFirstFragmentPayloadSize = 32;

/// A payload is a slice of these bytes, so building and checking it cost one copy or comparison.
const auto kPayloadBytes = [] {
  std::array<uint8_t, kPayloadOffsetCount + kMaxFrameSize> bytes;
  for (size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] = mix_bits(index + 1);
  }
  return bytes;
}();

const uint8_t* get_payload(const FrameShape& shape) {
  return &kPayloadBytes[shape.payload_key % kPayloadOffsetCount];
}

/// memcmp() loads a whole vector even for a few bytes, which fetches the cache line after the
/// frame.
bool are_bytes_equal(const uint8_t* first, const uint8_t* second, size_t size) {
  constexpr size_t kVectorSize = 32;
  if (size >= kVectorSize) {
    return std::memcmp(first, second, size) == 0;
  }
  uint8_t difference = 0;
  for (size_t index = 0; index < size; ++index) {
    difference |= first[index] ^ second[index];
  }
  return difference == 0;
}

wire::Ipv6Address make_ipv6_address(uint32_t ipv4_address) {
  wire::Ipv6Address address = {0xFD};
  wire::store_big_endian(&address[12], ipv4_address);
  return address;
}

/// A VXLAN or Geneve header with the management VNI, and an inner Ethernet header.
uint8_t* write_tenant_tunnel_headers(uint8_t* output, const Channel& channel, bool is_geneve) {
  wire::store_big_endian<uint32_t>(output, is_geneve ? 0x00806558 : 0x08000000);
  wire::store_big_endian<uint32_t>(output + 4, 0xFFFFFF00);
  return wire::write_ethernet_header(output + kBaseTunnelHeaderSize, channel.destination_mac,
                                     channel.source_mac, kTestEtherType);
}

void store_ipv6_udp_checksum(const Channel& channel, uint8_t* frame, const FrameShape& shape) {
  uint8_t* udp = frame + channel.get_link_header_size() + wire::kIpv6HeaderSize;
  const size_t udp_size = shape.size - (udp - frame);
  constexpr size_t kHeadersSize = wire::kUdpHeaderSize + kTestHeaderSize;
  wire::Checksum checksum;
  checksum.add_ipv6_pseudo_header({udp - 32, 32}, wire::kProtocolUdp, udp_size)
      .add_bytes({udp, kHeadersSize})
      .add_bytes({get_payload(shape), udp_size - kHeadersSize});
  wire::store_big_endian(udp + 6, wire::finish_udp_checksum(checksum));
}

/// Of two VLAN tags, the outer one is an 802.1ad service tag.
uint8_t* write_link_header(const Channel& channel, uint16_t ether_type, uint8_t* frame) {
  uint8_t* output =
      wire::write_ethernet_header(frame, channel.destination_mac, channel.source_mac, ether_type);
  for (size_t index = 0; index < channel.vlan_count; ++index, output += wire::kVlanTagSize) {
    wire::store_big_endian(output - 2, index + 1 < channel.vlan_count ? wire::kEtherTypeServiceVlan
                                                                      : wire::kEtherTypeVlan);
    wire::store_big_endian(output, channel.vlan_ids[index]);
    wire::store_big_endian(output + 2, ether_type);
  }
  return output;
}

/// Writes everything before the payload and returns its size.
size_t write_headers(const Channel& channel, const TestHeader& header, const FrameShape& shape,
                     wire::Ecn ecn, uint8_t* frame) {
  const bool is_ipv6 = channel.kind == FrameKind::kIpv6;
  const bool is_ip = channel.kind != FrameKind::kNonIp;
  const uint16_t ip_ether_type = is_ipv6 ? wire::kEtherTypeIpv6 : wire::kEtherTypeIpv4;
  uint8_t* output = write_link_header(channel, is_ip ? ip_ether_type : kTestEtherType, frame);
  const uint16_t ip_size = shape.size - channel.get_link_header_size();
  if (is_ipv6) {
    output = wire::write_ipv6_header(
        output, {.source = make_ipv6_address(channel.source_ip),
                 .destination = make_ipv6_address(channel.destination_ip),
                 .payload_size = static_cast<uint16_t>(ip_size - wire::kIpv6HeaderSize),
                 .traffic_class = ecn});
  } else if (is_ip) {
    output = wire::write_ipv4_header(
        output,
        {.source = channel.source_ip,
         .destination = channel.destination_ip,
         .total_size = ip_size,
         .traffic_class = ecn,
         .identification = channel.get_ip_identification(header.sequence),
         .fragment_field = is_fragmentable_kind(channel.kind) ? uint16_t{0} : wire::kDontFragment});
  }
  if (is_ip) {
    const bool is_tunnel = channel.kind == FrameKind::kTunnel;
    const bool is_geneve = shape.flow % 2 == 1;
    const uint16_t tunnel_port = is_geneve ? kGenevePort : kVxlanPort;
    const uint16_t test_port =
        kFirstTestPort + (channel.index + shape.flow / kSourcePortCount) % kTestPortCount;
    output = wire::write_udp_header(output, kFirstSourcePort + shape.flow % kSourcePortCount,
                                    is_tunnel ? tunnel_port : test_port,
                                    shape.size - (output - frame) - wire::kUdpHeaderSize);
    if (is_tunnel) {
      output = write_tenant_tunnel_headers(output, channel, is_geneve);
    }
  }
  output = write_test_header(output, header);
  if (is_ipv6) {
    store_ipv6_udp_checksum(channel, frame, shape);
  }
  return output - frame;
}

std::vector<uint8_t> build_fragment(wire::Bytes frame, size_t offset, size_t size, bool is_last) {
  const wire::Bytes packet = get_link_payload(frame).packet;
  const size_t link_header_size = frame.size() - packet.size();
  wire::Ipv4Header ip = wire::parse_ipv4_header(packet).value();
  ip.total_size = wire::kIpv4HeaderSize + size;
  ip.fragment_field = offset / 8 | (is_last ? 0 : wire::kMoreFragments);
  std::vector<uint8_t> fragment(std::max(link_header_size + ip.total_size, kMinEthernetFrameSize));
  std::memcpy(fragment.data(), frame.data(), link_header_size);
  std::memcpy(wire::write_ipv4_header(&fragment[link_header_size], ip),
              &packet[wire::kIpv4HeaderSize + offset], size);
  return fragment;
}

}  // namespace

uint16_t get_min_frame_size(FrameKind kind) {
  constexpr size_t kIpv4Size = kIpv4PayloadOffset + wire::kUdpHeaderSize + kTestHeaderSize;
  switch (kind) {
    case FrameKind::kNonIp:
      return kMinEthernetFrameSize;
    case FrameKind::kIpv6:
      return kIpv4Size - wire::kIpv4HeaderSize + wire::kIpv6HeaderSize;
    case FrameKind::kTunnel:
      return kIpv4Size + kBaseTunnelHeaderSize + wire::kEthernetHeaderSize;
    case FrameKind::kFragments:
      return kIpv4PayloadOffset + 2 * kMinFirstFragmentPayloadSize;
    default:
      return kIpv4Size;
  }
}

size_t build_frame(const Channel& channel, uint32_t sequence, Nanoseconds send_time,
                   uint8_t* output) {
  const FrameShape shape = channel.get_shape(sequence);
  const size_t size =
      write_headers(channel, {channel.index, sequence, send_time}, shape, channel.ecn, output);
  std::memcpy(output + size, get_payload(shape), shape.size - size);
  return shape.size;
}

bool is_frame_intact(const Channel& channel, const TestHeader& header, wire::Ecn ecn,
                     wire::Bytes frame) {
  const FrameShape shape = channel.get_shape(header.sequence);
  if (frame.size() != shape.size) {
    return false;
  }
  std::array<uint8_t, kMaxHeadersSize> expected;
  const size_t size = write_headers(channel, header, shape, ecn, expected.data());
  return are_bytes_equal(frame.data(), expected.data(), size) &&
         are_bytes_equal(frame.data() + size, get_payload(shape), shape.size - size);
}

bool has_vlan_tags_of(const Channel& channel, wire::Bytes frame) {
  constexpr size_t kTagOffset = 12;
  const auto [ether_type, packet] = get_link_payload(frame);
  std::array<uint8_t, kMaxHeadersSize> expected;
  uint8_t* const end = write_link_header(channel, ether_type, expected.data());
  return std::equal(&expected[kTagOffset], end, &frame[kTagOffset], packet.data());
}

std::array<std::vector<uint8_t>, 2> split_frame(wire::Bytes frame) {
  const size_t payload_size = get_link_payload(frame).packet.size() - wire::kIpv4HeaderSize;
  // The first is the larger one, so a too-big signal for the packet quotes the test header.
  const size_t first_size = (payload_size + 15) / 16 * 8;
  return {build_fragment(frame, 0, first_size, false),
          build_fragment(frame, first_size, payload_size - first_size, true)};
}

std::vector<uint8_t> build_announcement(uint64_t mac) {
  constexpr uint16_t kEtherTypeRarp = 0x8035;
  // Ethernet and IPv4 address types, their sizes, and the operation "request reverse".
  constexpr uint64_t kRarpHeader = 0x0001'0800'06'04'0003;
  std::vector<uint8_t> frame(kMinEthernetFrameSize);
  uint8_t* rarp =
      wire::write_ethernet_header(frame.data(), wire::kBroadcastMac, mac, kEtherTypeRarp);
  wire::store_big_endian(rarp, kRarpHeader);
  wire::store_mac(rarp + 8, mac);
  wire::store_mac(rarp + 18, mac);
  return frame;
}

}  // namespace overlay::traffic
