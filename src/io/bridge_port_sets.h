// The sets of the nftables table `bridge overlayd`. See bridge_port_filter.h.
#pragma once

#include <net/ethernet.h>
#include <net/if.h>

#include <set>
#include <string>

#include "io/nftables.h"

namespace overlay::io::port_sets {

struct KeyType {
  /// The type by which the nft program prints a key.
  uint32_t number;
  nftables::ByteOrder byte_order;
  uint32_t size;
};

inline constexpr KeyType kPortKey = {20, nftables::ByteOrder::kHost, sizeof(uint32_t)};
inline constexpr KeyType kNameKey = {41, nftables::ByteOrder::kHost, IFNAMSIZ};
inline constexpr KeyType kMacKey = {9, nftables::ByteOrder::kBigEndian, ETH_ALEN};

struct Set {
  const char* name;
  KeyType key_type = kPortKey;
  /// Rules add to it.
  bool is_dynamic = false;
};

inline constexpr Set kAdoptedBridges = {"adopted_bridges", kNameKey};
inline constexpr Set kAttachedPorts = {"ports"};
/// The rules fill it with the unattached ports of the attached ports' bridges.
inline constexpr Set kNewPorts = {"new_ports", kPortKey, true};
inline constexpr Set kOpenBridges = {"open_bridges", kNameKey};
/// The rules add the new ports of open bridges to it.
inline constexpr Set kOpenPorts = {"open_ports", kPortKey, true};
inline constexpr Set kOpenTaps = {"open_taps"};
inline constexpr Set kAdmittedPorts = {"admitted_ports"};
/// The rules fill it with the unknown ports that have lost a frame to or from kOpenTaps.
inline constexpr Set kProbedPorts = {"probed_ports", kPortKey, true};
/// The destinations of the floods that open a new bridge.
inline constexpr Set kFloodMacs = {"flood_macs", kMacKey};

using Keys = std::set<std::string>;

std::string make_key(int ifindex);
std::string make_key(std::string name);

void add_set(nftables::Batch& batch, const Set& set);
void add_elements(nftables::Batch& batch, const Set& set, const Keys& keys);
/// The transaction fails unless the set has all of `keys`.
void remove_elements(nftables::Batch& batch, const Set& set, const Keys& keys);
void replace_elements(nftables::Batch& batch, const Set& set, const Keys& keys);

}  // namespace overlay::io::port_sets
