#pragma once

#include <compare>
#include <utility>

#include "wire/bytes.h"

namespace overlay::datapath {

struct VmKey {
  uint32_t vni;
  wire::MacAddress mac;
  auto operator<=>(const VmKey&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const VmKey& key) {
    return Hash::combine(std::move(hash), key.mac ^ (uint64_t{key.vni} << 40));
  }
};

}  // namespace overlay::datapath
