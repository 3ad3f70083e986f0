#pragma once

#include <compare>

#include "wire/bytes.h"

namespace overlay::datapath {

struct VmKey {
  uint32_t vni;
  wire::MacAddress mac;
  // NOLINTNEXTLINE(modernize-use-nullptr): the check misreads the defaulted comparison.
  auto operator<=>(const VmKey&) const = default;
};

}  // namespace overlay::datapath
