#include "inventory/inventory.h"

#include <algorithm>

#include "inventory/rules.h"
#include "protocol/membership/witness.h"
#include "protocol/migration/move_steps.h"
#include "schema/rule.h"

namespace overlay::inventory {
namespace {

template <typename Map, typename Key>
const typename Map::mapped_type* find_value(const Map& map, const Key& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

schema::VniHistory make_history(const NetworkEntry& entry, uint64_t removal_revision) {
  schema::VniHistory history;
  history.set_vni(entry.network.vni());
  history.set_removal_revision(removal_revision);
  history.mutable_host_addresses()->Add(entry.all_time_members.begin(),
                                        entry.all_time_members.end());
  return history;
}

/// A bijection that separates consecutive addresses, which tend to fail and be restored together.
uint32_t get_ring_position(uint32_t address) { return address * 0x9E3779B1U; }

void set_witness(schema::Witness& witness, const HostEntry& entry) {
  witness.set_address(entry.host.address());
  witness.set_required_revision(entry.required_revision);
}

}  // namespace

absl::InlinedVector<uint32_t, 2> get_locations(const schema::Vm& vm) {
  absl::InlinedVector<uint32_t, 2> locations = {vm.host_address()};
  for (const uint32_t address : {vm.next_host_address(), vm.previous_host_address()}) {
    if (address != 0) {
      locations.push_back(address);
    }
  }
  return locations;
}

std::set<uint32_t> get_member_hosts(const schema::Vm& vm) {
  const auto locations = get_locations(vm);
  std::set<uint32_t> addresses(locations.begin(), locations.end());
  addresses.insert(vm.former_host_addresses().begin(), vm.former_host_addresses().end());
  addresses.insert(vm.relay_host_addresses().begin(), vm.relay_host_addresses().end());
  return addresses;
}

uint32_t get_initial_location(const schema::Vm& vm) {
  return vm.previous_host_address() != 0 ? vm.previous_host_address() : vm.host_address();
}

bool has_old_device(const schema::Vm& vm) {
  return vm.has_old_port_type() || !vm.old_interface().empty();
}

schema::PortType get_port_type(const schema::Vm& vm, uint32_t address) {
  return address == get_final_location(vm) || !vm.has_old_port_type() ? vm.port_type()
                                                                      : vm.old_port_type();
}

const std::string& get_interface(const schema::Vm& vm, uint32_t address) {
  return address == get_final_location(vm) || !has_old_device(vm) ? vm.interface()
                                                                  : vm.old_interface();
}

uint32_t get_final_location(const schema::Vm& vm) {
  return vm.next_host_address() != 0 ? vm.next_host_address() : vm.host_address();
}

void Inventory::apply_change(const schema::InventoryChange& change, DirtyKeys& dirty_keys) {
  revision_ = std::max(revision_, change.revision());
  // A snapshot or a recovery that fills an empty inventory brings its own required revisions.
  const AddressSet affected_hosts = hosts_.empty() ? AddressSet() : find_affected_hosts(change);
  const auto new_addresses = list_new_addresses(change);
  tag_names_.apply_change(change);
  former_host_names_.insert(change.former_host_names().begin(), change.former_host_names().end());
  for (const std::string& name : change.removed_vms()) {
    record_removal(name);
    erase_vm(name, dirty_keys);
    moves_.erase(name);
  }
  for (const schema::Vm& vm : change.vms()) {
    erase_vm(vm.name(), dirty_keys);
  }
  for (const schema::VniHistory& released : change.released_members()) {
    NetworkEntry& network = networks_.at(released.vni());
    for (const uint32_t address : released.host_addresses()) {
      network.all_time_members.erase(address);
    }
    index_former_members(network);
  }
  for (const uint32_t vni : change.removed_networks()) {
    erase_network(vni, dirty_keys);
  }
  for (const std::string& name : change.removed_hosts()) {
    const uint32_t address = hosts_.at(name).host.address();
    end_relays(address, dirty_keys);
    dirty_keys.hosts.insert(address);
    hosts_by_address_.erase(address);
    exempt_addresses_.erase(address);
    witness_ring_.erase(get_ring_position(address));
    hosts_.erase(name);
    former_host_names_.insert(name);
  }
  for (const uint32_t vni : change.released_vnis()) {
    quarantines_.erase(vni);
  }

  for (const schema::Host& host : change.hosts()) {
    HostEntry& entry = hosts_[host.name()];
    entry.host = host;
    former_host_names_.erase(host.name());
    hosts_by_address_[host.address()] = &entry;
    dirty_keys.hosts.insert(host.address());
    if (host.exempt()) {
      exempt_addresses_.insert(host.address());
    } else {
      exempt_addresses_.erase(host.address());
    }
    if (host.unmanaged()) {
      witness_ring_.erase(get_ring_position(host.address()));
    } else {
      witness_ring_[get_ring_position(host.address())] = &entry;
    }
  }
  for (const uint32_t address : affected_hosts) {
    hosts_by_address_.at(address)->required_revision = revision_;
    dirty_keys.affected_hosts.insert(address);
  }
  for (const schema::Witness& witness : change.required_revisions()) {
    hosts_by_address_.at(witness.address())->required_revision = witness.required_revision();
  }
  for (const schema::Acknowledgement& entry : change.acknowledgements()) {
    hosts_by_address_.at(entry.address())->acknowledged_revision = entry.revision();
  }
  for (const schema::Network& network : change.networks()) {
    schema::Network& stored =
        networks_.try_emplace(network.vni(), NetworkEntry{.added_revision = revision_})
            .first->second.network;
    vnis_by_name_.erase(stored.name());
    rule_count_ += measure_rules(network) - measure_rules(stored);
    if (schema::has_denials(network) || schema::has_connection_rules(network)) {
      vnis_with_rules_.insert(network.vni());
    } else {
      vnis_with_rules_.erase(network.vni());
    }
    stored = network;
    dirty_keys.networks[network.vni()].is_record_dirty = true;
  }
  for (const schema::Network& network : change.networks()) {
    vnis_by_name_[network.name()] = network.vni();
  }
  for (const schema::Vm& vm : change.vms()) {
    insert_vm(vm, dirty_keys);
  }
  for (const auto& [host_address, address] : new_addresses) {
    record_taken_address(host_address, address);
  }
  for (const schema::Move& move : change.moves()) {
    moves_[move.vm_name()] = move;
  }
  for (const schema::VniHistory& history : change.histories()) {
    if (history.removal_revision() != 0) {
      quarantines_[history.vni()] = history;
    } else {
      NetworkEntry& network = networks_.at(history.vni());
      network.all_time_members.insert(history.host_addresses().begin(),
                                      history.host_addresses().end());
      if (history.added_revision() != 0) {
        network.added_revision = history.added_revision();
      }
      index_former_members(network);
    }
  }
}

std::vector<std::pair<uint32_t, schema::TakenAddress>> Inventory::list_new_addresses(
    const schema::InventoryChange& change) const {
  std::vector<std::pair<uint32_t, schema::TakenAddress>> addresses;
  for (const schema::Vm& vm : change.vms()) {
    if (vm.is_gateway() || !networks_.contains(vm.vni())) {
      continue;
    }
    const schema::Vm* old_vm = find_vm(vm.vni(), vm.mac());
    for (const uint32_t host_address : get_locations(vm)) {
      const bool was_on_host =
          old_vm != nullptr && std::ranges::count(get_locations(*old_vm), host_address) != 0;
      const auto add_address = [&](uint64_t mac) {
        schema::TakenAddress& address =
            addresses.emplace_back(host_address, schema::TakenAddress()).second;
        address.set_vni(vm.vni());
        address.set_mac(mac);
        address.set_revision(revision_);
      };
      if (!was_on_host) {
        add_address(vm.mac());
      }
      for (const uint64_t mac : vm.extra_macs()) {
        if (!was_on_host || std::ranges::count(old_vm->extra_macs(), mac) == 0) {
          add_address(mac);
        }
      }
    }
  }
  return addresses;
}

void Inventory::record_taken_address(uint32_t host_address, const schema::TakenAddress& address) {
  const NetworkEntry& network = networks_.at(address.vni());
  const auto is_gateway_on_host = [&](const schema::Vm* vm) {
    return vm->is_gateway() && std::ranges::count(get_locations(*vm), host_address) != 0;
  };
  if (!hosts_by_address_.at(host_address)->host.unmanaged() ||
      !schema::has_denials(network.network) ||
      std::ranges::none_of(network.vms_with_extra_addresses, is_gateway_on_host)) {
    return;
  }
  for (const auto& [member_address, port_count] : network.port_counts) {
    std::vector<schema::TakenAddress>& addresses =
        hosts_by_address_.at(member_address)->taken_addresses;
    addresses.push_back(address);
    if (addresses.size() > protocol::kMaxTakenAddressCount) {
      addresses.erase(addresses.begin());
      addresses.front().clear_vni();
      addresses.front().clear_mac();
    }
  }
}

void Inventory::record_removal(const std::string& vm_name) {
  // A host keeps a removed VM's connections for 10 s, in which a cloud removes fewer VMs than this.
  constexpr size_t kMaxRemovalCount = 2048;
  if (const schema::Vm* vm = find_vm(vm_name);
      vm != nullptr && vm->guest_id() != 0 && networks_.at(vm->vni()).network.stateful()) {
    last_hosts_.push_front({{vm->vni(), vm->mac(), vm->guest_id()}, vm->host_address()});
    last_hosts_.resize(std::min(last_hosts_.size(), kMaxRemovalCount));
  }
}

void Inventory::insert_vm(const schema::Vm& vm, DirtyKeys& dirty_keys) {
  schema::Vm& stored = vms_[vm.name()] = vm;
  for (const uint32_t address : vm.relay_host_addresses()) {
    if (!hosts_by_address_.contains(address)) {
      protocol::remove_relay_host(stored, address);
    }
  }
  if (vm.awaited_revision() != 0) {
    awaiting_vms_.insert(vm.name());
  }
  NetworkEntry& network = networks_.at(vm.vni());
  network.vms_by_mac[vm.mac()] = &stored;
  extra_mac_count_ += vm.extra_macs_size();
  if (vm.is_gateway() || !vm.extra_macs().empty()) {
    network.vms_with_extra_addresses.insert(&stored);
  }
  for (const uint32_t address : get_member_hosts(stored)) {
    ++network.port_counts[address];
    dirty_keys.port_hosts.insert(address);
    network.all_time_members.insert(address);
    hosts_by_address_.at(address)->vnis.insert(vm.vni());
  }
  index_former_members(network);
  const auto locations = get_locations(vm);
  for (const uint32_t address : locations) {
    if (!get_interface(vm, address).empty()) {
      hosts_by_address_.at(address)->interfaces[get_interface(vm, address)] = &stored;
    }
  }
  if (protocol::get_move_phase(vm) == protocol::MovePhase::kRetired) {
    retired_vms_.insert(vm.name());
  }
  if (locations.size() == 1) {
    moves_.erase(vm.name());
  }
  dirty_keys.networks[vm.vni()].macs.insert(vm.mac());
}

void Inventory::erase_vm(const std::string& name, DirtyKeys& dirty_keys) {
  const auto entry = vms_.find(name);
  if (entry == vms_.end()) {
    return;
  }
  const schema::Vm& vm = entry->second;
  NetworkEntry& network = networks_.at(vm.vni());
  network.vms_by_mac.erase(vm.mac());
  extra_mac_count_ -= vm.extra_macs_size();
  network.vms_with_extra_addresses.erase(&vm);
  for (const uint32_t address : get_locations(vm)) {
    hosts_by_address_.at(address)->interfaces.erase(get_interface(vm, address));
  }
  retired_vms_.erase(name);
  awaiting_vms_.erase(name);
  for (const uint32_t address : get_member_hosts(vm)) {
    HostEntry& host = *hosts_by_address_.at(address);
    dirty_keys.port_hosts.insert(address);
    if (--network.port_counts[address] == 0) {
      network.port_counts.erase(address);
      host.vnis.erase(vm.vni());
    }
  }
  index_former_members(network);
  dirty_keys.networks[vm.vni()].macs.insert(vm.mac());
  vms_.erase(entry);
}

void Inventory::index_former_members(const NetworkEntry& network) {
  if (network.all_time_members.size() != network.port_counts.size()) {
    vnis_with_former_members_.insert(network.network.vni());
  } else {
    vnis_with_former_members_.erase(network.network.vni());
  }
}

void Inventory::end_relays(uint32_t address, DirtyKeys& dirty_keys) {
  for (const std::string& name : std::vector(awaiting_vms_.begin(), awaiting_vms_.end())) {
    if (std::ranges::count(vms_.at(name).relay_host_addresses(), address) != 0) {
      schema::Vm vm = vms_.at(name);
      protocol::remove_relay_host(vm, address);
      erase_vm(name, dirty_keys);
      insert_vm(vm, dirty_keys);
    }
  }
}

void Inventory::erase_network(uint32_t vni, DirtyKeys& dirty_keys) {
  const NetworkEntry& entry = networks_.at(vni);
  if (!entry.all_time_members.empty()) {
    quarantines_[vni] = make_history(entry, revision_);
  }
  dirty_keys.networks[vni].is_record_dirty = true;
  vnis_by_name_.erase(entry.network.name());
  rule_count_ -= measure_rules(entry.network);
  vnis_with_rules_.erase(vni);
  vnis_with_former_members_.erase(vni);
  networks_.erase(vni);
}

schema::InventoryChange Inventory::make_snapshot() const {
  schema::InventoryChange snapshot;
  snapshot.set_revision(revision_);
  for (const auto& [name, entry] : hosts_) {
    *snapshot.add_hosts() = entry.host;
    set_witness(*snapshot.add_required_revisions(), entry);
    if (entry.acknowledged_revision != 0) {
      schema::Acknowledgement& acknowledgement = *snapshot.add_acknowledgements();
      acknowledgement.set_address(entry.host.address());
      acknowledgement.set_revision(entry.acknowledged_revision);
    }
  }
  for (const auto& [vni, entry] : networks_) {
    *snapshot.add_networks() = entry.network;
    if (entry.all_time_members.size() != entry.port_counts.size() ||
        vnis_with_rules_.contains(vni)) {
      schema::VniHistory& history = *snapshot.add_histories() = make_history(entry, 0);
      history.set_added_revision(vnis_with_rules_.contains(vni) ? entry.added_revision : 0);
    }
  }
  for (const auto& [name, vm] : vms_) {
    *snapshot.add_vms() = vm;
  }
  for (const auto& [name, move] : moves_) {
    *snapshot.add_moves() = move;
  }
  for (const auto& [vni, history] : quarantines_) {
    *snapshot.add_histories() = history;
  }
  snapshot.mutable_former_host_names()->Add(former_host_names_.begin(), former_host_names_.end());
  *snapshot.mutable_tag_names() = tag_names_.make_list();
  return snapshot;
}

schema::InventorySpec Inventory::make_spec() const {
  std::set<uint32_t> vnis;
  for (const auto& [vni, entry] : networks_) {
    vnis.insert(vni);
  }
  schema::InventorySpec spec = make_spec(vnis);
  *spec.mutable_tag_names() = tag_names_.make_list();
  return spec;
}

schema::InventorySpec Inventory::make_spec(const std::set<uint32_t>& vnis) const {
  schema::InventorySpec spec;
  for (const auto& [name, entry] : hosts_) {
    *spec.add_hosts() = entry.host;
  }
  for (const uint32_t vni : vnis) {
    const NetworkEntry* entry = find_network(vni);
    if (entry == nullptr) {
      continue;
    }
    *spec.add_networks() = entry->network;
    for (const auto& [mac, vm] : entry->vms_by_mac) {
      schema::VmSpec& vm_spec = *spec.add_vms();
      *vm_spec.mutable_vm() = *vm;
      vm_spec.set_network(entry->network.name());
      vm_spec.set_host(hosts_by_address_.at(get_final_location(*vm))->host.name());
    }
  }
  std::sort(spec.mutable_networks()->pointer_begin(), spec.mutable_networks()->pointer_end(),
            [](const auto* left, const auto* right) { return left->name() < right->name(); });
  std::sort(
      spec.mutable_vms()->pointer_begin(), spec.mutable_vms()->pointer_end(),
      [](const auto* left, const auto* right) { return left->vm().name() < right->vm().name(); });
  return spec;
}

AddressSet Inventory::find_affected_hosts(const schema::InventoryChange& change) const {
  AddressSet addresses;
  absl::flat_hash_set<uint32_t> vnis(change.removed_networks().begin(),
                                     change.removed_networks().end());
  const auto add_networks_of_host = [&](const std::string& name) {
    if (const HostEntry* host = find_host(name)) {
      vnis.insert(host->vnis.begin(), host->vnis.end());
    }
  };
  const auto add_network_of_vm = [&](const std::string& name) {
    if (const schema::Vm* vm = find_vm(name)) {
      vnis.insert(vm->vni());
    }
  };
  std::ranges::for_each(change.removed_hosts(), add_networks_of_host);
  std::ranges::for_each(change.removed_vms(), add_network_of_vm);
  for (const schema::Host& host : change.hosts()) {
    add_networks_of_host(host.name());
  }
  for (const schema::Network& network : change.networks()) {
    vnis.insert(network.vni());
  }
  for (const schema::Vm& vm : change.vms()) {
    add_network_of_vm(vm.name());
    vnis.insert(vm.vni());
    const auto locations = get_locations(vm);
    addresses.insert(locations.begin(), locations.end());
  }
  for (const uint32_t vni : vnis) {
    if (const NetworkEntry* network = find_network(vni)) {
      addresses.reserve(addresses.size() + network->port_counts.size());
      for (const auto& [address, port_count] : network->port_counts) {
        addresses.insert(address);
      }
    }
  }
  for (const std::string& name : change.removed_hosts()) {
    addresses.erase(hosts_.at(name).host.address());
  }
  for (const schema::Host& host : change.hosts()) {
    addresses.insert(host.address());
  }
  return addresses;
}

AddressSet Inventory::find_peers(const HostEntry& host) const {
  AddressSet peers;
  for (const uint32_t vni : host.vnis) {
    for (const auto& [address, port_count] : networks_.at(vni).port_counts) {
      peers.insert(address);
    }
  }
  peers.erase(host.host.address());
  return peers;
}

std::vector<const HostEntry*> Inventory::list_unmanaged_members(uint32_t vni) const {
  std::vector<const HostEntry*> hosts;
  if (const NetworkEntry* network = find_network(vni)) {
    for (const auto& [address, port_count] : network->port_counts) {
      if (const HostEntry* host = hosts_by_address_.at(address); host->host.unmanaged()) {
        hosts.push_back(host);
      }
    }
  }
  return hosts;
}

RevisionVerifier Inventory::find_witnesses(const HostEntry& host) const {
  constexpr size_t kNeighborCountPerSide = 2;
  RevisionVerifier list;
  auto entry = witness_ring_.find(get_ring_position(host.host.address()));
  if (entry == witness_ring_.end()) {
    return list;
  }
  for (size_t step = 0; step < kNeighborCountPerSide; ++step) {
    entry = std::prev(entry == witness_ring_.begin() ? witness_ring_.end() : entry);
  }
  const size_t count = std::min(2 * kNeighborCountPerSide + 1, witness_ring_.size());
  for (size_t index = 0; index < count; ++index) {
    list.push_back(entry->second);
    entry = std::next(entry) == witness_ring_.end() ? witness_ring_.begin() : std::next(entry);
  }
  return list;
}

schema::WitnessList Inventory::make_witness_list(const HostEntry& host) const {
  schema::WitnessList list;
  for (const HostEntry* witness : find_witnesses(host)) {
    schema::Witness& entry = *list.add_witnesses();
    set_witness(entry, *witness);
    entry.mutable_taken_addresses()->Add(witness->taken_addresses.begin(),
                                         witness->taken_addresses.end());
  }
  return list;
}

const HostEntry* Inventory::find_host(const std::string& name) const {
  return find_value(hosts_, name);
}

const HostEntry* Inventory::find_host(uint32_t address) const {
  const auto* host = find_value(hosts_by_address_, address);
  return host != nullptr ? *host : nullptr;
}

const NetworkEntry* Inventory::find_network(const std::string& name) const {
  const uint32_t* vni = find_value(vnis_by_name_, name);
  return vni != nullptr ? find_network(*vni) : nullptr;
}

const NetworkEntry* Inventory::find_network(uint32_t vni) const {
  return find_value(networks_, vni);
}

const schema::Vm* Inventory::find_vm(const std::string& name) const {
  return find_value(vms_, name);
}

const schema::Vm* Inventory::find_vm(uint32_t vni, uint64_t mac) const {
  const NetworkEntry* network = find_network(vni);
  const auto* vm = network != nullptr ? find_value(network->vms_by_mac, mac) : nullptr;
  return vm != nullptr ? *vm : nullptr;
}

const HostEntry* Inventory::find_last_host(const schema::Vm& vm) const {
  const auto removal = std::ranges::find(last_hosts_, std::tuple(vm.vni(), vm.mac(), vm.guest_id()),
                                         [](const auto& entry) { return entry.first; });
  return removal != last_hosts_.end() ? find_host(removal->second) : nullptr;
}

}  // namespace overlay::inventory
