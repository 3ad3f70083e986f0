#pragma once

#include <cstdint>
#include <map>

#include "schema/rule.h"

namespace overlay::policy {

/// Like a rule, the default has another ID for each action. Reports and logs have
/// schema::kDefaultRuleId for both.
constexpr uint32_t get_default_count_id(bool is_default_deny) {
  return is_default_deny ? schema::kDefaultRuleId : UINT32_MAX;
}

/// The frames that each rule has decided, by the VNI and the rule's ID. Those with none are absent.
using RuleCounts = std::map<std::pair<uint32_t, uint32_t>, uint64_t>;

}  // namespace overlay::policy
