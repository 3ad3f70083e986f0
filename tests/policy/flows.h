// Builds the frames of a flow, also in the shapes that could hide it from the rules.
#pragma once

#include "policy/packet.h"
#include "tests/wire/packet_builder.h"

namespace overlay::testing {

struct Flow {
  /// The flow of its replies.
  Flow reverse() const;
  Flow with_flags(uint8_t flags) const {
    Flow flow = *this;
    flow.tcp_flags = flags;
    return flow;
  }

  bool is_ipv6 = false;
  uint8_t protocol = wire::kProtocolTcp;
  /// The indexes of the two VMs, from which their IP addresses follow.
  int source = 0;
  int destination = 1;
  /// For ICMP, these are the identifier and the type.
  uint16_t source_port = 40000;
  uint16_t destination_port = 5432;
  uint8_t tcp_flags = policy::kTcpSyn;
};

struct Shape {
  /// The outermost is last.
  std::vector<uint16_t> vlan_ids = {};
  /// The types of IPv6 extension headers. For IPv4, each is 4 bytes of options.
  std::vector<uint8_t> extension_headers = {};
};

inline constexpr size_t kDatagramSize = 96;

/// The transport header and the payload, kDatagramSize bytes in all.
Buffer build_datagram(const Flow& flow);
Buffer build_frame(const Flow& flow, const Shape& shape = {});
/// The bytes from `offset` to `end_offset` of `datagram`, with the addresses and the protocol of
/// `flow`.
Buffer build_fragment(const Flow& flow, const Buffer& datagram, size_t offset, size_t end_offset,
                      uint16_t id, const Shape& shape = {});
/// An ICMP error from VM `source` to VM `destination` that quotes a packet of `quoted`.
Buffer build_icmp_error(int source, int destination, const Flow& quoted);

}  // namespace overlay::testing
