#include "controller/edit_batch.h"

#include "controller/rollout/exempt_hosts.h"
#include "inventory/validation.h"

namespace overlay::controller {
namespace {

/// Keeps a batch and its audit events within one request to etcd.
constexpr size_t kMaxBatchSize = 256;

size_t count_distinct_vms(std::span<const PendingChange> changes) {
  absl::flat_hash_set<std::string_view> names;
  while (names.size() < std::min(changes.size(), kMaxBatchSize) &&
         names.insert(*find_edited_vm(*changes[names.size()].request)).second) {
  }
  return names.size();
}

/// Each edit is valid alone. Together they could claim the same address, or pass a limit.
bool is_valid_together(const FleetState& state, const schema::InventoryChange& change) {
  try {
    inventory::validate_change(state.inventory, change);
    check_exempt_peers(state, change);
    return true;
  } catch (const inventory::RequestError&) {
    return false;
  }
}

}  // namespace

const std::string* find_edited_vm(const api::ChangeRequest& request) {
  const schema::InventoryEdit& edit = request.edit();
  if (edit.has_remove_vm()) {
    return &edit.remove_vm();
  }
  if (edit.has_set_tags()) {
    return &edit.set_tags().name();
  }
  const schema::InventorySpec& added = edit.add();
  const bool adds_one_vm = added.vms_size() == 1 && added.hosts().empty() &&
                           added.networks().empty() && added.tag_names().empty();
  return adds_one_vm ? &added.vms(0).vm().name() : nullptr;
}

ChangeResult decide_pending_change(const PendingChange& change, const HostDirectory& directory,
                                   const HealthMonitor& health, Decision& decision) {
  if (Clock::now() > change.deadline) {
    throw inventory::RequestError(inventory::RequestError::kRetryLater,
                                  "the request expired before it could commit");
  }
  decision.actor = change.actor;
  return decide_request(*change.request, directory, health, decision);
}

// All the callers are waiting, so the requests may take effect in any order. Each is therefore
// decided on the committed state, and a refused one counts as the first.
std::vector<Outcome> decide_edit_batch(std::span<const PendingChange> changes,
                                       const HostDirectory& directory, const HealthMonitor& health,
                                       Decision& decision) {
  for (size_t count = count_distinct_vms(changes);; count /= 2) {
    std::vector<Outcome> outcomes;
    decision.change.Clear();
    decision.audit_log.Clear();
    for (const PendingChange& change : changes.first(count)) {
      Decision part(decision.state);
      try {
        outcomes.emplace_back(decide_pending_change(change, directory, health, part));
        decision.change.MergeFrom(part.change);
        decision.audit_log.MergeFrom(part.audit_log);
      } catch (const inventory::RequestError&) {
        outcomes.emplace_back(std::current_exception());
      }
    }
    if (count == 1 || is_valid_together(decision.state, decision.change.inventory())) {
      return outcomes;
    }
  }
}

}  // namespace overlay::controller
