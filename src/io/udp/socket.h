#pragma once

#include <netinet/in.h>

#include "common/file_descriptor.h"
#include "wire/bytes.h"

namespace overlay::io::udp {

inline sockaddr_in make_socket_address(wire::Ipv4Address address, uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(address)}};
}

/// A socket that sends with DF regardless of the kernel's path MTU cache, queues ICMP errors and
/// discards datagrams.
common::FileDescriptor open_lane_socket(wire::Ipv4Address address, uint16_t port);

/// Open one for each worker, in the order of their indexes: the kernel then steers datagrams as
/// wire::select_receive_worker() does.
common::FileDescriptor open_receive_socket(wire::Ipv4Address address, uint16_t port,
                                           uint32_t worker_index, uint32_t worker_count,
                                           bool segmentation_offload);

}  // namespace overlay::io::udp
