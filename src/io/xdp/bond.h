#pragma once

#include <string>
#include <vector>

namespace overlay::io::xdp {

struct BondMember {
  std::string name;
  /// The bond sends on it and accepts its packets.
  bool is_active;
};

/// Throws std::runtime_error unless the bond's mode is active-backup, balance-xor or 802.3ad.
std::vector<BondMember> list_bond_members(const std::string& bond);

}  // namespace overlay::io::xdp
