#include "inventory/reported_entries.h"

#include <fmt/format.h>

#include <algorithm>

#include "inventory/validation.h"

namespace overlay::inventory {

bool has_operator_settings(const schema::Network& network) {
  schema::Network settings = network;
  settings.clear_name();
  settings.clear_vni();
  settings.clear_is_reported();
  return settings.ByteSizeLong() != 0;
}

bool has_operator_settings(const schema::Vm& vm, const schema::Network& network) {
  return !vm.tags().empty() || !network.default_tags().empty() || network.accepts_libvirt_tags() ||
         !vm.extra_macs().empty() || vm.is_gateway() || vm.rate_limit_mbit() != 0 ||
         vm.broadcast_limit_fps() != 0;
}

void set_reported_tags(const schema::Network& network, const schema::DomainTags& domain_tags,
                       schema::Vm& vm) {
  if (!network.accepts_libvirt_tags() ||
      (domain_tags.values().empty() && domain_tags.names().empty())) {
    *vm.mutable_tags() = network.default_tags();
    return vm.clear_reported_tag_names();
  }
  auto tags = domain_tags.values();
  if (std::ranges::equal(vm.reported_tag_names(), domain_tags.names())) {
    tags.Add(vm.tags().end() - domain_tags.names_size(), vm.tags().end());
  }
  tags.Resize(domain_tags.values_size() + domain_tags.names_size(), 0);
  *vm.mutable_tags() = std::move(tags);
  *vm.mutable_reported_tag_names() = domain_tags.names();
}

schema::Vm apply_network_tags(schema::Vm vm, const schema::Network& old_network,
                              const schema::Network& network, const TagNames& names) {
  // An entry of release 0.5.0 or of a recovery has its domain's tags only in `tags`.
  if (old_network.accepts_libvirt_tags() && network.accepts_libvirt_tags() &&
      !std::ranges::equal(vm.tags(), old_network.default_tags())) {
    return vm;
  }
  set_reported_tags(network, vm.domain_tags(), vm);
  // Invalid metadata must not block the edit. The agent's next report is refused, with the cause.
  if (resolve_reported_tags(names, vm) ||
      std::ssize(std::set(vm.tags().begin(), vm.tags().end())) != vm.tags_size()) {
    vm.mutable_domain_tags()->Clear();
    set_reported_tags(network, vm.domain_tags(), vm);
  }
  return vm;
}

bool follows_port(const Inventory& inventory, const schema::Vm& vm) {
  return vm.port_type() == schema::PORT_TYPE_ADOPTED &&
         inventory.find_host(get_final_location(vm))->host.reports_ports();
}

void check_reported_vm_unedited(const Inventory& inventory, const schema::Vm& listed) {
  const schema::Vm* current = inventory.find_vm(listed.name());
  if ((current != nullptr && !std::ranges::equal(current->tags(), listed.tags())) ||
      listed.rate_limit_mbit() != 0 || listed.broadcast_limit_fps() != 0 ||
      !listed.extra_macs().empty() || listed.is_gateway()) {
    reject_entry("vm", listed.name(),
                 "its host reports its settings; delete its line 'reported = true' to change them",
                 RequestError::kRefused);
  }
}

void check_declared_port(const schema::Vm& reported, const schema::Vm& declared,
                         uint32_t declared_host_address) {
  if (reported.has_chosen_address() && get_final_location(reported) != declared_host_address) {
    reject_entry("vm", declared.name(),
                 fmt::format("a guest of another host has chosen its mac, as vm '{}'; if that is "
                             "its guest, name that host",
                             reported.name()),
                 RequestError::kRefused);
  }
  if (reported.interface().empty() && reported.has_chosen_address()) {
    reject_entry("vm", declared.name(),
                 fmt::format("its mac is in use by the guest of vm '{}', which has chosen it",
                             reported.name()),
                 RequestError::kRefused);
  }
  if (!reported.interface().empty() && reported.interface() != declared.interface()) {
    reject_entry("vm", declared.name(),
                 fmt::format("its mac is in use on interface '{}', as vm '{}'; if that is its "
                             "guest, name that interface",
                             reported.interface(), reported.name()),
                 RequestError::kRefused);
  }
}

}  // namespace overlay::inventory
