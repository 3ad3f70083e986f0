#include "adopt/import.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/address.h"
#include "common/toml_reader.h"
#include "inventory/validation.h"

namespace overlay::adopt {
namespace {

using common::InputError;

/// Returns the entry that satisfies `predicate`, or a new one without a name.
template <typename Entries, typename Predicate>
auto& find_or_add_entry(Entries& entries, Predicate predicate) {
  const auto found = std::find_if(entries.begin(), entries.end(), predicate);
  return found != entries.end() ? *found : *entries.Add();
}

uint32_t select_address(const ImportOptions& options, std::span<const StockNetwork> networks) {
  if (options.address) {
    return *options.address;
  }
  std::set<uint32_t> addresses;
  for (const StockNetwork& network : networks) {
    addresses.insert(network.local_address);
  }
  if (addresses.size() != 1 || addresses.contains(0)) {
    throw InputError("the VXLAN devices do not name one common local address; pass --address");
  }
  return *addresses.begin();
}

uint64_t select_mac(const ImportOptions& options, const StockNetwork& network, const Link& port,
                    uint64_t inventory_mac) {
  if (const auto given = options.mac_by_interface.find(port.name);
      given != options.mac_by_interface.end()) {
    return given->second;
  }
  std::vector<uint64_t> macs;
  for (const FdbEntry& entry : network.fdb_entries) {
    if (entry.ifindex == port.ifindex) {
      macs.push_back(entry.mac);
    }
  }
  if (macs.empty() && inventory_mac != 0) {
    return inventory_mac;
  }
  if (macs.size() != 1) {
    throw InputError(
        fmt::format("bridge {0} has {1} MAC addresses on port {2}, expected 1; pass --mac {2}=MAC",
                    network.bridge.name, macs.size(), port.name));
  }
  return macs.front();
}

void import_network(const ImportOptions& options, const StockNetwork& stock_network,
                    schema::InventorySpec& inventory) {
  schema::Network& network = find_or_add_entry(
      *inventory.mutable_networks(), [&](auto& entry) { return entry.vni() == stock_network.vni; });
  if (network.name().empty()) {
    network.set_name(fmt::format("vni-{}", stock_network.vni));
    network.set_vni(stock_network.vni);
  }
  for (const Link& port : stock_network.guest_ports) {
    schema::VmSpec& spec = find_or_add_entry(*inventory.mutable_vms(), [&](auto& entry) {
      return entry.host() == options.host_name && entry.vm().interface() == port.name;
    });
    schema::Vm& vm = *spec.mutable_vm();
    if (vm.name().empty()) {
      vm.set_name(options.host_name + "-" + port.name);
      vm.set_guest_mtu(std::min(port.mtu, stock_network.vxlan_device.mtu));
    }
    spec.set_host(options.host_name);
    spec.set_network(network.name());
    vm.set_port_type(schema::PORT_TYPE_ADOPTED);
    vm.set_interface(port.name);
    vm.set_mac(select_mac(options, stock_network, port, vm.mac()));
  }
}

}  // namespace

void import_host(const ImportOptions& options, std::span<const Link> links,
                 std::span<const StockNetwork> networks, schema::InventorySpec& inventory) {
  for (const auto& given : options.mac_by_interface) {
    if (std::ranges::count(links, given.first, &Link::name) == 0) {
      throw InputError(fmt::format("--mac {}: no such device", given.first));
    }
  }
  const uint32_t address = select_address(options, networks);
  const uint32_t mtu = get_address_holder(links, address).mtu;
  schema::Host& host = find_or_add_entry(
      *inventory.mutable_hosts(), [&](auto& entry) { return entry.name() == options.host_name; });
  if (host.name().empty()) {
    host.set_name(options.host_name);
    host.set_address(address);
    host.set_unmanaged(true);
    host.set_underlay_mtu(mtu <= inventory::kMaxMtu ? mtu : 0);
  } else if (host.address() != address) {
    throw InputError(fmt::format("host {} has the address {} in the inventory, but this is {}",
                                 host.name(), common::format_ipv4(host.address()),
                                 common::format_ipv4(address)));
  }
  for (const StockNetwork& network : networks) {
    import_network(options, network, inventory);
  }
}

}  // namespace overlay::adopt
