#include "inventory/reported_port.h"

#include <fmt/format.h>

#include <algorithm>

#include "inventory/inventory.h"

namespace overlay::inventory {
namespace {

/// The values of the port's tag names follow its numeric tags. Only a controller knows them, so
/// they are kept while the names are the same, and are otherwise 0.
void set_reported_tags(const schema::Network& network, const schema::ReportedPort& port,
                       schema::Vm& vm) {
  if (!network.accepts_libvirt_tags() || (port.tags().empty() && port.tag_names().empty())) {
    *vm.mutable_tags() = network.default_tags();
    return vm.clear_reported_tag_names();
  }
  auto tags = port.tags();
  if (std::ranges::equal(vm.reported_tag_names(), port.tag_names())) {
    tags.Add(vm.tags().end() - port.tag_names_size(), vm.tags().end());
  }
  tags.Resize(port.tags_size() + port.tag_names_size(), 0);
  *vm.mutable_tags() = std::move(tags);
  *vm.mutable_reported_tag_names() = port.tag_names();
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
  if (port.is_assigned() ||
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
    set_reported_tags(network, port, vm);
    // A port can be reported before its domain. Only a stateful network needs a change for that.
    if (port.guest_id() != 0 && (vm.guest_id() != 0 || network.stateful())) {
      vm.set_guest_id(port.guest_id());
    }
  }
  return vm;
}

}  // namespace overlay::inventory
