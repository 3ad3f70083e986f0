// What a reported port means for a VM's entry. The agent and the controllers share these rules, so
// that the agent reports exactly the ports whose entries would change.
#pragma once

#include "schema/host_api.pb.h"

namespace overlay::inventory {

/// The entry that a report adds for a VNI that the inventory lacks.
schema::Network make_reported_network(uint32_t vni);
/// The entry that a report adds, before apply_reported_port().
schema::Vm make_reported_vm(const schema::ReportedPort& port);

/// True if `vm` has nothing that another guest with its address would not get: no hypervisor or
/// operator has assigned that address, and its tags are the default ones.
inline bool has_shared_address(const schema::Vm& vm) {
  return vm.is_reported() && vm.has_chosen_address();
}

/// Returns why `port`, on the host at `address`, cannot be that of the existing `vm`, or "". A
/// guest chooses its source address, so that alone gives it only an entry with a shared address.
std::string find_identity_problem(const schema::Vm& vm, uint32_t address,
                                  const schema::ReportedPort& port);

/// Returns `vm` with the state, the interface, the MTU and the tags that follow from its `port`.
/// resolve_reported_tags() completes the tags.
schema::Vm apply_reported_port(schema::Vm vm, const schema::Network& network,
                               const schema::ReportedPort& port);

}  // namespace overlay::inventory
