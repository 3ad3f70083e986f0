// The raw IPv4 sockets with which the commands probe their peers.
#pragma once

#include <cstdint>

#include "common/file_descriptor.h"
#include "wire/bytes.h"

namespace overlay::io {

/// Returns a non-blocking socket that is bound to `source_address`.
common::FileDescriptor open_probe_socket(int protocol, uint32_t source_address);
/// Makes a TCP or UDP socket discard the packets from other ports.
void filter_source_port(const common::FileDescriptor& socket, uint16_t port);
/// Ignores errors, so a peer without a route counts as one that does not answer.
void send_to_peer(const common::FileDescriptor& socket, uint32_t peer, wire::Bytes payload);

}  // namespace overlay::io
