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

/// Completes the inner checksums of `run`, which is in `format`, in place. The segments of an inner
/// aggregate become datagrams in a new element of `storage`. Returns the finished run. Unless it
/// `may_be_run`, `run` is one tunnel packet, whatever its payload looks like.
DatagramRun finish_packets(DatagramRun run, wire::Format format, bool may_be_run,
                           std::vector<std::vector<uint8_t>>& storage);

}  // namespace overlay::io::udp
