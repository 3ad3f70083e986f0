// Answers an operator's questions about one network's rules. The hosts are asked on demand, so the
// counters cost the controllers and etcd nothing while nobody looks.
#pragma once

#include "controller/replica.h"

namespace overlay::controller {

/// Without its frame_count.
api::RuleState make_rule_state(const schema::Network& network, int index,
                               const inventory::TagNames& names);

// Each throws RequestError.
api::RuleList list_rules(Replica& replica, const api::RulesRequest& request);
api::DeniedFrameList list_denied_frames(Replica& replica, const api::DeniedFramesRequest& request);

}  // namespace overlay::controller
