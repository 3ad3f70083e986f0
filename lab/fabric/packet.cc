#include "lab/fabric/packet.h"

#include <net/ethernet.h>
#include <net/if_arp.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>

#include <algorithm>

#include "lab/fabric/config.h"
#include "wire/control_message.h"

namespace overlay::fabric {
namespace {

constexpr size_t kUnknownIndex = kMessageNames.size() - 1;

/// By the type on the wire. The fences of a path and an epoch share their names.
constexpr std::pair<size_t, std::string_view> kMessageTypes[] = {
    {0, "lease_request"},    {1, "lease_reply"},        {2, "marker"},
    {3, "marker_reply"},     {6, "move_flush_request"}, {7, "move_flush_reply"},
    {8, "stage_notice"},     {10, "receipt_request"},   {11, "receipt_reply"},
    {16, "witness_request"}, {17, "witness_reply"},     {18, "release_request"},
    {19, "release_reply"},   {20, "echo_request"},      {21, "echo_reply"},
    {32, "move_batch"},      {64, "fence_request"},     {65, "fence_reply"},
    {66, "fence_request"},   {67, "fence_reply"}};

constexpr std::array<uint8_t, 256> kMessageIndexes = [] {
  std::array<uint8_t, 256> indexes = {};
  indexes.fill(kUnknownIndex);
  for (const auto& [type, name] : kMessageTypes) {
    indexes[type] = std::ranges::find(kMessageNames, name) - kMessageNames.begin();
  }
  return indexes;
}();

using wire::kEthernetHeaderSize;
using wire::kIcmpHeaderSize;
using wire::kIpv4HeaderSize;
using wire::kUdpHeaderSize;
using wire::load_big_endian;
using wire::store_big_endian;

constexpr size_t kArpFrameSize = kEthernetHeaderSize + 28;
constexpr size_t kTunnelHeaderSize = 8;
/// RFC 1812 section 4.3.2.3.
constexpr size_t kMaxIcmpErrorSize = 576;
/// Every control message is at least this long, so a forgery never alters only the padding.
constexpr size_t kForgedRangeSize = 48;

std::optional<wire::Format> find_format(const uint8_t* udp_header) {
  for (const wire::Format format : wire::kFormats) {
    if (wire::kFormatInfo[format].udp_port == load_big_endian<uint16_t>(udp_header + 2)) {
      return format;
    }
  }
  return std::nullopt;
}

void parse_tunnel(wire::Bytes datagram, ParsedPacket& packet) {
  const auto format = find_format(datagram.data());
  if (!format) {
    return;
  }
  const wire::Bytes payload = datagram.subspan(kUdpHeaderSize);
  const size_t options_size = *format == wire::kGeneve ? (payload[0] & 0x3FU) * 4 : 0;
  if (payload.size() < kTunnelHeaderSize + options_size) {
    return;
  }
  packet.format = *format;
  packet.source_port = load_big_endian<uint16_t>(datagram.data());
  packet.inner_frame = payload.subspan(kTunnelHeaderSize + options_size);
  packet.packet_class = PacketClass::kTenant;
  if (load_big_endian<uint32_t>(&payload[4]) >> 8 == wire::kManagementVni) {
    packet.packet_class = PacketClass::kControl;
    const auto type = wire::peek_message_type(packet.inner_frame);
    packet.message_index = type ? kMessageIndexes[static_cast<uint8_t>(*type)] : kUnknownIndex;
  }
}

bool quotes_tunnel_packet(wire::Bytes message) {
  if (message.size() < kIcmpHeaderSize + kIpv4HeaderSize + kUdpHeaderSize ||
      message[0] != ICMP_DEST_UNREACH) {
    return false;
  }
  const uint8_t* quote = &message[kIcmpHeaderSize];
  return quote[0] == 0x45 && quote[9] == IPPROTO_UDP && find_format(quote + kIpv4HeaderSize);
}

void store_icmp_checksum(wire::MutableBytes message) {
  store_big_endian<uint16_t>(&message[2], 0);
  store_big_endian(&message[2], wire::compute_checksum(message));
}

Frame allocate_frame(size_t size, wire::Ipv4Address source, wire::Ipv4Address destination,
                     uint16_t ether_type) {
  Frame frame(size);
  wire::write_ethernet_header(frame.data(), derive_mac(destination), derive_mac(source),
                              ether_type);
  return frame;
}

}  // namespace

std::optional<ParsedPacket> parse_packet(wire::Bytes frame) {
  if (frame.size() < kEthernetHeaderSize + kIpv4HeaderSize) {
    return std::nullopt;
  }
  const auto ether_type = load_big_endian<uint16_t>(&frame[12]);
  const uint8_t* header = &frame[kEthernetHeaderSize];
  if (ether_type == ETHERTYPE_ARP && frame.size() >= kArpFrameSize &&
      load_big_endian<uint16_t>(header + 6) == ARPOP_REQUEST) {
    return ParsedPacket{.frame = frame.first(kArpFrameSize),
                        .packet_class = PacketClass::kArp,
                        .source = load_big_endian<uint32_t>(header + 14),
                        .destination = load_big_endian<uint32_t>(header + 24)};
  }
  const size_t header_size = (header[0] & 0x0FU) * 4;
  const size_t ip_size = load_big_endian<uint16_t>(header + 2);
  if (ether_type != ETHERTYPE_IP || header_size < kIpv4HeaderSize || ip_size < header_size ||
      kEthernetHeaderSize + ip_size > frame.size()) {
    return std::nullopt;
  }
  const auto fragment_field = load_big_endian<uint16_t>(header + 6);
  ParsedPacket packet{.frame = frame.first(kEthernetHeaderSize + ip_size),
                      .source = load_big_endian<uint32_t>(header + 12),
                      .destination = load_big_endian<uint32_t>(header + 16),
                      .is_fragmentation_allowed = (fragment_field & IP_DF) == 0,
                      .transport_offset = kEthernetHeaderSize + header_size};
  const wire::Bytes transport = packet.frame.subspan(packet.transport_offset);
  if ((fragment_field & IP_OFFMASK) != 0) {
    return packet;
  }
  if (header[9] == IPPROTO_UDP && transport.size() >= kUdpHeaderSize + kTunnelHeaderSize) {
    parse_tunnel(transport, packet);
  } else if (header[9] == IPPROTO_ICMP && transport.size() >= kIcmpHeaderSize) {
    packet.packet_class = PacketClass::kIcmp;
    packet.is_tunnel_error = quotes_tunnel_packet(transport);
  } else if (header[9] == IPPROTO_TCP && transport.size() >= 2 * sizeof(uint16_t)) {
    const auto source_port = load_big_endian<uint16_t>(transport.data());
    const auto destination_port = load_big_endian<uint16_t>(transport.data() + 2);
    const uint16_t probed_port = wire::kKernelFormatInfo.udp_port;
    if (source_port == probed_port || destination_port == probed_port) {
      packet.is_path_probe = true;
      packet.source_port = source_port == probed_port ? destination_port : source_port;
    }
  }
  return packet;
}

Frame build_arp_reply(const ParsedPacket& request) {
  Frame frame = allocate_frame(kArpFrameSize, request.destination, request.source, ETHERTYPE_ARP);
  const uint8_t* question = &request.frame[kEthernetHeaderSize];
  uint8_t* answer = &frame[kEthernetHeaderSize];
  std::copy_n(question, 6, answer);
  store_big_endian<uint16_t>(answer + 6, ARPOP_REPLY);
  wire::store_mac(answer + 8, derive_mac(request.destination));
  store_big_endian(answer + 14, request.destination);
  std::copy_n(question + 8, 10, answer + 18);
  return frame;
}

void set_ecn(wire::MutableBytes frame, wire::Ecn ecn) {
  uint8_t* ip = &frame[wire::kEthernetHeaderSize];
  const auto old_word = wire::load_big_endian<uint16_t>(ip);
  const uint16_t new_word = (old_word & ~wire::kEcnMask) | ecn;
  wire::store_big_endian(ip, new_word);
  wire::store_big_endian(
      ip + 10, wire::update_checksum(wire::load_big_endian<uint16_t>(ip + 10), old_word, new_word));
}

Frame build_icmp_error(const ParsedPacket& packet, IcmpError error, uint16_t mtu) {
  const bool is_too_big = error == IcmpError::kTooBig;
  const wire::Ipv4Address source = is_too_big ? kGatewayAddress : packet.destination;
  const size_t ip_size =
      std::min(kIpv4HeaderSize + kIcmpHeaderSize + packet.get_ip_size(), kMaxIcmpErrorSize);
  Frame frame = allocate_frame(kEthernetHeaderSize + ip_size, source, packet.source, ETHERTYPE_IP);

  wire::write_ipv4_header(&frame[kEthernetHeaderSize],
                          {.source = source,
                           .destination = packet.source,
                           .protocol = IPPROTO_ICMP,
                           .total_size = static_cast<uint16_t>(ip_size)});

  const auto message = std::span(frame).subspan(kEthernetHeaderSize + kIpv4HeaderSize);
  message[0] = ICMP_DEST_UNREACH;
  message[1] = is_too_big ? ICMP_FRAG_NEEDED : ICMP_PORT_UNREACH;
  store_big_endian<uint16_t>(&message[6], is_too_big ? mtu : 0);
  std::copy_n(&packet.frame[kEthernetHeaderSize], message.size() - kIcmpHeaderSize,
              &message[kIcmpHeaderSize]);
  store_icmp_checksum(message);
  return frame;
}

Frame forge_packet(const ParsedPacket& packet, uint64_t random) {
  Frame frame(packet.frame.begin(), packet.frame.end());
  const auto transport = std::span(frame).subspan(packet.transport_offset);
  if (packet.is_tunnel_error) {
    // The quoted addresses, ports and tunnel header are guessable, so they stay.
    const size_t kept_size = kIcmpHeaderSize + kIpv4HeaderSize + kUdpHeaderSize +
                             kTunnelHeaderSize + kEthernetHeaderSize;
    for (size_t index = kept_size; index < transport.size(); ++index) {
      transport[index] ^= (random >> (index % 57)) | 1U;
    }
    store_icmp_checksum(transport);
  } else if (packet.inner_frame.size() > kEthernetHeaderSize) {
    const size_t message_size = packet.inner_frame.size() - kEthernetHeaderSize;
    const size_t offset = random % std::min(message_size, kForgedRangeSize);
    frame[frame.size() - message_size + offset] ^= 1U << ((random >> 32) % 8);
    store_big_endian<uint16_t>(&transport[6], 0);
  }
  return frame;
}

}  // namespace overlay::fabric
