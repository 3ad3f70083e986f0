#include "controller/migration/relay_driver.h"

#include <fmt/format.h>

#include "inventory/edit.h"

namespace overlay::controller {
namespace {

using namespace std::chrono_literals;

/// A pass visits every VM that awaits a host, and a host without an agent is awaited for good.
constexpr auto kMinPassInterval = 50ms;
/// After this, a move finishes without an acknowledgement, and its old host relays. It covers a
/// single `overlay-adopt sync` every 5 s.
constexpr auto kAcknowledgementTimeout = 6s;

/// The unmanaged hosts of networks, each in the order of their acknowledged revisions.
class UnmanagedMembers {
 public:
  explicit UnmanagedMembers(const inventory::Inventory& inventory) : inventory_(inventory) {}

  std::span<const inventory::HostEntry* const> get_awaited_hosts(const schema::Vm& vm) {
    const auto [entry, is_new] = hosts_by_vni_.try_emplace(vm.vni());
    auto& hosts = entry->second;
    if (is_new) {
      hosts = inventory_.list_unmanaged_members(vm.vni());
      std::ranges::sort(hosts, {}, &inventory::HostEntry::acknowledged_revision);
    }
    return {hosts.begin(), std::ranges::lower_bound(hosts, vm.awaited_revision(), {},
                                                    &inventory::HostEntry::acknowledged_revision)};
  }

 private:
  const inventory::Inventory& inventory_;
  std::map<uint32_t, std::vector<const inventory::HostEntry*>> hosts_by_vni_;
};

void record_acknowledgements(Decision& decision, const HostSessions& sessions) {
  const inventory::Inventory& inventory = decision.state.inventory;
  const std::map<std::string, std::string> awaited_hosts = find_awaited_hosts(inventory);
  for (const auto& [name, revision, is_single_run] : sessions.list_acknowledgements()) {
    const inventory::HostEntry* host = inventory.find_host(name);
    if (host != nullptr && revision > host->acknowledged_revision &&
        (is_single_run || awaited_hosts.contains(name))) {
      schema::Acknowledgement& entry = *decision.change.mutable_inventory()->add_acknowledgements();
      entry.set_address(host->host.address());
      entry.set_revision(revision);
    }
  }
}

/// A kernel relays nothing. Returns 0 if every relay host of `vm` is managed.
uint32_t find_unmanaged_relay_host(const inventory::Inventory& inventory, const schema::Vm& vm) {
  const auto address = std::ranges::find_if(vm.relay_host_addresses(), [&](uint32_t candidate) {
    return candidate != vm.previous_host_address() &&
           inventory.find_host(candidate)->host.unmanaged();
  });
  return address != vm.relay_host_addresses().end() ? *address : 0;
}

}  // namespace

void RelayDriver::decide(Decision& decision, const HostSessions& sessions, const Presence& presence,
                         Clock::time_point now) {
  if (now < next_pass_time_) {
    return;
  }
  next_pass_time_ = now + kMinPassInterval;
  record_acknowledgements(decision, sessions);

  const inventory::Inventory& inventory = decision.state.inventory;
  absl::erase_if(waits_, [&](const auto& entry) {
    return !inventory.get_awaiting_vms().contains(entry.first);
  });
  absl::flat_hash_set<std::string> written_names;
  for (const schema::Vm& vm : decision.change.inventory().vms()) {
    written_names.insert(vm.name());
  }
  UnmanagedMembers members(inventory);
  std::map<std::string_view, std::vector<std::string>> names_by_step;
  for (const std::string& name : inventory.get_awaiting_vms()) {
    const schema::Vm& current = *inventory.find_vm(name);
    Wait& wait = waits_[name];
    if (wait.revision != current.awaited_revision()) {
      wait = {current.awaited_revision(), now, std::nullopt};
    }
    // No relay reaches an unmanaged host.
    const bool is_awaiting = !inventory.find_host(current.host_address())->host.unmanaged() &&
                             !members.get_awaited_hosts(current).empty();
    wait.acknowledged_at =
        is_awaiting ? std::nullopt : std::optional(wait.acknowledged_at.value_or(now));
    const uint32_t unmanaged_relay_host = find_unmanaged_relay_host(inventory, current);
    if (written_names.contains(name) ||
        (is_awaiting && !current.pulls_unmanaged_frames() && unmanaged_relay_host == 0 &&
         !current.relay_host_addresses().empty())) {
      continue;
    }

    protocol::RelayEvidence evidence = {
        .is_acknowledged = now - wait.acknowledged_at.value_or(now) >=
                           protocol::add_drift_margin(protocol::kMaxPacketLifetime),
        .has_timed_out = is_awaiting && now - wait.started_at >= kAcknowledgementTimeout};
    const auto move = inventory.get_moves().find(name);
    if (current.pulls_unmanaged_frames() && move != inventory.get_moves().end()) {
      const auto progress =
          presence.find(inventory.find_host(inventory::get_initial_location(current))->host.name());
      evidence.is_applied =
          !progress || progress->second.applied_revision >= move->second.revision();
    }
    schema::Vm vm = current;
    protocol::remove_relay_host(vm, unmanaged_relay_host);
    const std::optional<std::string_view> step = protocol::advance_relay(vm, evidence);
    if (!step && unmanaged_relay_host == 0) {
      continue;
    }
    names_by_step[step.value_or("ended the relay of an unmanaged host")].push_back(name);
    schema::InventoryChange& change = *decision.change.mutable_inventory();
    change.set_revision(decision.get_next_revision());
    if (vm.pulls_unmanaged_frames() && move != inventory.get_moves().end()) {
      (*change.add_moves() = move->second).set_revision(change.revision());
    }
    *change.add_vms() = std::move(vm);
  }
  for (const auto& [description, names] : names_by_step) {
    decision.record_event(
        "move-vm", fmt::format("{} for {}", description, inventory::describe_names("VM", names)));
  }
}

std::map<std::string, std::string> find_awaited_hosts(const inventory::Inventory& inventory) {
  // A network's last move awaits every host that an earlier one does.
  std::map<uint32_t, const schema::Vm*> last_vms;
  for (const std::string& name : inventory.get_awaiting_vms()) {
    const schema::Vm* vm = inventory.find_vm(name);
    const schema::Vm*& last_vm = last_vms[vm->vni()];
    if (last_vm == nullptr || last_vm->awaited_revision() < vm->awaited_revision()) {
      last_vm = vm;
    }
  }
  UnmanagedMembers members(inventory);
  std::map<std::string, std::string> vm_by_host;
  for (const auto& [vni, vm] : last_vms) {
    for (const inventory::HostEntry* host : members.get_awaited_hosts(*vm)) {
      vm_by_host.emplace(host->host.name(), vm->name());
    }
  }
  return vm_by_host;
}

}  // namespace overlay::controller
