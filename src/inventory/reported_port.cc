#include "inventory/reported_port.h"

#include <fmt/format.h>

#include <algorithm>

#include "inventory/reported_entries.h"
#include "inventory/validation.h"
#include "wire/format.h"

namespace overlay::inventory {
namespace {

schema::DomainTags get_domain_tags(const schema::ReportedPort& port) {
  schema::DomainTags tags;
  *tags.mutable_values() = port.tags();
  *tags.mutable_names() = port.tag_names();
  return tags;
}

/// A network that ignores a domain's tags does not validate them, and the entry must stay small.
bool fits_entry(const schema::DomainTags& tags) {
  return std::cmp_less_equal(tags.values_size() + tags.names_size(), wire::kMaxTagCount) &&
         std::ranges::all_of(tags.names(), is_valid_tag_name);
}

}  // namespace

schema::Network make_reported_network(uint32_t vni) {
  schema::Network network;
  network.set_name(fmt::format("vni-{}", vni));
  network.set_vni(vni);
  network.set_is_reported(true);
  return network;
}

schema::Vm make_reported_vm(const schema::ReportedPort& port) {
  schema::Vm vm;
  vm.set_name(fmt::format("vni-{}-{:012x}", port.vm().vni(), port.vm().mac()));
  vm.set_mac(port.vm().mac());
  vm.set_port_type(schema::PORT_TYPE_ADOPTED);
  vm.set_guest_mtu(port.guest_mtu());
  vm.set_is_reported(true);
  vm.set_guest_id(port.guest_id());
  return vm;
}

std::string find_identity_problem(const schema::Vm& vm, uint32_t address,
                                  const schema::ReportedPort& port) {
  // An interface name is unique only on one host.
  const bool needs_same_host = !vm.tags().empty() || !vm.extra_macs().empty() || vm.is_gateway();
  if (port.is_assigned() || has_shared_address(vm) ||
      (!port.interface().empty() && port.interface() == get_interface(vm, address) &&
       (!needs_same_host || std::ranges::count(get_locations(vm), address) != 0))) {
    return {};
  }
  return fmt::format(
      "only its guest's source address says that it is vm '{}'; give the port that VM's address "
      "with the first byte fe, or name this host and interface in that VM's entry",
      vm.name());
}

schema::Vm apply_reported_port(schema::Vm vm, const schema::Network& network,
                               const schema::ReportedPort& port) {
  vm.set_port_state(port.state());
  if (port.state() == schema::PORT_STATE_ABSENT) {
    return vm;
  }
  if (!port.interface().empty()) {
    vm.set_interface(port.interface());
  }
  if (vm.is_reported()) {
    const schema::DomainTags tags = get_domain_tags(port);
    set_reported_tags(network, tags, vm);
    if (port.has_is_assigned()) {
      vm.set_has_chosen_address(!port.is_assigned());
    }
    vm.clear_domain_tags();
    if (port.has_domain()) {
      *vm.mutable_domain_tags() = fits_entry(tags) ? tags : schema::DomainTags();
    }
    if (std::cmp_greater_equal(port.guest_mtu(), kMinGuestMtu)) {
      vm.set_guest_mtu(port.guest_mtu());
    }
    // A port can be reported before its domain. Only a stateful network needs a change for that.
    if (port.guest_id() != 0 && (vm.guest_id() != 0 || network.stateful())) {
      vm.set_guest_id(port.guest_id());
    }
  }
  return vm;
}

}  // namespace overlay::inventory
