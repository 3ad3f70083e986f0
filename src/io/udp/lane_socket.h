// The sockets of one lane: its source port, and one transmit queue of the interface.
//
// With XPS the kernel picks the queue by the sending CPU, so a worker that changes its CPU would
// overtake its own packets. Only a connected socket keeps its queue. The sender is therefore
// connected, to this host, and names the destination in each message. A connected socket gets no
// ICMP errors about other destinations, so a second socket on the same port receives those.
#pragma once

#include "common/file_descriptor.h"
#include "wire/bytes.h"

namespace overlay::io::udp {

struct LaneSocket {
  /// Ignores the kernel's path MTU cache. It sets DF unless Sender has changed that.
  common::FileDescriptor sender;
  /// Queues ICMP errors and discards datagrams. Invalid if another program's socket has the port.
  common::FileDescriptor error_receiver;
  uint16_t port = 0;

  /// A raw sender needs no port of its own. Its messages start with the IP header.
  bool is_raw() const { return !error_receiver; }
};

/// Opens the sockets that `lane` lacks. An imported lane may already have some.
void open_lane_socket(wire::Ipv4Address address, LaneSocket& lane);

}  // namespace overlay::io::udp
