// How an operator's edits treat the entries that hosts have reported, and the VMs that follow their
// ports.
#pragma once

#include "inventory/inventory.h"

namespace overlay::inventory {

/// True if `network` has a setting that only an operator can give it, and that a removal would
/// lose.
bool has_operator_settings(const schema::Network& network);

/// True if the hosts' reports decide on which host `vm` is.
bool follows_port(const Inventory& inventory, const schema::Vm& vm);

/// Rejects `listed`, an entry of a file that is marked as reported, if it has been edited.
void check_reported_vm_unedited(const Inventory& inventory, const schema::Vm& listed);

/// Rejects `declared`, which is to replace `reported`, unless the hypervisor or the operator says
/// that they have the same port. Otherwise a guest could get its tags by a choice of address.
void check_declared_port(const schema::Vm& reported, const schema::Vm& declared);

}  // namespace overlay::inventory
