#include "io/port_set_update.h"

#include "io/adopted_host_tables.h"
#include "io/bridge_port_sets.h"

namespace overlay::io {

nftables::Batch make_port_set_update(const TableBackup& tables, const LinkTable& links) {
  using namespace port_sets;
  nftables::Batch batch(kAdoptedTableName);
  if (tables.has_rule_with_set(kAdoptedBridges.name)) {
    return batch;
  }
  const Keys adopted_bridges = tables.list_keys(kAdoptedBridges.name);
  const Keys open_bridges = tables.list_keys(kOpenBridges.name);
  const Keys attached_ports = tables.list_keys(kAttachedPorts.name);
  const Keys new_ports = tables.list_keys(kNewPorts.name);
  const Keys open_ports = tables.list_keys(kOpenPorts.name);
  Keys blocked_ports;
  Keys unblocked_ports;
  Keys opened_ports;
  Keys opened_taps;
  for (const auto& [ifindex, link] : links.get_links()) {
    const LinkTable::Link* bridge = links.find_link(link.master_ifindex);
    const std::string port = make_key(ifindex);
    if (bridge == nullptr || attached_ports.contains(port)) {
      continue;
    }
    if (const std::string name = make_key(bridge->name); adopted_bridges.contains(name)) {
      if (!new_ports.contains(port)) {
        blocked_ports.insert(port);
      }
    } else if (open_bridges.contains(name)) {
      if (new_ports.contains(port)) {
        unblocked_ports.insert(port);
      }
      if (!open_ports.contains(port)) {
        opened_ports.insert(port);
        if (link.kind == "tun") {
          opened_taps.insert(port);
        }
      }
    }
  }
  add_elements(batch, kNewPorts, blocked_ports);
  remove_elements(batch, kNewPorts, unblocked_ports);
  add_elements(batch, kOpenPorts, opened_ports);
  add_elements(batch, kOpenTaps, opened_taps);
  return batch;
}

}  // namespace overlay::io
