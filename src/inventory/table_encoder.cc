#include "inventory/table_encoder.h"

namespace overlay::inventory {
namespace {

/// A network with fewer hosts is encoded for each of them.
constexpr size_t kMinCachedMemberCount = 8;
/// For one network. Hosts that resume can each start from another revision.
constexpr size_t kMaxFragmentCount = 16;

void add_removed_vm(schema::TableUpdate& update, uint32_t vni, uint64_t mac) {
  schema::VmKey& key = *update.add_removed_vms();
  key.set_vni(vni);
  key.set_mac(mac);
}

std::set<uint64_t> collect_macs(std::span<const ChangeJournal::NetworkChange> changes) {
  std::set<uint64_t> macs;
  for (const ChangeJournal::NetworkChange& change : changes) {
    macs.insert(change.mac);
  }
  return macs;
}

/// Returns the networks that `host` has left, and removes them from `sent_keys`.
std::vector<uint32_t> extract_left_vnis(const HostEntry& host, SentKeys& sent_keys) {
  std::vector<uint32_t> vnis;
  std::ranges::set_difference(sent_keys.vnis, host.vnis, std::back_inserter(vnis));
  for (const uint32_t vni : vnis) {
    sent_keys.vnis.erase(vni);
  }
  return vnis;
}

bool has_host(const SentKeys& sent_keys, uint32_t index) {
  return index < sent_keys.hosts.size() && sent_keys.hosts[index];
}

void insert_host(SentKeys& sent_keys, uint32_t index) {
  sent_keys.hosts.resize(std::max<size_t>(sent_keys.hosts.size(), index + 1));
  sent_keys.hosts[index] = true;
}

}  // namespace

void TableEncoder::record_change(const DirtyKeys& dirty_keys) {
  journal_.record_change(inventory_, dirty_keys);
  distinct_views_.reset();
  for (const auto& [vni, dirty] : dirty_keys.networks) {
    fragments_.erase(vni);
  }
  for (const uint32_t address : dirty_keys.hosts) {
    hosts_[get_host_index(address)].encoding.clear();
  }
}

std::string TableEncoder::encode_snapshot(const HostEntry& host, SentKeys& sent_keys) {
  schema::TableUpdate header;
  header.set_revision(inventory_.get_revision());
  header.set_is_snapshot(true);
  std::string output = header.SerializeAsString();
  sent_keys = {.revision = header.revision()};
  append_host_if_unsent(get_host_index(host.host.address()), sent_keys, output);
  append_networks(host, sent_keys, output);
  append_witness_list(host, sent_keys, output);
  return output;
}

std::optional<std::string> TableEncoder::encode_resumption(const HostEntry& host, uint64_t revision,
                                                           std::set<uint32_t> vnis,
                                                           SentKeys& sent_keys) {
  if (!journal_.covers_revision(host.host.address(), revision)) {
    return std::nullopt;
  }
  sent_keys = {.revision = revision, .vnis = std::move(vnis)};
  schema::TableUpdate header;
  header.set_revision(inventory_.get_revision());
  for (const uint32_t vni : extract_left_vnis(host, sent_keys)) {
    header.add_removed_networks(vni);
  }
  std::string output = header.SerializeAsString();
  // The host may lack the record of any host that these name.
  append_host_if_unsent(get_host_index(host.host.address()), sent_keys, output);
  append_networks(host, sent_keys, output);
  append_witness_list(host, sent_keys, output);

  // It has those of the unchanged VMs, as of `revision`.
  const SentKeys appended_keys = {.hosts = sent_keys.hosts};
  for (const uint32_t vni : host.vnis) {
    for (const auto& [address, port_count] : inventory_.find_network(vni)->port_counts) {
      insert_host(sent_keys, get_host_index(address));
    }
  }
  for (const uint32_t address : journal_.list_changed_hosts(revision)) {
    if (const uint32_t index = get_host_index(address);
        has_host(sent_keys, index) && !has_host(appended_keys, index)) {
      append_host(index, output);
    }
  }
  sent_keys.revision = header.revision();
  return output;
}

std::optional<TableEncoder::Update> TableEncoder::encode_update(const HostEntry& host,
                                                                SentKeys& sent_keys) {
  if (!journal_.covers_revision(host.host.address(), sent_keys.revision)) {
    return Update{encode_snapshot(host, sent_keys)};
  }
  std::string output;
  schema::TableUpdate header;
  for (const uint32_t address : journal_.list_changed_hosts(sent_keys.revision)) {
    const uint32_t index = get_host_index(address);
    if (!has_host(sent_keys, index)) {
      continue;
    }
    if (inventory_.find_host(address) != nullptr) {
      append_host(index, output);
    } else {
      header.add_removed_hosts(address);
      sent_keys.hosts[index] = false;
    }
  }
  for (const uint32_t vni : extract_left_vnis(host, sent_keys)) {
    header.add_removed_networks(vni);
    std::set<uint64_t> macs = collect_macs(journal_.get_network_changes(vni, sent_keys.revision));
    macs.erase(ChangeJournal::kNetworkRecord);
    if (const NetworkEntry* network = inventory_.find_network(vni)) {
      for (const auto& [mac, vm] : network->vms_by_mac) {
        macs.insert(mac);
      }
    }
    for (const uint64_t mac : macs) {
      add_removed_vm(header, vni, mac);
    }
  }
  append_networks(host, sent_keys, output);
  const bool changes_own_tables =
      !output.empty() || header.ByteSizeLong() != 0 || host.required_revision > sent_keys.revision;
  append_witness_list(host, sent_keys, output);

  sent_keys.revision = inventory_.get_revision();
  if (output.empty() && header.ByteSizeLong() == 0) {
    return std::nullopt;
  }
  header.set_revision(sent_keys.revision);
  header.AppendToString(&output);
  return Update{std::move(output), changes_own_tables};
}

TableEncoder::Fragment TableEncoder::encode_network(const NetworkEntry& network,
                                                    NetworkChanges changes,
                                                    uint32_t receiver_address) {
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
  if (changes.empty()) {
    *update.add_networks() = network.network;
    for (const auto& [mac, vm] : network.vms_by_mac) {
      add_vm(*vm);
    }
  }
  for (const uint64_t mac : collect_macs(changes)) {
    if (mac == ChangeJournal::kNetworkRecord) {
      *update.add_networks() = network.network;
    } else if (const auto vm = network.vms_by_mac.find(mac); vm != network.vms_by_mac.end()) {
      add_vm(*vm->second);
    } else {
      add_removed_vm(update, network.network.vni(), mac);
    }
  }
  Fragment fragment = {update.SerializeAsString()};
  for (const uint32_t address : addresses) {
    fragment.host_indexes.push_back(get_host_index(address));
  }
  return fragment;
}

void TableEncoder::append_network(uint32_t vni, NetworkChanges changes, uint32_t receiver_address,
                                  SentKeys& sent_keys, std::string& output) {
  const NetworkEntry& network = *inventory_.find_network(vni);
  std::map<size_t, Fragment> unshared_cache;
  const bool is_shared = network.port_counts.size() >= kMinCachedMemberCount &&
                         !has_distinct_view(vni, receiver_address);
  std::map<size_t, Fragment>& cache = is_shared ? fragments_[vni] : unshared_cache;
  if (!cache.contains(changes.size())) {
    if (cache.size() == kMaxFragmentCount) {
      cache.clear();
    }
    cache[changes.size()] = encode_network(network, changes, receiver_address);
  }
  const Fragment& fragment = cache.at(changes.size());
  output += fragment.encoding;
  for (const uint32_t index : fragment.host_indexes) {
    append_host_if_unsent(index, sent_keys, output);
  }
}

void TableEncoder::append_networks(const HostEntry& host, SentKeys& sent_keys,
                                   std::string& output) {
  for (const uint32_t vni : host.vnis) {
    if (sent_keys.vnis.insert(vni).second) {
      append_network(vni, {}, host.host.address(), sent_keys, output);
    } else if (const NetworkChanges changes = journal_.get_network_changes(vni, sent_keys.revision);
               !changes.empty()) {
      append_network(vni, changes, host.host.address(), sent_keys, output);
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
    append_host_if_unsent(get_host_index(witness.address()), sent_keys, output);
  }
}

void TableEncoder::append_host(uint32_t index, std::string& output) {
  IndexedHost& host = hosts_[index];
  if (host.encoding.empty()) {
    schema::TableUpdate update;
    *update.add_hosts() = inventory_.find_host(host.address)->host;
    host.encoding = update.SerializeAsString();
  }
  output += host.encoding;
}

void TableEncoder::append_host_if_unsent(uint32_t index, SentKeys& sent_keys, std::string& output) {
  if (!has_host(sent_keys, index)) {
    insert_host(sent_keys, index);
    append_host(index, output);
  }
}

uint32_t TableEncoder::get_host_index(uint32_t address) {
  const auto [entry, is_new] = host_indexes_.try_emplace(address, hosts_.size());
  if (is_new) {
    hosts_.push_back({address});
  }
  return entry->second;
}

bool TableEncoder::has_distinct_view(uint32_t vni, uint32_t address) {
  if (!distinct_views_) {
    distinct_views_.emplace();
    for (const auto& [name, move] : inventory_.get_moves()) {
      if (const schema::Vm& vm = *inventory_.find_vm(name); has_old_device(vm)) {
        distinct_views_->emplace(vm.vni(), get_initial_location(vm));
      }
    }
  }
  return distinct_views_->contains({vni, address});
}

}  // namespace overlay::inventory
