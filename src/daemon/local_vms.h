#pragma once

#include "daemon/membership/table_set.h"

namespace overlay::daemon {

inline bool has_port_on_host(const schema::Vm& vm, uint32_t host_address) {
  return vm.host_address() == host_address || vm.next_host_address() == host_address ||
         vm.previous_host_address() == host_address;
}

/// Empty if `tables` lack the network.
inline std::string get_network_name(const TableSet& tables, const schema::Vm& vm) {
  const auto network = tables.get_networks().find(vm.vni());
  return network == tables.get_networks().end() ? "" : network->second.name();
}

}  // namespace overlay::daemon
