#pragma once

#include <cstdint>
#include <map>

namespace overlay::policy {

/// The frames that each rule has decided, by the VNI and the rule's ID. Those with none are absent.
using RuleCounts = std::map<std::pair<uint32_t, uint32_t>, uint64_t>;

}  // namespace overlay::policy
