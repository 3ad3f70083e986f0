#pragma once

#include <vector>

#include "policy/drop_samples.h"
#include "policy/policy.h"

namespace overlay::policy {

struct DropEvent {
  uint32_t vni;
  /// See schema/rule.h.
  uint32_t rule_id;
  /// The frame was delivered.
  bool is_audited;
  DropSample sample;
};

/// Empties `samples`, whose frames `policy` has denied, into `events`.
inline void take_drop_events(DropSamples& samples, uint32_t vni, const Policy& policy,
                             std::vector<DropEvent>& events) {
  for (DropSamples::Slot& slot : samples.slots) {
    if (load_word(slot.state) == kSlotReady) {
      events.push_back(
          {vni, policy.get_rule_ids()[slot.sample.rule_index], policy.is_audited(), slot.sample});
      store_word(slot.state, kSlotEmpty);
    }
  }
}

}  // namespace overlay::policy
