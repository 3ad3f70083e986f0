// The part of the inventory that concerns one host.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace overlay::schema {
class InventorySpec;
}

namespace overlay::adopt {

struct LocalVm {
  std::string name;
  uint64_t mac = 0;
  /// Empty unless the port type is adopted.
  std::string interface;
};

struct NetworkView {
  std::vector<LocalVm> local_vms;
  std::map<uint64_t, uint32_t> remote_address_by_mac;
};

struct HostView {
  uint32_t address = 0;
  /// The addresses of all hosts.
  std::set<uint32_t> fleet_addresses;
  /// All networks, with or without a VM on this host.
  std::map<uint32_t, NetworkView> networks_by_vni;

  /// The hosts that share a network with this one.
  std::set<uint32_t> list_peers() const;
  const LocalVm* find_adopted_vm(uint32_t vni, const std::string& interface) const;
};

/// Throws common::InputError if `inventory` has no host `host_name`.
HostView build_host_view(const schema::InventorySpec& inventory, const std::string& host_name);

}  // namespace overlay::adopt
