#pragma once

#include <netinet/in.h>

#include "common/file_descriptor.h"
#include "wire/bytes.h"

namespace overlay::io::udp {

inline constexpr int kReceiveBufferSize = 32 << 20;

inline sockaddr_in make_socket_address(wire::Ipv4Address address, uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(address)}};
}

common::FileDescriptor create_socket();
void bind_socket(int socket, wire::Ipv4Address address, uint16_t port);
/// Uses `option`, which net.core limits, if `privileged_option` is refused.
void set_buffer_size(int socket, int privileged_option, int option, int size);

/// Open one for each worker, in the order of their indexes: the kernel then steers datagrams as
/// wire::select_receive_worker() does.
common::FileDescriptor open_receive_socket(wire::Ipv4Address address, uint16_t port,
                                           uint32_t worker_index, uint32_t worker_count,
                                           bool segmentation_offload);

}  // namespace overlay::io::udp
