#include "daemon/membership/table_set.h"

#include <algorithm>
#include <functional>
#include <set>

#include "protocol/membership/held_port.h"
#include "wire/udp_port.h"

namespace overlay::daemon {

void TableSet::apply_update(const schema::TableUpdate& update) {
  if (update.is_snapshot()) {
    // A controller does not know them.
    auto retired_moves = std::move(retired_moves_);
    *this = TableSet();
    retired_moves_ = std::move(retired_moves);
    is_loaded_ = true;
  }
  for (const schema::MoveReport& move : update.retired_moves()) {
    retired_moves_[{move.vm().vni(), move.vm().mac()}] = move;
  }
  revision_ = update.revision();
  if (update.has_witness_list()) {
    witness_list_ = update.witness_list();
  }
  for (const uint32_t address : update.removed_hosts()) {
    hosts_.erase(address);
  }
  for (const uint32_t vni : update.removed_networks()) {
    networks_.erase(vni);
  }
  for (const schema::VmKey& key : update.removed_vms()) {
    vms_.erase({key.vni(), key.mac()});
  }
  for (const schema::Host& host : update.hosts()) {
    hosts_[host.address()] = host;
  }
  for (const schema::Network& network : update.networks()) {
    networks_[network.vni()] = network;
  }
  for (const schema::Vm& vm : update.vms()) {
    vms_[{vm.vni(), vm.mac()}] = vm;
  }
}

schema::TableUpdate TableSet::apply_resumption(schema::TableUpdate update) {
  for (const uint32_t vni : update.removed_networks()) {
    for (auto vm = vms_.lower_bound({vni, 0}); vm != vms_.end() && vm->first.first == vni; ++vm) {
      schema::VmKey& key = *update.add_removed_vms();
      key.set_vni(vni);
      key.set_mac(vm->first.second);
    }
  }
  apply_update(update);
  // The update has the record of this host, which may have neither a VM nor a witness.
  std::set<uint32_t> addresses;
  for (const schema::Host& host : update.hosts()) {
    addresses.insert(host.address());
  }
  for (const schema::Witness& witness : witness_list_.witnesses()) {
    addresses.insert(witness.address());
  }
  for (const auto& [identifier, vm] : vms_) {
    addresses.insert({vm.host_address(), vm.next_host_address(), vm.previous_host_address()});
    addresses.insert(vm.former_host_addresses().begin(), vm.former_host_addresses().end());
    addresses.insert(vm.relay_host_addresses().begin(), vm.relay_host_addresses().end());
  }
  for (const auto& [address, host] : hosts_) {
    if (!addresses.contains(address)) {
      update.add_removed_hosts(address);
    }
  }
  for (const uint32_t address : update.removed_hosts()) {
    hosts_.erase(address);
  }
  return update;
}

schema::TableUpdate TableSet::make_snapshot() const {
  schema::TableUpdate snapshot;
  snapshot.set_revision(revision_);
  snapshot.set_is_snapshot(true);
  *snapshot.mutable_witness_list() = witness_list_;
  for (const auto& [address, host] : hosts_) {
    *snapshot.add_hosts() = host;
  }
  for (const auto& [vni, network] : networks_) {
    *snapshot.add_networks() = network;
  }
  for (const auto& [identifier, vm] : vms_) {
    *snapshot.add_vms() = vm;
  }
  add_retired_moves(snapshot);
  return snapshot;
}

void TableSet::add_retired_moves(schema::TableUpdate& update) const {
  for (const auto& [identifier, move] : retired_moves_) {
    *update.add_retired_moves() = move;
  }
}

bool TableSet::set_retired_moves(const std::vector<schema::MoveReport>& reports) {
  auto earlier_moves = std::exchange(retired_moves_, {});
  bool has_new_move = false;
  for (const schema::MoveReport& move : reports) {
    if (move.progress() >= schema::MOVE_PROGRESS_RETIRED) {
      const VmIdentifier vm = {move.vm().vni(), move.vm().mac()};
      retired_moves_[vm] = move;
      has_new_move |= earlier_moves[vm].location_version() != move.location_version();
    }
  }
  return has_new_move;
}

bool TableSet::is_repeated_by(const schema::TableUpdate& update) const {
  const auto is_equal = [](const auto& left, const auto& right) {
    return left.SerializeAsString() == right.SerializeAsString();
  };
  const auto has_entries = [&](const auto& table, const auto& entries, auto get_key) {
    return std::cmp_equal(table.size(), entries.size()) &&
           std::ranges::all_of(entries, [&](const auto& entry) {
             const auto known = table.find(std::invoke(get_key, entry));
             return known != table.end() && is_equal(known->second, entry);
           });
  };
  return is_loaded_ && update.is_snapshot() && update.revision() == revision_ &&
         is_equal(update.witness_list(), witness_list_) &&
         has_entries(hosts_, update.hosts(), &schema::Host::address) &&
         has_entries(networks_, update.networks(), &schema::Network::vni) &&
         has_entries(vms_, update.vms(),
                     [](const schema::Vm& vm) { return VmIdentifier(vm.vni(), vm.mac()); });
}

bool TableSet::has_unmanaged_peer() const {
  return std::ranges::any_of(vms_, [&](const auto& entry) {
    return is_unmanaged(entry.second.host_address()) ||
           is_unmanaged(entry.second.previous_host_address());
  });
}

void TableSet::add_held_ports(schema::Hello& hello) const {
  const auto host = std::ranges::find_if(
      hosts_, [&](const auto& entry) { return entry.second.name() == hello.host_name(); });
  if (host == hosts_.end()) {
    return;
  }
  *hello.mutable_held_host() = host->second;
  if (!host->second.reports_ports()) {
    return;
  }
  schema::PortReport& report = *hello.mutable_held_ports();
  for (const auto& [key, vm] : vms_) {
    const uint32_t address =
        vm.next_host_address() != 0 ? vm.next_host_address() : vm.host_address();
    if (address == host->first && vm.port_type() == schema::PORT_TYPE_ADOPTED) {
      *report.add_ports() = protocol::make_held_port(vm);
    }
  }
}

uint16_t TableSet::get_vxlan_port() const {
  return wire::resolve_vxlan_port(hosts_.empty() ? 0 : hosts_.begin()->second.vxlan_port());
}

const schema::Host* TableSet::find_exempt_peer() const {
  for (const auto& [address, host] : hosts_) {
    if (host.exempt() && std::ranges::any_of(vms_, [&, address = address](const auto& entry) {
          return entry.second.host_address() == address;
        })) {
      return &host;
    }
  }
  return nullptr;
}

}  // namespace overlay::daemon
