#include "policy/frame_judge.h"

namespace overlay::policy {

Packet make_packet(bool is_ipv6, uint8_t protocol, uint16_t source_port,
                   uint16_t destination_port) {
  Packet packet = {.ether_type = is_ipv6 ? wire::kEtherTypeIpv6 : wire::kEtherTypeIpv4,
                   .protocol = protocol,
                   .tcp_flags = protocol == wire::kProtocolTcp ? kTcpSyn : uint8_t{0}};
  classify_transport(is_icmp(protocol)
                         ? uint64_t{destination_port} << 56
                         : uint64_t{source_port} << 48 | uint64_t{destination_port} << 32,
                     packet);
  return packet;
}

InsertResult insert_connection(ConnectionTable& table, const ConnectionKey& key, Phase phase,
                               Ticks time, Ticks now) {
  return insert_entry(table, key, phase, time, now,
                      [](uint64_t word, Ticks now) { return score_replacement(word, now); });
}

Packet parse_quoted_packet(wire::Bytes frame, const Packet& error) {
  Packet quoted;
  locate_quoted_packet(error, quoted);
  parse_ip_packet(FrameReader{frame}, /*is_quoted=*/true, quoted);
  return quoted;
}

}  // namespace overlay::policy
