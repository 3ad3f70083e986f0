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

void check_declared_port(const schema::Vm& reported, const schema::Vm& declared) {
  if (!reported.interface().empty() && reported.interface() != declared.interface()) {
    reject_entry("vm", declared.name(),
                 fmt::format("its mac is in use on interface '{}', as vm '{}'; if that is its "
                             "guest, name that interface",
                             reported.interface(), reported.name()),
                 RequestError::kRefused);
  }
}

}  // namespace overlay::inventory
