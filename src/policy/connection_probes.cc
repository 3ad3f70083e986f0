#include "policy/connection_probes.h"

#include <set>

#include "policy/frame_judge.h"

namespace overlay::policy {
namespace {

using wire::load_big_endian;
using wire::store_big_endian;

/// `frame` has the headers of `packet`.
std::vector<uint8_t> build_probe(wire::Bytes frame, const Packet& packet) {
  const bool is_ipv6 = packet.ether_type == wire::kEtherTypeIpv6;
  std::vector<uint8_t> probe(frame.begin(), frame.begin() + packet.ip_offset);
  wire::store_mac(&probe[6], kProbeSourceMac);
  probe.resize(packet.ip_offset + (is_ipv6 ? wire::kIpv6HeaderSize : wire::kIpv4HeaderSize) +
               kTcpHeaderSize);
  const wire::Bytes ip = frame.subspan(packet.ip_offset);
  uint8_t* tcp = nullptr;
  if (is_ipv6) {
    const wire::Ipv6Header header = *wire::parse_ipv6_header(ip);
    tcp = wire::write_ipv6_header(&probe[packet.ip_offset], {header.source, header.destination,
                                                             wire::kProtocolTcp, kTcpHeaderSize});
  } else {
    tcp = wire::write_ipv4_header(&probe[packet.ip_offset],
                                  {.source = load_big_endian<uint32_t>(&ip[12]),
                                   .destination = load_big_endian<uint32_t>(&ip[16]),
                                   .protocol = wire::kProtocolTcp,
                                   .total_size = wire::kIpv4HeaderSize + kTcpHeaderSize});
  }
  // The ports, both sequence numbers and the window.
  std::copy_n(&frame[packet.transport_offset], 16, tcp);
  // RFC 9293 section 3.8.4: an old sequence number makes the receiver repeat its acknowledgment.
  store_big_endian<uint32_t>(tcp + 4, load_big_endian<uint32_t>(tcp + 4) - 1);
  tcp[12] = kTcpHeaderSize / 4 << 4;
  tcp[13] = kTcpAck;
  // Both IP headers end with the two addresses.
  const size_t addresses_size = is_ipv6 ? 32 : 8;
  wire::Checksum checksum;
  checksum.add_bytes({tcp - addresses_size, addresses_size + kTcpHeaderSize});
  checksum.add_word(wire::kProtocolTcp + kTcpHeaderSize);
  store_big_endian<uint16_t>(tcp + 16, checksum.finish());
  return probe;
}

/// `request` is ready.
std::vector<uint8_t> take_segment(ProbeRequest& request) {
  std::vector<uint8_t> frame(std::begin(request.headers), std::end(request.headers));
  if (request.outer_tag >= 0) {
    const auto tag = frame.insert(frame.begin() + 12, wire::kVlanTagSize, 0);
    const auto outer_tag = static_cast<uint32_t>(request.outer_tag);
    const uint32_t type =
        (outer_tag & kServiceTagFlag) != 0 ? wire::kEtherTypeServiceVlan : wire::kEtherTypeVlan;
    store_big_endian<uint32_t>(&*tag, type << 16 | (outer_tag & UINT16_MAX));
  }
  store_word(request.state, kSlotEmpty);
  return frame;
}

}  // namespace

void take_overflow_segments(ProbeOverflow& overflow, SegmentsByVm& segments) {
  if (!replace_word(overflow.has_requests, 1, 0)) {
    return;
  }
  for (ProbeOverflow::Slot& slot : overflow.slots) {
    if (load_word(slot.request.state) == kSlotReady) {
      Frames& frames = segments[{slot.owner_vni, slot.owner_mac}];
      frames.push_back(take_segment(slot.request));
    }
  }
}

Frames take_connection_probes(ConnectionTable& table, uint64_t now_ns, Frames segments) {
  if (replace_word(table.has_probe_requests, 1, 0)) {
    for (ProbeRequest& request : table.probe_requests) {
      if (load_word(request.state) == kSlotReady) {
        segments.push_back(take_segment(request));
      }
    }
  }
  Frames probes;
  std::set<std::pair<uint64_t, uint64_t>> keys;
  for (const std::vector<uint8_t>& frame : segments) {
    const Packet packet = parse_frame(frame);
    if (packet.kind != PacketKind::kTcpSegment) {
      continue;
    }
    const ConnectionKey key = make_connection_key(packet, /*is_sent=*/false);
    const Phase phase =
        update_entry(table, key, tabulate_transitions(Event::kQuery), to_ticks(now_ns));
    if ((phase == Phase::kAbsent || phase == Phase::kUnchanged) &&
        keys.emplace(key.fields, key.addresses).second) {
      probes.push_back(build_probe(frame, packet));
    }
  }
  return probes;
}

}  // namespace overlay::policy
