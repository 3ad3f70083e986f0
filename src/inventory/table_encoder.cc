#include "inventory/table_encoder.h"

namespace overlay::inventory {
namespace {

void add_removed_vm(schema::TableUpdate& update, uint32_t vni, uint64_t mac) {
  schema::VmKey& key = *update.add_removed_vms();
  key.set_vni(vni);
  key.set_mac(mac);
}

/// The dirty networks that the host has or had, found from the smaller side.
absl::InlinedVector<uint32_t, 8> find_dirty_vnis(const HostEntry& host, const DirtyKeys& dirty_keys,
                                                 const SentKeys& sent_keys) {
  absl::InlinedVector<uint32_t, 8> vnis;
  if (dirty_keys.networks.size() * 4 < host.vnis.size()) {
    for (const auto& [vni, dirty] : dirty_keys.networks) {
      if (host.vnis.contains(vni) || sent_keys.vnis.contains(vni)) {
        vnis.push_back(vni);
      }
    }
    return vnis;
  }
  std::ranges::set_union(host.vnis, sent_keys.vnis, std::back_inserter(vnis));
  const auto is_clean = [&](uint32_t vni) { return !dirty_keys.networks.contains(vni); };
  vnis.erase(std::remove_if(vnis.begin(), vnis.end(), is_clean), vnis.end());
  return vnis;
}

}  // namespace

TableEncoder::TableEncoder(const Inventory& inventory) : inventory_(inventory) {
  for (const auto& [name, move] : inventory.get_moves()) {
    if (const schema::Vm& vm = *inventory.find_vm(name); has_old_device(vm)) {
      distinct_views_.emplace(vm.vni(), get_initial_location(vm));
    }
  }
}

std::string TableEncoder::encode_snapshot(const HostEntry& host, SentKeys& sent_keys) {
  schema::TableUpdate header;
  header.set_revision(inventory_.get_revision());
  header.set_is_snapshot(true);
  std::string output = header.SerializeAsString();
  const uint32_t address = host.host.address();
  sent_keys = {.vnis = host.vnis, .hosts = {address}};
  append_host(address, output);
  for (const uint32_t vni : host.vnis) {
    append_network(vni, nullptr, address, sent_keys, output);
  }
  append_witness_list(host, sent_keys, output);
  return output;
}

std::optional<std::string> TableEncoder::encode_delta(const HostEntry& host,
                                                      const DirtyKeys& dirty_keys,
                                                      SentKeys& sent_keys) {
  std::string output;
  schema::TableUpdate header;
  for (const uint32_t address : dirty_keys.hosts) {
    if (!sent_keys.hosts.contains(address)) {
      continue;
    }
    if (inventory_.find_host(address) != nullptr) {
      append_host(address, output);
    } else {
      header.add_removed_hosts(address);
      sent_keys.hosts.erase(address);
    }
  }

  for (const uint32_t vni : find_dirty_vnis(host, dirty_keys, sent_keys)) {
    const DirtyKeys::Network& dirty = dirty_keys.networks.at(vni);
    if (host.vnis.contains(vni)) {
      const bool is_new = sent_keys.vnis.insert(vni).second;
      append_network(vni, is_new ? nullptr : &dirty, host.host.address(), sent_keys, output);
      continue;
    }
    sent_keys.vnis.erase(vni);
    header.add_removed_networks(vni);
    std::set<uint64_t> macs = dirty.macs;
    if (const NetworkEntry* network = inventory_.find_network(vni)) {
      for (const auto& [mac, vm] : network->vms_by_mac) {
        macs.insert(mac);
      }
    }
    for (const uint64_t mac : macs) {
      add_removed_vm(header, vni, mac);
    }
  }

  append_witness_list(host, sent_keys, output);

  if (output.empty() && header.ByteSizeLong() == 0) {
    return std::nullopt;
  }
  header.set_revision(inventory_.get_revision());
  header.AppendToString(&output);
  return output;
}

TableEncoder::Fragment TableEncoder::encode_network(const NetworkEntry& network,
                                                    const DirtyKeys::Network* dirty,
                                                    uint32_t receiver_address) const {
  schema::TableUpdate update;
  AddressSet addresses;
  const auto add_vm = [&](const schema::Vm& vm) {
    schema::Vm& copy = *update.add_vms() = vm;
    const auto locations = get_locations(vm);
    if (has_old_device(vm) && std::ranges::count(locations, receiver_address) != 0) {
      copy.set_port_type(get_port_type(vm, receiver_address));
      copy.set_interface(get_interface(vm, receiver_address));
    }
    addresses.insert(locations.begin(), locations.end());
    addresses.insert(vm.former_host_addresses().begin(), vm.former_host_addresses().end());
    addresses.insert(vm.relay_host_addresses().begin(), vm.relay_host_addresses().end());
  };
  if (dirty == nullptr || dirty->is_record_dirty) {
    *update.add_networks() = network.network;
  }
  if (dirty == nullptr) {
    for (const auto& [mac, vm] : network.vms_by_mac) {
      add_vm(*vm);
    }
  } else {
    for (const uint64_t mac : dirty->macs) {
      if (const auto vm = network.vms_by_mac.find(mac); vm != network.vms_by_mac.end()) {
        add_vm(*vm->second);
      } else {
        add_removed_vm(update, network.network.vni(), mac);
      }
    }
  }
  return {update.SerializeAsString(), {addresses.begin(), addresses.end()}};
}

void TableEncoder::append_network(uint32_t vni, const DirtyKeys::Network* dirty,
                                  uint32_t receiver_address, SentKeys& sent_keys,
                                  std::string& output) {
  FragmentCache unshared_cache;
  FragmentCache& shared_cache = dirty == nullptr ? whole_networks_ : network_deltas_;
  FragmentCache& cache =
      distinct_views_.contains({vni, receiver_address}) ? unshared_cache : shared_cache;
  const auto [entry, is_new] = cache.try_emplace(vni);
  if (is_new) {
    entry->second = encode_network(*inventory_.find_network(vni), dirty, receiver_address);
  }
  output += entry->second.encoding;
  for (const uint32_t address : entry->second.host_addresses) {
    if (sent_keys.hosts.insert(address).second) {
      append_host(address, output);
    }
  }
}

// The list includes the host itself, so it reaches every revision that its witnesses require.
void TableEncoder::append_witness_list(const HostEntry& host, SentKeys& sent_keys,
                                       std::string& output) {
  schema::TableUpdate update;
  *update.mutable_witness_list() = inventory_.make_witness_list(host);
  std::string encoding = update.SerializeAsString();
  if (encoding == sent_keys.witness_list) {
    return;
  }
  output += encoding;
  sent_keys.witness_list = std::move(encoding);
  for (const schema::Witness& witness : update.witness_list().witnesses()) {
    if (sent_keys.hosts.insert(witness.address()).second) {
      append_host(witness.address(), output);
    }
  }
}

void TableEncoder::append_host(uint32_t address, std::string& output) {
  const auto [entry, is_new] = encoded_hosts_.try_emplace(address);
  if (is_new) {
    schema::TableUpdate update;
    *update.add_hosts() = inventory_.find_host(address)->host;
    entry->second = update.SerializeAsString();
  }
  output += entry->second;
}

}  // namespace overlay::inventory
