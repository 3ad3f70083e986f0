// The benchmark's address plan. overlay_bench/addressing.py gives the same plan to the switches.
//
// Each local VM has its own network, which has one remote VM on every peer.
#pragma once

#include <array>

#include "wire/format.h"

namespace overlay::bench {

inline constexpr wire::Ipv4Address kHostAddress = 0x0A000001;
inline constexpr wire::Ipv4Address kFirstPeerAddress = 0x0A010001;
inline constexpr uint32_t kFirstVni = 100;
/// The Geneve option of every VM: its header and the tags 7 and 9.
inline constexpr std::array<uint8_t, 12> kTagOption = {0xFF, 1, 1, 2, 0, 0, 0, 7, 0, 0, 0, 9};

constexpr wire::MacAddress get_local_mac(uint32_t vm_index) { return 0x020100000000 | vm_index; }
constexpr wire::MacAddress get_remote_mac(uint32_t peer_index) {
  return 0x020200000000 | peer_index;
}
constexpr uint16_t get_mac_index(wire::MacAddress mac) { return mac & 0xFFFF; }

/// The UDP ports of the services that a network's rules allow, one rule for each.
inline constexpr uint32_t kServiceCount = 256;
constexpr uint16_t get_service_port(uint32_t index) { return 1000 + 31 * index; }

/// In a mixed fleet, the peers with an odd index accept Geneve.
constexpr bool is_geneve_peer(uint32_t peer_index) { return peer_index % 2 == 1; }

}  // namespace overlay::bench
