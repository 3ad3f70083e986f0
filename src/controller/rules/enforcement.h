// Finds the hosts that cannot enforce a network's rules as they are written.
//
// The receiving host applies the rules, so every frame for an unmanaged host passes. That is the
// normal state before a cutover, and only causes warnings. A host of release 0.4.0 takes a rule
// with a protocol for a denial, and knows no connections and no auditing. That cuts its VMs off, so
// a change that would cause it is refused. A downgrade can still cause it.
#pragma once

#include "controller/fleet_state.h"

namespace overlay::controller {

/// Throws RequestError if `change` gives a host of release 0.4.0 a rule, a setting or a VM's
/// network that it would misread.
void check_rule_support(const FleetState& state, const schema::InventoryChange& change);

/// For the networks whose record, VMs or hosts `change` writes, as they will be afterwards.
std::vector<api::RuleWarning> list_rule_warnings(const FleetState& state,
                                                 const schema::InventoryChange& change);
/// For the network `vni`, or for all if it is 0.
std::vector<api::RuleWarning> list_rule_warnings(const FleetState& state, uint32_t vni);

/// True if the latest overlayd of the host `name` lacks wire::Capability::kConnectionRules.
bool lacks_connection_rules(const FleetState& state, const std::string& name);

}  // namespace overlay::controller
