#include "tests/simulation/test_frame.h"

#include "wire/headers.h"

namespace overlay::simulation {
namespace {

using wire::kEthernetHeaderSize;
using wire::kIpv4HeaderSize;
using wire::load_big_endian;

constexpr uint8_t kExperimentalProtocol = 253;
constexpr uint16_t kFirstFlowPort = 20000;
constexpr uint16_t kExperimentalEtherType = 0x88B6;

wire::Bytes get_payload_pattern(FrameId id) {
  static const Buffer pattern = [] {
    Random random(0);
    Buffer bytes(8192);
    std::ranges::generate(bytes, [&] { return random.draw_bits(); });
    return bytes;
  }();
  return wire::Bytes(pattern).subspan(id % 4096);
}

FrameId read_packet_id(uint16_t ether_type, const uint8_t* packet) {
  const size_t offset = ether_type == wire::kEtherTypeIpv4   ? 4
                        : ether_type == wire::kEtherTypeIpv6 ? wire::kIpv6HeaderSize
                                                             : 0;
  return load_big_endian<FrameId>(packet + offset);
}

}  // namespace

Buffer build_test_frame(const Fleet& fleet, int flow, FrameId id, size_t packet_size) {
  const FlowSpec& spec = fleet.flows[flow];
  Buffer frame(kEthernetHeaderSize + packet_size);
  std::copy_n(get_payload_pattern(id).begin(), frame.size(), frame.begin());
  const uint16_t ether_type = spec.kind == FlowKind::kIpv6    ? wire::kEtherTypeIpv6
                              : spec.kind == FlowKind::kNotIp ? kExperimentalEtherType
                                                              : wire::kEtherTypeIpv4;
  uint8_t* packet = wire::write_ethernet_header(
      frame.data(),
      spec.destination_vm == kBroadcast ? wire::kBroadcastMac : fleet.vms[spec.destination_vm].mac,
      fleet.vms[spec.source_vm].mac, ether_type);
  if (ether_type == wire::kEtherTypeIpv4) {
    uint8_t* payload = wire::write_ipv4_header(
        packet,
        {.source = spec.has_ports ? 0x0A000201U + spec.source_vm : 0x0A000001U + flow,
         .destination = 0x0A000101,
         .protocol = spec.has_ports ? wire::kProtocolUdp : kExperimentalProtocol,
         .total_size = static_cast<uint16_t>(packet_size),
         .identification = id,
         .fragment_field = spec.kind == FlowKind::kIpv4 ? wire::kDontFragment : uint16_t{0}});
    if (spec.has_ports) {
      wire::write_udp_header(payload, kFirstFlowPort + flow, kFirstFlowPort,
                             packet_size - kIpv4HeaderSize - wire::kUdpHeaderSize);
    }
    return frame;
  }
  if (ether_type == wire::kEtherTypeIpv6) {
    packet = wire::write_ipv6_header(
        packet, {.source = {0xFD, 1, static_cast<uint8_t>(flow)},
                 .destination = {0xFD, 2},
                 .next_header = kExperimentalProtocol,
                 .payload_size = static_cast<uint16_t>(packet_size - wire::kIpv6HeaderSize)});
  }
  wire::store_big_endian(packet, id);
  return frame;
}

FrameId read_frame_id(wire::Bytes frame) {
  return read_packet_id(load_big_endian<uint16_t>(&frame[12]), &frame[kEthernetHeaderSize]);
}

std::optional<TooBigSignal> parse_too_big_signal(wire::Bytes frame) {
  const auto ether_type = load_big_endian<uint16_t>(&frame[12]);
  const uint8_t* packet = &frame[kEthernetHeaderSize];
  const uint8_t* message = nullptr;
  if (ether_type == wire::kEtherTypeIpv4 && packet[9] == wire::kProtocolIcmp) {
    message = packet + kIpv4HeaderSize;
  } else if (ether_type == wire::kEtherTypeIpv6 && packet[6] == wire::kProtocolIcmpv6) {
    message = packet + wire::kIpv6HeaderSize;
  } else {
    return std::nullopt;
  }
  return TooBigSignal{read_packet_id(ether_type, message + wire::kIcmpHeaderSize),
                      load_big_endian<uint32_t>(message + 4)};
}

std::optional<FramePart> match_frame_part(wire::Bytes original, wire::Bytes received) {
  constexpr size_t kHeadersSize = kEthernetHeaderSize + kIpv4HeaderSize;
  const wire::Bytes payload = original.subspan(kHeadersSize);
  if (std::ranges::equal(original, received)) {
    return FramePart{0, payload.size(), true};
  }
  const auto whole = wire::parse_ipv4_header(original.subspan(kEthernetHeaderSize));
  const auto fragment = wire::parse_ipv4_header(received.subspan(kEthernetHeaderSize));
  if (!whole || !fragment || whole->fragment_field != 0 || fragment->source != whole->source ||
      fragment->destination != whole->destination ||
      fragment->total_size + kEthernetHeaderSize != received.size() ||
      !std::ranges::equal(original.first(kEthernetHeaderSize),
                          received.first(kEthernetHeaderSize))) {
    return std::nullopt;
  }
  const FramePart part = {(fragment->fragment_field & wire::kFragmentOffsetMask) * size_t{8},
                          received.size() - kHeadersSize,
                          (fragment->fragment_field & wire::kMoreFragments) == 0};
  if (part.offset + part.size > payload.size() ||
      part.is_last != (part.offset + part.size == payload.size()) ||
      !std::ranges::equal(payload.subspan(part.offset, part.size),
                          received.subspan(kHeadersSize))) {
    return std::nullopt;
  }
  return part;
}

}  // namespace overlay::simulation
