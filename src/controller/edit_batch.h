// Edits of different VMs share one transaction and one revision, so that their rate is not bound by
// the time that etcd takes to commit.
#pragma once

#include <future>
#include <variant>

#include "controller/operator_commands.h"

namespace overlay::controller {

/// A request whose caller waits for `result`, which holds a RequestError if it is refused.
struct PendingChange {
  const api::ChangeRequest* request;
  std::string actor;
  Clock::time_point deadline;
  std::promise<ChangeResult> result;
};

/// The VM that `request` adds, removes or retags. Null if it does anything else.
const std::string* find_edited_vm(const api::ChangeRequest& request);

/// decide_request(), for a request that has not expired.
ChangeResult decide_pending_change(const PendingChange& change, const HostDirectory& directory,
                                   const HealthMonitor& health, Decision& decision);

/// The response to a request, or its refusal.
using Outcome = std::variant<ChangeResult, std::exception_ptr>;

/// Drafts the first of `changes`, and as many of the following ones as are independent of each
/// other. All of them must edit a VM. Returns an outcome for each that it took.
std::vector<Outcome> decide_edit_batch(std::span<const PendingChange> changes,
                                       const HostDirectory& directory, const HealthMonitor& health,
                                       Decision& decision);

}  // namespace overlay::controller
