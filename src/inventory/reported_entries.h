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

/// Gives the reported `vm` the tags that follow from `network` and `domain_tags`. The values of the
/// names follow the numeric tags. Only a controller knows them, so they are kept while the names
/// are the same, and are otherwise 0 until resolve_reported_tags().
void set_reported_tags(const schema::Network& network, const schema::DomainTags& domain_tags,
                       schema::Vm& vm);

/// Returns the reported `vm` with the tags that it has once `network` has replaced `old_network`.
schema::Vm apply_network_tags(schema::Vm vm, const schema::Network& old_network,
                              const schema::Network& network, const TagNames& names);

/// True if the declared `vm` would differ from the entry that a report of its port adds.
bool has_operator_settings(const schema::Vm& vm, const schema::Network& network);

/// Rejects `listed`, an entry of a file that is marked as reported, if it has been edited.
void check_reported_vm_unedited(const Inventory& inventory, const schema::Vm& listed);

/// Rejects `declared`, which is to replace `reported`, unless the hypervisor or the operator says
/// that they have the same port. Otherwise a guest could get its tags by a choice of address.
void check_declared_port(const schema::Vm& reported, const schema::Vm& declared,
                         uint32_t declared_host_address);

}  // namespace overlay::inventory
