#include "daemon/policy/policy_store.h"

#include <fmt/format.h>

#include "bridge/fast_path/receive_map_access.h"
#include "bridge/steering.h"
#include "daemon/event_loop.h"
#include "daemon/local_vms.h"
#include "io/mapping.h"
#include "policy/connection_transfer.h"

namespace overlay::daemon {
namespace {

using bridge::PolicyBlocks;
using policy::ConnectionTable;

/// The frames that are late for a moved VM are judged for this long.
constexpr protocol::Duration kRetentionTime = std::chrono::seconds(10);
/// policy::kLearning ends at the first periodic call after this time.
constexpr protocol::Duration kLearningTime = std::chrono::seconds(1);
/// The worker forwards between two batches.
constexpr ptrdiff_t kProbeBatchSize = 128;
/// A sweep takes about 0.1 ms.
constexpr size_t kSweptTableCount = 4;

uint64_t get_time_ns() { return get_monotonic_time().time_since_epoch().count(); }

/// Returns 0 if `owner` has no block.
bridge::BlockId find_block(const std::map<bridge::BlockId, PolicyBlocks::Owner>& block_owners,
                           const PolicyBlocks::Owner& owner) {
  const auto entry =
      std::ranges::find_if(block_owners, [&](const auto& entry) { return entry.second == owner; });
  return entry != block_owners.end() ? entry->first : 0;
}

std::shared_ptr<ConnectionTable> map_table_file(const std::filesystem::path& path) {
  std::filesystem::create_directory(path.parent_path());
  return std::reinterpret_pointer_cast<ConnectionTable>(
      std::shared_ptr<uint8_t>(io::map_allocated_file(path, sizeof(ConnectionTable))));
}

void copy_connections(const ConnectionTable& source, ConnectionTable& destination) {
  import_connections(destination, export_connections(source, get_time_ns()), get_time_ns());
}

}  // namespace

PolicyStore::Classifier::Classifier(int program)
    : map_id(bridge::find_receive_map_id(program)), blocks(program) {}

PolicyStore::PolicyStore(const std::filesystem::path& runtime_directory, wire::Ipv4Address address,
                         datapath::ConnectionTables& registry, WorkerCalls workers)
    : directory_(runtime_directory / "connections-v1"),
      address_(address),
      registry_(registry),
      workers_(std::move(workers)),
      cleanup_time_(get_monotonic_time() + kRetentionTime) {}

void PolicyStore::follow_tables(const schema::TableUpdate& update, const TableSet& tables) {
  std::set<uint32_t> vnis = update.is_snapshot() ? list_vnis() : std::set<uint32_t>();
  vnis.insert(update.removed_networks().begin(), update.removed_networks().end());
  for (const schema::Network& network : update.networks()) {
    vnis.insert(network.vni());
  }
  const std::set<uint32_t> rewritten_vnis = vnis;
  const auto is_known = [&](uint32_t vni, wire::MacAddress mac) {
    const auto network = networks_.find(vni);
    return network != networks_.end() && network->second.vms.contains(mac);
  };
  for (const schema::VmKey& key : update.removed_vms()) {
    if (is_known(key.vni(), key.mac())) {
      vnis.insert(key.vni());
    }
  }
  for (const schema::Vm& vm : update.vms()) {
    if (has_port_on_host(vm, address_) || is_known(vm.vni(), vm.mac())) {
      vnis.insert(vm.vni());
    }
  }
  for (const uint32_t vni : vnis) {
    read_network(vni, rewritten_vnis.contains(vni), tables);
  }
  update_networks(vnis);
  if (!std::exchange(has_tables_, true)) {
    remove_inherited_rules();
  }
}

void PolicyStore::remove_inherited_rules() {
  if (has_tables_ && classifier_ && classifier_->publisher) {
    classifier_->publisher->remove_inherited_networks(get_monotonic_time());
  }
  cleanup_time_ = get_monotonic_time() + kRetentionTime;
}

void PolicyStore::read_network(uint32_t vni, bool may_have_new_rules, const TableSet& tables) {
  auto old_node = networks_.extract(vni);
  Network old = old_node ? std::move(old_node.mapped()) : Network();
  Network network;
  unrestricted_vnis_.erase(vni);
  if (const auto entry = tables.get_networks().find(vni); entry != tables.get_networks().end()) {
    network.name = entry->second.name();
    network.policy = old_node && !may_have_new_rules ? old.policy : policy::Policy(entry->second);
    if (!network.policy.has_rules()) {
      unrestricted_vnis_.insert(vni);
    }
  }
  for (auto entry = tables.get_vms().lower_bound({vni, 0});
       network.policy.has_rules() && entry != tables.get_vms().end() && entry->first.first == vni;
       ++entry) {
    const schema::Vm& vm = entry->second;
    if (!has_port_on_host(vm, address_)) {
      continue;
    }
    LocalVm& local =
        network.vms[vm.mac()] = {.id = vm.id(),
                                 .is_adopted = vm.port_type() == schema::PORT_TYPE_ADOPTED,
                                 .tags = {vm.tags().begin(), vm.tags().end()}};
    // The recovery from a restored store gives every VM the ID 0.
    if (const auto known = old.vms.find(vm.mac());
        known != old.vms.end() && (known->second.id == vm.id() || vm.id() == 0) &&
        old.name == network.name && network.policy.needs_connection_table()) {
      local.table = std::exchange(known->second.table, {});
      if (known->second.id != vm.id() && local.table.memory != nullptr) {
        record_failure([&] { change_owner_id({vni, vm.mac(), vm.id()}, local.table); });
      }
    }
  }
  for (auto& [mac, vm] : old.vms) {
    retire_table(std::move(vm.table));
  }
  if (!network.vms.empty()) {
    networks_[vni] = std::move(network);
  }
}

void PolicyStore::change_owner_id(const PolicyBlocks::Owner& owner, Table& table) {
  table.memory->owner_id = owner.id;
  if (!table.path.empty()) {
    std::filesystem::rename(table.path, get_table_path(owner));
    table.path = get_table_path(owner);
  }
}

std::filesystem::path PolicyStore::get_table_path(const PolicyBlocks::Owner& owner) const {
  return directory_ / fmt::format("{}-{:012x}-{:016x}", owner.vni, owner.mac, owner.id);
}

void PolicyStore::find_classifier() {
  if (!std::exchange(has_searched_classifier_, true)) {
    const std::optional<bridge::Steering> steering = bridge::Steering::find_classifier();
    if (steering && bridge::find_receive_map_id(steering->get_ingress_program()) != 0) {
      classifier_.emplace(steering->get_ingress_program());
    }
  }
}

void PolicyStore::follow_classifier(int program, uint32_t map_id) {
  has_searched_classifier_ = true;
  if (classifier_ ? classifier_->map_id == map_id && classifier_->publisher : map_id == 0) {
    return;
  }
  if (classifier_ && classifier_->map_id != map_id) {
    classifier_.reset();
    // Their memory stays mapped.
    for (auto& [vni, network] : networks_) {
      for (auto& [mac, vm] : network.vms) {
        vm.table.block = 0;
      }
    }
    for (auto& [end_time, table] : retired_tables_) {
      table.block = 0;
    }
  }
  if (map_id != 0) {
    Classifier& classifier = classifier_ ? *classifier_ : classifier_.emplace(program);
    classifier.blocks.map_chunks();
    classifier.publisher.emplace(program, classifier.blocks);
  }
  update_networks(list_vnis());
  remove_inherited_rules();
}

std::set<uint32_t> PolicyStore::list_vnis() const {
  std::set<uint32_t> vnis = unrestricted_vnis_;
  for (const auto& [vni, network] : networks_) {
    vnis.insert(vni);
  }
  return vnis;
}

void PolicyStore::update_networks(const std::set<uint32_t>& vnis) {
  std::vector<std::pair<PolicyBlocks::Owner, LocalVm*>> vms;
  for (const uint32_t vni : vnis) {
    if (const auto network = networks_.find(vni);
        network != networks_.end() && network->second.policy.needs_connection_table()) {
      for (auto& [mac, vm] : network->second.vms) {
        if (vm.is_adopted ? vm.table.block == 0 : vm.table.path.empty()) {
          vms.push_back({{vni, mac, vm.id}, &vm});
        }
      }
    }
  }
  std::map<bridge::BlockId, PolicyBlocks::Owner> block_owners;
  if (std::ranges::any_of(vms, [](const auto& entry) { return entry.second->is_adopted; })) {
    record_failure([&] { find_classifier(); });
    block_owners = classifier_ ? classifier_->blocks.list_owners() : block_owners;
  }
  if (classifier_ && classifier_->publisher) {
    const size_t count = std::ranges::count_if(vms, [&](const auto& entry) {
      return entry.second->is_adopted && find_block(block_owners, entry.first) == 0;
    });
    // One more for the rules.
    record_failure([&] { classifier_->blocks.reserve_blocks(count != 0 ? count + 1 : 0); });
  }
  std::vector<std::pair<Table, LocalVm*>> replaced_tables;
  for (const auto& [owner, vm] : vms) {
    Table table = vm->table;
    record_failure([&, &owner = owner, vm = vm] { table = open_table(owner, *vm, block_owners); });
    if (table.memory == nullptr) {
      table.memory = std::make_unique<ConnectionTable>();
    }
    if (vm->table.memory != nullptr && vm->table.memory != table.memory) {
      copy_connections(*vm->table.memory, *table.memory);
      replaced_tables.emplace_back(vm->table, vm);
    }
    registry_.set_table({owner.vni, owner.mac}, table.memory);
    vm->table = std::move(table);
  }
  for (const uint32_t vni : vnis) {
    update_tracking_states(vni);
    record_failure([&] { publish_network(vni); });
  }
  if (!replaced_tables.empty()) {
    workers_.reload_tables();
  }
  // The first copy lacks what the workers have added until they changed tables.
  for (auto& [table, vm] : replaced_tables) {
    copy_connections(*table.memory, *vm->table.memory);
    retire_table(std::move(table));
  }
}

PolicyStore::Table PolicyStore::open_table(
    const PolicyBlocks::Owner& owner, const LocalVm& vm,
    const std::map<bridge::BlockId, PolicyBlocks::Owner>& block_owners) {
  if (!vm.is_adopted) {
    const std::filesystem::path path = get_table_path(owner);
    return {.memory = map_table_file(path), .path = path};
  }
  bridge::BlockId block = find_block(block_owners, owner);
  if (block == 0 && classifier_ && classifier_->publisher) {
    block = classifier_->blocks.allocate_block(owner);
  }
  return block != 0 ? Table{classifier_->blocks.share_table(block), block} : vm.table;
}

void PolicyStore::update_tracking_states(uint32_t vni) {
  const auto network = networks_.find(vni);
  if (network == networks_.end() || !network->second.policy.needs_connection_table()) {
    return;
  }
  for (auto& [mac, vm] : network->second.vms) {
    uint64_t& state = vm.table.memory->tracking_state;
    if (!network->second.policy.is_stateful()) {
      policy::store_word(state, policy::kNotTracked);
    } else if (policy::replace_word(state, policy::kNotTracked, policy::kLearning)) {
      vm.table.learning_end_time = get_monotonic_time() + kLearningTime;
    }
  }
}

policy::SegmentsByVm PolicyStore::take_overflow_segments() {
  policy::SegmentsByVm segments;
  if (std::ranges::any_of(networks_,
                          [](const auto& entry) { return entry.second.policy.is_stateful(); })) {
    policy::take_overflow_segments(registry_.get_probe_overflow(), segments);
  }
  if (classifier_ && classifier_->publisher &&
      classifier_->publisher->get_probe_overflow() != nullptr) {
    policy::take_overflow_segments(*classifier_->publisher->get_probe_overflow(), segments);
  }
  return segments;
}

void PolicyStore::resolve_unknown_replies() {
  policy::SegmentsByVm overflow_segments = take_overflow_segments();
  for (auto& [vni, network] : networks_) {
    if (!network.policy.is_stateful()) {
      continue;
    }
    for (auto& [mac, vm] : network.vms) {
      ConnectionTable& table = *vm.table.memory;
      if (get_monotonic_time() >= vm.table.learning_end_time) {
        policy::replace_word(table.tracking_state, policy::kLearning, policy::kTracked);
      }
      policy::Frames probes =
          take_connection_probes(table, get_time_ns(), std::move(overflow_segments[{vni, mac}]));
      // In an audit, the guest has had the segments themselves.
      while (!probes.empty() && !network.policy.is_audited()) {
        const auto first = probes.end() - std::min(std::ssize(probes), kProbeBatchSize);
        workers_.deliver_probes({vni, mac}, {first, probes.end()});
        probes.erase(first, probes.end());
      }
    }
  }
}

void PolicyStore::publish_network(uint32_t vni) {
  if (!classifier_ || !classifier_->publisher) {
    return;
  }
  bridge::NetworkRules rules;
  bool has_all_tables = true;
  if (const auto network = networks_.find(vni); network != networks_.end()) {
    rules.policy = network->second.policy;
    for (const auto& [mac, vm] : network->second.vms) {
      if (vm.is_adopted) {
        rules.vms.push_back({mac, vm.tags, vm.table.block});
        has_all_tables &= vm.table.block != 0 || !rules.policy.needs_connection_table();
      }
    }
  }
  if (!rules.vms.empty() && has_all_tables) {
    classifier_->publisher->publish_network(vni, rules, get_monotonic_time());
  } else if (unrestricted_vnis_.contains(vni)) {
    classifier_->publisher->remove_network(vni, get_monotonic_time());
  } else {
    classifier_->publisher->withdraw_network(vni, get_monotonic_time());
  }
}

void PolicyStore::retire_table(Table table) {
  if (table.memory != nullptr) {
    // If the VM returns, it does so on another port.
    table.memory->port = {};
    retired_tables_.emplace_back(get_monotonic_time() + kRetentionTime, std::move(table));
  }
}

void PolicyStore::run_periodic_work() {
  const protocol::Time now = get_monotonic_time();
  if (const std::string error = std::exchange(error_, {}); !error.empty()) {
    update_networks(list_vnis());
  }
  if (classifier_ && classifier_->publisher) {
    record_failure([&] { classifier_->publisher->reclaim_blocks(now); });
  }
  const size_t expired_count =
      std::erase_if(retired_tables_, [&](const auto& entry) { return now >= entry.first; });
  if (expired_count != 0 || now >= cleanup_time_) {
    cleanup_time_ = now >= cleanup_time_ ? protocol::kNever : cleanup_time_;
    record_failure([&] { remove_unused_storage(); });
  }
  resolve_unknown_replies();
  sweep_tables();
}

void PolicyStore::remove_unused_storage() {
  std::set<bridge::BlockId> blocks;
  std::set<std::filesystem::path> paths;
  const auto add_table = [&](const Table& table) {
    blocks.insert(table.block);
    paths.insert(table.path);
  };
  for (const auto& [vni, network] : networks_) {
    for (const auto& [mac, vm] : network.vms) {
      add_table(vm.table);
    }
  }
  for (const auto& [end_time, table] : retired_tables_) {
    add_table(table);
  }
  if (classifier_ && classifier_->publisher) {
    for (const auto& [id, owner] : classifier_->blocks.list_owners()) {
      if (owner == PolicyBlocks::kRulesOwner || blocks.contains(id)) {
        continue;
      }
      if (classifier_->blocks.is_referenced(id)) {
        // A worker still has the table.
        cleanup_time_ = std::min(cleanup_time_, get_monotonic_time() + kRetentionTime);
      } else {
        classifier_->blocks.free_block(id);
      }
    }
  }
  if (std::filesystem::exists(directory_)) {
    for (const auto& file : std::filesystem::directory_iterator(directory_)) {
      if (!paths.contains(file.path())) {
        std::filesystem::remove(file.path());
      }
    }
  }
}

void PolicyStore::sweep_tables() {
  size_t count = 0;
  for (auto network = networks_.lower_bound(last_swept_vm_.vni); network != networks_.end();
       ++network) {
    for (auto& [mac, vm] : network->second.vms) {
      const datapath::VmKey key = {network->first, mac};
      if (key <= last_swept_vm_ || vm.table.memory == nullptr) {
        continue;
      }
      if (count++ == kSweptTableCount) {
        return;
      }
      vm.table.connection_count = sweep_connections(*vm.table.memory, get_time_ns());
      last_swept_vm_ = key;
    }
  }
  last_swept_vm_ = {};
}

void PolicyStore::record_failure(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const std::runtime_error& error) {
    error_ = fmt::format("cannot store rules or connections: {}", error.what());
  }
}

void PolicyStore::add_rule_counts(policy::RuleCounts& counts) {
  if (classifier_ && classifier_->publisher) {
    classifier_->publisher->add_rule_counts(counts);
  }
}

void PolicyStore::take_retired_counts(policy::RuleCounts& counts) {
  if (classifier_ && classifier_->publisher) {
    classifier_->publisher->take_retired_counts(counts);
  }
}

void PolicyStore::take_drop_events(std::vector<policy::DropEvent>& events) {
  if (classifier_ && classifier_->publisher) {
    classifier_->publisher->take_drop_events(events);
  }
}

std::map<datapath::VmKey, ConnectionUsage> PolicyStore::get_connection_usage() const {
  std::map<datapath::VmKey, ConnectionUsage> usage;
  for (const auto& [vni, network] : networks_) {
    for (const auto& [mac, vm] : network.vms) {
      if (vm.table.memory != nullptr && network.policy.is_stateful()) {
        usage[{vni, mac}] = {vm.table.connection_count,
                             policy::load_word(vm.table.memory->refused_count)};
      }
    }
  }
  return usage;
}

}  // namespace overlay::daemon
