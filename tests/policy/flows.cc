#include "tests/policy/flows.h"

#include <utility>

namespace overlay::testing {
namespace {

struct FragmentFields {
  size_t offset;
  bool has_more;
  uint16_t id;
};

wire::Ipv6Address get_ipv6_address(int vm) {
  wire::Ipv6Address address = kSourceIpv6;
  address.back() += vm;
  return address;
}

Buffer wrap_payload(const Flow& flow, const Shape& shape, const Buffer& payload,
                    std::optional<FragmentFields> fragment = std::nullopt) {
  PacketBuilder builder(0);
  builder.add_bytes(payload);
  if (flow.is_ipv6) {
    uint8_t next_header = flow.protocol;
    if (fragment) {
      Buffer header = {
          std::exchange(next_header, policy::kIpv6FragmentHeader), 0, 0, 0, 0, 0, 0, 0};
      wire::store_big_endian<uint16_t>(&header[2], fragment->offset | (fragment->has_more ? 1 : 0));
      wire::store_big_endian<uint32_t>(&header[4], fragment->id);
      builder.add_bytes(header);
    }
    for (const uint8_t type : shape.extension_headers) {
      Buffer header(type == policy::kIpv6FragmentHeader ? 8 : 24);
      header[0] = std::exchange(next_header, type);
      header[1] = type == policy::kIpv6AuthenticationHeader ? 4 : header.size() / 8 - 1;
      builder.add_bytes(header);
    }
    builder.add_ipv6(
        {get_ipv6_address(flow.source), get_ipv6_address(flow.destination), next_header});
  } else {
    builder.add_ipv4(
        {.source = kSourceIpv4 + flow.source,
         .destination = kSourceIpv4 + flow.destination,
         .protocol = flow.protocol,
         .fragment_field = static_cast<uint16_t>(
             fragment ? fragment->offset / 8 | (fragment->has_more ? wire::kMoreFragments : 0) : 0),
         .options = Buffer(4 * shape.extension_headers.size(), 1)});
    if (fragment) {
      builder.set_byte(4, fragment->id >> 8).set_byte(5, fragment->id);
    }
  }
  for (const uint16_t id : shape.vlan_ids) {
    builder.add_vlan(id);
  }
  return builder.add_ethernet().build();
}

}  // namespace

Flow Flow::reverse() const {
  Flow reply = with_flags(policy::kTcpAck);
  std::swap(reply.source, reply.destination);
  if (policy::is_icmp(protocol)) {
    reply.destination_port = is_ipv6 ? 129 : 0;
  } else {
    std::swap(reply.source_port, reply.destination_port);
  }
  return reply;
}

Buffer build_datagram(const Flow& flow) {
  Buffer datagram(kDatagramSize);
  if (policy::is_icmp(flow.protocol)) {
    datagram[0] = flow.destination_port;
    wire::store_big_endian(&datagram[4], flow.source_port);
    return datagram;
  }
  wire::store_big_endian(datagram.data(), flow.source_port);
  wire::store_big_endian(&datagram[2], flow.destination_port);
  datagram[12] = 5 << 4;
  datagram[13] = flow.tcp_flags;
  return datagram;
}

Buffer build_frame(const Flow& flow, const Shape& shape) {
  return wrap_payload(flow, shape, build_datagram(flow));
}

Buffer build_fragment(const Flow& flow, const Buffer& datagram, size_t offset, size_t end_offset,
                      uint16_t id, const Shape& shape) {
  Buffer frame = wrap_payload(flow, shape, {&datagram[offset], datagram.data() + end_offset},
                              FragmentFields{offset, end_offset < datagram.size(), id});
  // Link-layer padding that looks like the rest of the header.
  frame.insert(frame.end(), datagram.data() + end_offset, datagram.data() + datagram.size());
  return frame;
}

Buffer build_icmp_error(int source, int destination, const Flow& quoted) {
  const Buffer frame = build_frame(quoted);
  Buffer message = {
      quoted.is_ipv6 ? wire::kIcmpv6PacketTooBig : wire::kIcmpUnreachable, 0, 0, 0, 0, 0, 0, 0};
  message.insert(message.end(), frame.begin() + wire::kEthernetHeaderSize,
                 frame.end() - (kDatagramSize - 8));
  return wrap_payload({.is_ipv6 = quoted.is_ipv6,
                       .protocol = quoted.is_ipv6 ? wire::kProtocolIcmpv6 : wire::kProtocolIcmp,
                       .source = source,
                       .destination = destination},
                      {}, message);
}

}  // namespace overlay::testing
