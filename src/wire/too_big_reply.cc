// ICMP fragmentation-needed (RFC 1191, RFC 1812 section 4.3.2) and ICMPv6 packet-too-big (RFC
// 4443).
#include <algorithm>

#include "wire/inner_frame.h"

namespace overlay::wire {
namespace {

constexpr size_t kMinIpv4Mtu = 68;
constexpr size_t kMinIpv6Mtu = 1280;
constexpr size_t kMaxIcmpErrorSize = 576;
constexpr uint8_t kInternetworkControl = 0xC0;
/// A group cannot be a source, so the reply to IPv6 multicast comes from a locally administered MAC
/// address and the link-local address that is derived from it.
constexpr MacAddress kReplyMac = 0x024F00000000;
constexpr Ipv6Address kReplyAddress = {0xFE, 0x80, 0, 0, 0, 0, 0, 0, 0, 0x4F, 0, 0xFF, 0xFE};
constexpr uint8_t kIpv6MulticastPrefix = 0xFF;

/// Excludes 0.0.0.0, loopback, multicast and the limited broadcast address. Linux treats the rest
/// of 0.0.0.0/8 and 240.0.0.0/4 as unicast.
bool is_unicast_host(Ipv4Address address) {
  const uint32_t first_octet = address >> 24;
  return address != 0 && address != UINT32_MAX && first_octet != 127 && first_octet >> 4 != 0xE;
}

bool is_unicast_host(const Ipv6Address& address) {
  return address[0] != kIpv6MulticastPrefix && address != Ipv6Address{};
}

bool is_icmp_error(uint8_t type) {
  // Unreachable, source quench, redirect, time exceeded, parameter problem.
  return type == kIcmpUnreachable || type == 4 || type == 5 || type == 11 || type == 12;
}

/// Follows the extension headers as far as `payload` reaches.
bool is_icmpv6_error_or_redirect(uint8_t next_header, Bytes payload) {
  enum : uint8_t {
    kHopByHop = 0,
    kRouting = 43,
    kFragment = 44,
    kAuthentication = 51,
    kOptions = 60
  };
  constexpr uint8_t kFirstInformationalType = 128;
  constexpr uint8_t kRedirect = 137;
  while (next_header != kProtocolIcmpv6) {
    if (payload.size() < 8) {
      return false;
    }
    size_t header_size = 8;
    if (next_header == kHopByHop || next_header == kRouting || next_header == kOptions) {
      header_size += payload[1] * 8;
    } else if (next_header == kAuthentication) {
      header_size += payload[1] * 4;
    } else if (next_header != kFragment || load_big_endian<uint16_t>(&payload[2]) >> 3 != 0) {
      return false;
    }
    next_header = payload[0];
    payload = payload.subspan(std::min(header_size, payload.size()));
  }
  return !payload.empty() && (payload[0] < kFirstInformationalType || payload[0] == kRedirect);
}

/// Copies the start of `packet` to where a reply of at most `max_reply_size` bytes quotes it. Later
/// checks read this copy, which the guest cannot change.
Bytes copy_quote(Bytes packet, size_t ip_header_size, size_t max_reply_size, uint8_t* reply) {
  const size_t offset = ip_header_size + kIcmpHeaderSize;
  const size_t size = std::min(packet.size(), max_reply_size - offset);
  std::copy_n(packet.data(), size, reply + offset);
  return {reply + offset, size};
}

void write_icmp_header(MutableBytes message, uint8_t type, uint8_t code, uint32_t ip_mtu,
                       Checksum checksum) {
  store_big_endian<uint32_t>(message.data(), uint32_t{type} << 24 | uint32_t{code} << 16);
  store_big_endian<uint32_t>(&message[4], ip_mtu);
  store_big_endian<uint16_t>(&message[2], checksum.add_bytes(message).finish());
}

size_t build_ipv4_reply(Bytes packet, uint32_t ip_mtu, uint8_t* reply) {
  const Bytes quote = copy_quote(packet, kIpv4HeaderSize, kMaxIcmpErrorSize, reply);
  const std::optional<Ipv4Header> original = parse_ipv4_header(quote);
  if (!original || ip_mtu < kMinIpv4Mtu ||
      (original->fragment_field & (kDontFragment | kFragmentOffsetMask)) != kDontFragment ||
      !is_unicast_host(original->source) || !is_unicast_host(original->destination)) {
    return 0;
  }
  if (original->protocol == kProtocolIcmp &&
      (quote.size() == original->header_size || is_icmp_error(quote[original->header_size]))) {
    return 0;
  }
  const size_t message_size =
      kIcmpHeaderSize + std::min<size_t>(quote.size(), original->total_size);
  const auto total_size = static_cast<uint16_t>(kIpv4HeaderSize + message_size);
  uint8_t* message = write_ipv4_header(reply, {.source = original->destination,
                                               .destination = original->source,
                                               .protocol = kProtocolIcmp,
                                               .total_size = total_size,
                                               .traffic_class = kInternetworkControl});
  write_icmp_header({message, message_size}, kIcmpUnreachable, kIcmpCodeFragmentationNeeded,
                    std::min<uint32_t>(ip_mtu, 0xFFFF), Checksum());
  return total_size;
}

size_t build_ipv6_reply(Bytes packet, uint32_t ip_mtu, uint8_t* reply) {
  const Bytes quote = copy_quote(packet, kIpv6HeaderSize, kMinIpv6Mtu, reply);
  const std::optional<Ipv6Header> original = parse_ipv6_header(quote);
  if (!original || ip_mtu < kMinIpv6Mtu || !is_unicast_host(original->source) ||
      original->destination == Ipv6Address{} ||
      is_icmpv6_error_or_redirect(original->next_header, quote.subspan(kIpv6HeaderSize))) {
    return 0;
  }
  const auto message_size = static_cast<uint16_t>(kIcmpHeaderSize + quote.size());
  const bool is_to_group = original->destination[0] == kIpv6MulticastPrefix;
  uint8_t* message =
      write_ipv6_header(reply, {.source = is_to_group ? kReplyAddress : original->destination,
                                .destination = original->source,
                                .next_header = kProtocolIcmpv6,
                                .payload_size = message_size});
  write_icmp_header(
      {message, message_size}, kIcmpv6PacketTooBig, 0, ip_mtu,
      Checksum().add_ipv6_pseudo_header({reply + 8, 32}, kProtocolIcmpv6, message_size));
  return kIpv6HeaderSize + message_size;
}

}  // namespace

size_t build_too_big_reply(Bytes frame, uint32_t ip_mtu, MutableBytes output) {
  const MacAddress destination = load_mac(frame.data());
  const MacAddress source = load_mac(frame.data() + 6);
  if (is_multicast(source)) {
    return 0;
  }
  const LinkHeader link = parse_link_header(frame);
  const Bytes packet = frame.subspan(link.size);
  size_t packet_size = 0;
  // Only ICMPv6 packet-too-big may answer multicast, RFC 4443 section 2.4 (e.3) to (e.5).
  if (link.ether_type == kEtherTypeIpv4 && !is_multicast(destination)) {
    packet_size = build_ipv4_reply(packet, ip_mtu, &output[link.size]);
  } else if (link.ether_type == kEtherTypeIpv6) {
    packet_size = build_ipv6_reply(packet, ip_mtu, &output[link.size]);
  }
  if (packet_size == 0) {
    return 0;
  }
  std::copy_n(frame.data(), link.size, output.data());
  store_mac(output.data(), source);
  store_mac(output.data() + 6, is_multicast(destination) ? kReplyMac : destination);
  return link.size + packet_size;
}

bool is_too_big_reply(Bytes frame) {
  const LinkHeader link = parse_link_header(frame);
  const Bytes packet = frame.subspan(link.size);
  if (link.ether_type == kEtherTypeIpv4) {
    return packet.size() >= kIpv4HeaderSize + kIcmpHeaderSize && packet[9] == kProtocolIcmp &&
           packet[kIpv4HeaderSize] == kIcmpUnreachable &&
           packet[kIpv4HeaderSize + 1] == kIcmpCodeFragmentationNeeded;
  }
  return link.ether_type == kEtherTypeIpv6 && packet.size() >= kIpv6HeaderSize + kIcmpHeaderSize &&
         packet[6] == kProtocolIcmpv6 && packet[kIpv6HeaderSize] == kIcmpv6PacketTooBig;
}

}  // namespace overlay::wire
