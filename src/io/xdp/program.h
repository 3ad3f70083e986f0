#pragma once

#include "common/file_descriptor.h"
#include "wire/format.h"

namespace overlay::io::xdp {

/// Maps a queue index to its AF_XDP socket.
common::FileDescriptor create_socket_map(uint32_t queue_count);
void insert_socket(int socket_map, uint32_t queue_index, int socket);

/// The set of UDP ports that the program redirects.
common::FileDescriptor create_port_map();
void set_redirected_formats(int port_map, wire::FormatSet formats);

/// Attaches the XDP program that redirects UDP datagrams for `address` and a port in `port_map`,
/// and passes everything else to the kernel. `share_map` is from create_share_map(). Closing the
/// result detaches it.
common::FileDescriptor attach_program(uint32_t interface_index, wire::Ipv4Address address,
                                      int socket_map, int port_map, int share_map);
/// Does nothing if the program has been detached already, or its interface deleted.
void detach_program(int attachment);

}  // namespace overlay::io::xdp
