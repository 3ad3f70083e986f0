// A virtual link, such as a veth pair, passes on what a kernel has encapsulated without the work
// that the sender left to its NIC. The inner checksum is then partial, and the inner packet can be
// an aggregate of many segments. A UDP socket reports neither, so both are found in the headers.
#pragma once

#include <vector>

#include "wire/format.h"

namespace overlay::io::udp {

/// What a socket returns in one message: datagrams of `segment_size` bytes, except for a shorter
/// last one.
struct DatagramRun {
  wire::MutableBytes bytes;
  size_t segment_size;
};

/// What the link and the sender's kind tell about a message. A guest chooses the lengths in its
/// frames, so those tell nothing.
enum class Framing : uint8_t {
  /// The reported segment size is that of tunnel packets, and no inner packet is an aggregate.
  kWirePackets,
  /// The same, but a single packet can carry a TCP aggregate.
  kRun,
  /// It is one tunnel packet, and the reported segment size is that of an inner UDP aggregate.
  kOnePacket,
  /// kRun or kOnePacket: the socket got UDP_GRO before its virtual link got GRO, or a kernel sends
  /// from a lane's port.
  kUnknown,
};

/// Completes the inner checksums of `run`, which is in `format`, in place. The segments of an inner
/// aggregate become datagrams in a new element of `storage`. Returns the finished run. An aggregate
/// that cannot be split becomes a datagram without a frame, which the engine counts as malformed.
DatagramRun finish_packets(DatagramRun run, wire::Format format, Framing framing,
                           std::vector<std::vector<uint8_t>>& storage);

}  // namespace overlay::io::udp
