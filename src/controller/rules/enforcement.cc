#include "controller/rules/enforcement.h"

#include <fmt/format.h>

#include "inventory/edit.h"
#include "inventory/validation.h"
#include "schema/rule.h"
#include "wire/capability.h"

namespace overlay::controller {
namespace {

constexpr size_t kMaxListedCount = 1000;

/// The inventory as it will be after a change.
class ChangedInventory {
 public:
  ChangedInventory(const inventory::Inventory& inventory, const schema::InventoryChange& change)
      : inventory_(inventory) {
    for (const schema::Host& host : change.hosts()) {
      hosts_[host.address()] = &host;
    }
    for (const schema::Network& network : change.networks()) {
      networks_[network.vni()] = &network;
    }
    const auto add_ports = [&](const schema::Vm* vm, int count) {
      for (const uint32_t address :
           vm != nullptr ? inventory::get_member_hosts(*vm) : std::set<uint32_t>()) {
        port_count_changes_[vm->vni()][address] += count;
      }
    };
    for (const std::string& name : change.removed_vms()) {
      add_ports(inventory.find_vm(name), -1);
    }
    for (const schema::Vm& vm : change.vms()) {
      add_ports(inventory.find_vm(vm.name()), -1);
      add_ports(&vm, 1);
    }
  }

  const schema::Network& get_network(uint32_t vni) const {
    const auto entry = networks_.find(vni);
    return entry != networks_.end() ? *entry->second : inventory_.find_network(vni)->network;
  }

  const schema::Host& get_host(uint32_t address) const {
    const auto entry = hosts_.find(address);
    return entry != hosts_.end() ? *entry->second : inventory_.find_host(address)->host;
  }

  /// Calls `visit` with each host that has ports in the network `vni`.
  void visit_members(uint32_t vni, const auto& visit) const {
    const auto entry = port_count_changes_.find(vni);
    auto changes = entry != port_count_changes_.end() ? entry->second : PortCounts();
    const auto visit_host = [&](uint32_t address, int port_count) {
      if (port_count > 0 && (hosts_.contains(address) || inventory_.find_host(address))) {
        visit(get_host(address));
      }
    };
    if (const inventory::NetworkEntry* network = inventory_.find_network(vni)) {
      for (const auto& [address, port_count] : network->port_counts) {
        const auto change = changes.extract(address);
        visit_host(address, static_cast<int>(port_count) + (change ? change.mapped() : 0));
      }
    }
    for (const auto& [address, port_count] : changes) {
      visit_host(address, port_count);
    }
  }

 private:
  using PortCounts = absl::flat_hash_map<uint32_t, int>;

  const inventory::Inventory& inventory_;
  absl::flat_hash_map<uint32_t, const schema::Host*> hosts_;
  absl::flat_hash_map<uint32_t, const schema::Network*> networks_;
  absl::flat_hash_map<uint32_t, PortCounts> port_count_changes_;
};

bool is_old_release(const FleetState& state, const schema::Host& host) {
  return !host.unmanaged() && lacks_connection_rules(state, host.name());
}

/// True if `edited` has a rule or a setting that release 0.4.0 misreads, and `current` lacks it.
bool adds_connection_rules(const schema::Network& current, const schema::Network& edited) {
  absl::flat_hash_set<uint32_t> current_ids;
  for (const schema::Rule& rule : current.rules()) {
    current_ids.insert(schema::get_rule_id(rule));
  }
  return (edited.stateful() && !current.stateful()) || (edited.audit() && !current.audit()) ||
         std::ranges::any_of(edited.rules(), [&](const schema::Rule& rule) {
           return rule.has_protocol() && !current_ids.contains(schema::get_rule_id(rule));
         });
}

std::string describe_refusal(const std::vector<std::string>& host_names) {
  return fmt::format(
      "protocols, 'stateful' and 'audit' need overlayd 0.5.0 or later, so upgrade {} first",
      inventory::describe_names("host", host_names));
}

class WarningCollector {
 public:
  WarningCollector(const FleetState& state, const ChangedInventory& inventory)
      : state_(state), inventory_(inventory) {}

  void add_network(uint32_t vni) {
    const schema::Network& network = inventory_.get_network(vni);
    const bool has_denials = schema::has_denials(network);
    const bool has_connection_rules = schema::has_connection_rules(network);
    if (!has_denials && !has_connection_rules) {
      return;
    }
    inventory_.visit_members(vni, [&](const schema::Host& host) {
      if (host.unmanaged() ? has_denials : has_connection_rules && has_old_release(host)) {
        Group& group = host.unmanaged() ? unmanaged_ : old_release_;
        group.hosts.insert(&host);
        group.networks.insert(&network);
      }
    });
  }

  std::vector<api::RuleWarning> list_warnings() const {
    std::vector<api::RuleWarning> warnings;
    append_warning(unmanaged_, "unmanaged",
                   "the rules of {} do not protect the VMs on {}, which no overlayd "
                   "manages",
                   warnings);
    append_warning(old_release_, "old_release",
                   "the rules of {} deny more than they say on {}, which must be upgraded to "
                   "overlayd 0.5.0 or later",
                   warnings);
    return warnings;
  }

 private:
  struct Group {
    absl::flat_hash_set<const schema::Host*> hosts;
    absl::flat_hash_set<const schema::Network*> networks;
  };

  bool has_old_release(const schema::Host& host) {
    const auto [entry, is_new] = old_release_by_host_.try_emplace(&host);
    if (is_new) {
      entry->second = is_old_release(state_, host);
    }
    return entry->second;
  }

  static std::vector<std::string> list_names(const auto& entries) {
    std::vector<std::string> names;
    for (const auto* entry : entries) {
      names.push_back(entry->name());
    }
    std::ranges::sort(names);
    return names;
  }

  static void append_warning(const Group& group, const std::string& cause,
                             fmt::format_string<std::string, std::string> summary,
                             std::vector<api::RuleWarning>& warnings) {
    if (group.hosts.empty()) {
      return;
    }
    std::vector<std::string> hosts = list_names(group.hosts);
    std::vector<std::string> networks = list_names(group.networks);
    api::RuleWarning& warning = warnings.emplace_back();
    warning.set_cause(cause);
    warning.set_summary(fmt::format(summary, inventory::describe_names("network", networks),
                                    inventory::describe_names("host", hosts)));
    hosts.resize(std::min(hosts.size(), kMaxListedCount));
    networks.resize(std::min(networks.size(), kMaxListedCount));
    warning.mutable_hosts()->Assign(hosts.begin(), hosts.end());
    warning.mutable_networks()->Assign(networks.begin(), networks.end());
  }

  const FleetState& state_;
  const ChangedInventory& inventory_;
  absl::flat_hash_map<const schema::Host*, bool> old_release_by_host_;
  Group unmanaged_;
  Group old_release_;
};

}  // namespace

bool lacks_connection_rules(const FleetState& state, const std::string& name) {
  const auto process = state.processes.find(name);
  return process != state.processes.end() &&
         !wire::has_capability(process->second.capabilities(), wire::Capability::kConnectionRules);
}

void check_rule_support(const FleetState& state, const schema::InventoryChange& change) {
  const ChangedInventory changed(state.inventory, change);
  for (const schema::Network& network : change.networks()) {
    const inventory::NetworkEntry* current = state.inventory.find_network(network.vni());
    if (!adds_connection_rules(
            current != nullptr ? current->network : schema::Network::default_instance(), network)) {
      continue;
    }
    std::vector<std::string> names;
    changed.visit_members(network.vni(), [&](const schema::Host& host) {
      if (is_old_release(state, host)) {
        names.push_back(host.name());
      }
    });
    if (!names.empty()) {
      std::ranges::sort(names);
      inventory::reject_entry("network", network.name(), describe_refusal(names),
                              inventory::RequestError::kRefused);
    }
  }
  for (const schema::Vm& vm : change.vms()) {
    const schema::Host& host = changed.get_host(inventory::get_final_location(vm));
    const schema::Vm* current = state.inventory.find_vm(vm.vni(), vm.mac());
    if (is_old_release(state, host) &&
        (current == nullptr ||
         std::ranges::count(inventory::get_locations(*current), host.address()) == 0) &&
        schema::has_connection_rules(changed.get_network(vm.vni()))) {
      inventory::reject_entry(
          "vm", vm.name(),
          fmt::format("in network '{}', {}", changed.get_network(vm.vni()).name(),
                      describe_refusal({host.name()})),
          inventory::RequestError::kRefused);
    }
  }
}

std::vector<api::RuleWarning> list_rule_warnings(const FleetState& state,
                                                 const schema::InventoryChange& change) {
  const ChangedInventory changed(state.inventory, change);
  absl::flat_hash_set<uint32_t> vnis;
  for (const schema::Network& network : change.networks()) {
    vnis.insert(network.vni());
  }
  for (const schema::Vm& vm : change.vms()) {
    if (changed.get_host(inventory::get_final_location(vm)).unmanaged()) {
      vnis.insert(vm.vni());
    }
  }
  for (const schema::Host& host : change.hosts()) {
    const inventory::HostEntry* current = state.inventory.find_host(host.name());
    if (current != nullptr && current->host.unmanaged() != host.unmanaged() &&
        (host.unmanaged() || is_old_release(state, host))) {
      vnis.insert(current->vnis.begin(), current->vnis.end());
    }
  }
  WarningCollector collector(state, changed);
  std::ranges::for_each(vnis, std::bind_front(&WarningCollector::add_network, &collector));
  return collector.list_warnings();
}

std::vector<api::RuleWarning> list_rule_warnings(const FleetState& state, uint32_t vni) {
  const ChangedInventory unchanged(state.inventory, {});
  WarningCollector collector(state, unchanged);
  if (vni != 0) {
    collector.add_network(vni);
  } else if (std::ranges::any_of(state.inventory.get_hosts(), [&](const auto& entry) {
               return entry.second.host.unmanaged() || lacks_connection_rules(state, entry.first);
             })) {
    std::ranges::for_each(state.inventory.get_vnis_with_rules(),
                          std::bind_front(&WarningCollector::add_network, &collector));
  }
  return collector.list_warnings();
}

}  // namespace overlay::controller
