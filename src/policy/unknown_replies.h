// A packet that would be a reply, but whose connection the table lacks. The VM may have opened that
// before it was tracked, and may only be waiting for its peer.
//
// The VM itself knows. overlayd sends it a TCP keep-alive probe in place of the denied segment. A
// VM that has the connection acknowledges that, which adds the entry, and any other sends a reset.
#pragma once

#include "policy/connection_table.h"

namespace overlay::policy {

OVERLAY_POLICY_STEP bool reserve_request(ProbeRequest& request) {
  return load_word(request.state) == kSlotEmpty &&
         replace_word(request.state, kSlotEmpty, kSlotBeingWritten);
}

/// `size` is from 1 to ProbeRequest::kMaxSize.
template <typename Reader>
OVERLAY_POLICY_STEP void write_request(ProbeRequest& request, const Reader& reader, uint32_t size,
                                       int32_t outer_tag) {
  request.outer_tag = outer_tag;
  reader.read_bytes(0, request.headers, mask_index(size - 1, ProbeRequest::kMaxSize - 1) + 1);
  replace_word(request.state, kSlotBeingWritten, kSlotReady);
}

/// Returns true if `packet` may pass. `outer_tag` is as for parse_link_headers(). `overflow` may be
/// null.
template <typename Reader>
OVERLAY_POLICY_STEP bool handle_unknown_reply(ConnectionTable& table, ProbeOverflow* overflow,
                                              const Reader& reader, const Packet& packet,
                                              int32_t outer_tag) {
  if (packet.kind == PacketKind::kTcpSegment && is_server_port(table, packet.destination_port)) {
    return false;
  }
  // A guest without the connection ignores these, but not a datagram.
  if (load_word(table.tracking_state) == kLearning) {
    return packet.kind != PacketKind::kDatagram;
  }
  const uint32_t size = packet.transport_offset + kTcpHeaderSize;
  if ((packet.tcp_flags & (kTcpSyn | kTcpReset | kTcpAck)) != kTcpAck ||
      size > ProbeRequest::kMaxSize) {
    return false;
  }
  const uint64_t hash = hash_key(make_connection_key(packet, /*is_sent=*/false));
  if (ProbeRequest& request =
          table.probe_requests[mask_index(hash >> 32, ConnectionTable::kProbeRequestCount - 1)];
      reserve_request(request)) {
    write_request(request, reader, size, outer_tag);
    store_word(table.has_probe_requests, 1);
    return false;
  }
  const uint64_t index = mask_index((hash >> 48) * ProbeOverflow::kSlotCount >> 16, UINT16_MAX);
  if (overflow != nullptr && index < ProbeOverflow::kSlotCount &&
      reserve_request(overflow->slots[index].request)) {
    ProbeOverflow::Slot& slot = overflow->slots[index];
    slot.owner_mac = table.owner_mac;
    slot.owner_vni = table.owner_vni;
    write_request(slot.request, reader, size, outer_tag);
    store_word(overflow->has_requests, 1);
  }
  return false;
}

}  // namespace overlay::policy
