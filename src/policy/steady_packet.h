// A shortcut through judge.h for the packets in the middle of a connection.
//
// A packet is steady if it is a datagram, or a TCP segment with ACK and without SYN, FIN and RST,
// and is no fragment. If the rules allow it and its entry has already been refreshed in this tick,
// judge.h would write nothing. The functions here find that out with few instructions and without a
// branch on the packet's ports. They only read, and leave every other packet to judge.h.
#pragma once

#include "policy/compiled_rules.h"
#include "policy/connection_table.h"

namespace overlay::policy {

/// A steady packet is represented by the key that its sender's table has for it.
struct SteadyPacket : ConnectionKey {
  OVERLAY_POLICY_STEP bool is_valid() const { return fields != 0; }
  OVERLAY_POLICY_STEP uint8_t get_protocol() const { return fields >> 32; }
  OVERLAY_POLICY_STEP uint16_t get_source_port() const { return fields >> 16; }
  OVERLAY_POLICY_STEP uint16_t get_destination_port() const { return fields; }
  OVERLAY_POLICY_STEP Service get_service() const {
    return make_service(get_protocol(), get_destination_port());
  }
  OVERLAY_POLICY_STEP ConnectionKey get_receiver_key() const {
    const auto ports = static_cast<uint32_t>(fields);
    return {fields >> 32 << 32 | (ports << 16 | ports >> 16), join_addresses(addresses, 0)};
  }
};

OVERLAY_POLICY_STEP constexpr bool has_steady_flags(uint8_t tcp_flags) {
  return (tcp_flags & (kTcpFin | kTcpSyn | kTcpReset | kTcpAck)) == kTcpAck;
}

/// The result is invalid unless `packet` is steady.
OVERLAY_POLICY_STEP SteadyPacket make_steady_packet(const Packet& packet) {
  const bool is_steady =
      packet.fragment == FragmentKind::kNone && get_service_flags(packet.service) == 0 &&
      (packet.kind == PacketKind::kDatagram ||
       (packet.kind == PacketKind::kTcpSegment && has_steady_flags(packet.tcp_flags)));
  return {is_steady ? make_connection_key(packet, /*is_sent=*/true) : ConnectionKey{}};
}

inline constexpr uint32_t kPlainHeadersSize =
    wire::kEthernetHeaderSize + wire::kIpv4HeaderSize + kTcpHeaderSize;

/// make_steady_packet() for TCP and UDP over IPv4 without options and VLAN tags. The result is
/// invalid for any other `frame`, which has at least kPlainHeadersSize bytes.
OVERLAY_POLICY_STEP SteadyPacket parse_plain_frame(const uint8_t* frame) {
  constexpr uint32_t kIpOffset = wire::kEthernetHeaderSize;
  constexpr uint32_t kTransportOffset = kIpOffset + wire::kIpv4HeaderSize;
  // The total size, the identification, the fragment field, the TTL and the protocol.
  const auto ip_fields = load_field<uint64_t>(frame + kIpOffset + 2);
  const uint64_t protocol = ip_fields & 0xff;
  const auto ports = load_field<uint32_t>(frame + kTransportOffset);
  const uint32_t tcp_flags =
      frame[kTransportOffset + 13] & (kTcpFin | kTcpSyn | kTcpReset | kTcpAck);
  const uint64_t is_steady = get_zero_mask(protocol ^ wire::kProtocolUdp) |
                             get_zero_mask((protocol ^ wire::kProtocolTcp) | (tcp_flags ^ kTcpAck));
  if (load_field<uint32_t>(frame + kIpOffset - 2) >> 8 != (wire::kEtherTypeIpv4 << 8 | 0x45) ||
      (ip_fields >> 16 & (wire::kMoreFragments | wire::kFragmentOffsetMask)) != 0 ||
      ip_fields >> 48 < kPlainHeadersSize - kIpOffset || is_steady == 0 ||
      is_dhcp(/*is_ipv6=*/false, ports >> 16, ports)) [[unlikely]] {
    return {};
  }
  return {
      {uint64_t{1} << 40 | protocol << 32 | ports, load_field<uint64_t>(frame + kIpOffset + 12)}};
}

/// One bit for each Phase.
using PhaseSet = uint32_t;

/// The phases that `event` keeps.
consteval PhaseSet list_steady_phases(Event event) {
  PhaseSet phases = 0;
  for (auto index = static_cast<uint32_t>(Phase::kReset);
       index <= static_cast<uint32_t>(Phase::kAuditedFlow); ++index) {
    const auto phase = static_cast<Phase>(index);
    const Phase next_phase = select_next_phase(event, phase);
    const bool is_steady = (next_phase == phase || next_phase == Phase::kUnchanged) &&
                           (event != Event::kReceivedReply || is_opened_by_vm(phase));
    phases |= is_steady ? 1U << index : 0;
  }
  return phases;
}

/// The phases in which the sender's entry needs no change.
OVERLAY_POLICY_STEP PhaseSet get_sender_phases(const SteadyPacket& packet) {
  return select_by_mask(get_zero_mask(packet.get_protocol() ^ wire::kProtocolTcp),
                        list_steady_phases(Event::kSentSegment),
                        list_steady_phases(Event::kSentDatagram));
}

/// The same for the receiver, which also admits a packet that is not `is_allowed` as a reply.
OVERLAY_POLICY_STEP PhaseSet get_receiver_phases(bool is_allowed) {
  return is_allowed ? list_steady_phases(Event::kAcceptedDatagram)
                    : list_steady_phases(Event::kReceivedReply);
}

/// The first bucket that a search for `key` reads.
OVERLAY_POLICY_STEP const ConnectionEntry* get_first_bucket(const ConnectionTable& table,
                                                            const ConnectionKey& key) {
  return &table.entries[mask_index(hash_key(key) >> 48, ConnectionTable::kBucketCount - 1) *
                        ConnectionTable::kBucketSize];
}

/// True if `bucket`, from get_first_bucket(), has the entry of `key` with the time `now` and
/// one of `phases`.
OVERLAY_POLICY_STEP bool is_entry_current(const ConnectionEntry* bucket, const ConnectionKey& key,
                                          PhaseSet phases, Ticks now) {
  const auto compare_key = [&](uint64_t word, const ConnectionEntry& entry)
      __attribute__((always_inline)) {
    return (word >> ConnectionEntry::kKeyShift ^ key.fields) |
           (load_word(entry.addresses) ^ key.addresses);
  };
  uint64_t index = 0;
  uint64_t is_absent = 1;
  OVERLAY_POLICY_UNROLL
  for (uint32_t step = 0; step + 1 < ConnectionTable::kBucketSize; ++step) {
    is_absent &= ~get_zero_mask(compare_key(load_word(bucket[step].word), bucket[step]));
    index += is_absent;
  }
  const ConnectionEntry& entry = bucket[mask_index(index, ConnectionTable::kBucketSize - 1)];
  const uint64_t word = load_word(entry.word);
  return (compare_key(word, entry) | ((word & kTickMask) ^ now) |
          (~phases >> static_cast<uint32_t>(get_stored_phase(word)) & 1)) == 0;
}

}  // namespace overlay::policy
