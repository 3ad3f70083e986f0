// Decides which hosts may join, and what their Hello reveals about the store.
#pragma once

#include "controller/fleet_state.h"
#include "controller/membership/host_stream.h"

namespace overlay::controller {

/// Records the joins of `candidates`, and returns for each one OK or its refusal. The state must
/// have been read from etcd after their Hello arrived, or they could be moved backward.
std::vector<grpc::Status> decide_joins(const std::vector<std::shared_ptr<HostStream>>& candidates,
                                       Decision& decision);

/// Rollout::join(), with its effects on the waves and the audit log. Throws RolloutError.
void join_rollout(const schema::Hello& hello, const std::optional<schema::Assignment>& saved,
                  Decision& decision);

}  // namespace overlay::controller
