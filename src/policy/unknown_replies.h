// A packet that would be a reply, but whose connection the table lacks. The VM may have opened that
// before it was tracked, and may only be waiting for its peer.
//
// The VM itself knows. overlayd sends it a TCP keep-alive probe in place of the denied segment. A
// VM that has the connection acknowledges that, which adds the entry, and any other sends a reset.
#pragma once

#include "policy/connection_table.h"

namespace overlay::policy {

/// Returns true if `packet` may pass. `outer_tag` is as for parse_link_headers().
template <typename Reader>
OVERLAY_POLICY_STEP bool handle_unknown_reply(ConnectionTable& table, const Reader& reader,
                                              const Packet& packet, int32_t outer_tag) {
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
  ProbeRequest& request =
      table
          .probe_requests[mask_index(hash_key(make_connection_key(packet, /*is_sent=*/false)) >> 32,
                                     ConnectionTable::kProbeRequestCount - 1)];
  if (load_word(request.state) == kSlotEmpty &&
      replace_word(request.state, kSlotEmpty, kSlotBeingWritten)) {
    request.outer_tag = outer_tag;
    reader.read_bytes(0, request.headers, mask_index(size - 1, ProbeRequest::kMaxSize - 1) + 1);
    replace_word(request.state, kSlotBeingWritten, kSlotReady);
    store_word(table.has_probe_requests, 1);
  }
  return false;
}

}  // namespace overlay::policy
