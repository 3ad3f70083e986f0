// Measures how much the delays of the underlay's paths to each peer differ.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "protocol/adopted/owner_drain.h"

namespace overlay::adopt {

/// The underlay selects a path by a packet's ports, and an unmanaged host answers no tunnel packet,
/// so the probes are TCP segments from many ports, to which a closed port replies with a reset. A
/// peer has no spread if a port gets no reply within 512 ms. `known_spread` replaces those probes.
std::map<uint32_t, protocol::PeerPaths> measure_peer_paths(
    uint32_t host_address, const std::set<uint32_t>& peers,
    std::optional<protocol::Duration> known_spread);

}  // namespace overlay::adopt
