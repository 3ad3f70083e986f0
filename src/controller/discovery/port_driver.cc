#include "controller/discovery/port_driver.h"

#include <fmt/format.h>

#include "controller/discovery/port_step.h"
#include "controller/migration/move_admission.h"
#include "controller/restore/rejoin_wait.h"
#include "controller/rollout/exempt_hosts.h"
#include "controller/rules/enforcement.h"
#include "inventory/edit.h"
#include "inventory/validation.h"

namespace overlay::controller {
namespace {

using namespace std::chrono_literals;

/// Keeps a batch and its audit events within one request to etcd.
constexpr size_t kMaxBatchSize = 256;
/// Bounds the work for one host. Its later reports list the other ports.
constexpr size_t kMaxReportSize = 8192;
/// Longer than a restart of an agent, its change to another replica, and the libvirt hook's wait.
constexpr auto kHostLossTimeout = 15s;
/// A standing claim is checked on every tick. After a longer gap, as in a pause of this replica or
/// an outage of etcd, the host may have been connected meanwhile.
constexpr auto kMaxObservationGap = 2s;

/// Steps that were each planned on the committed state, and that write different VMs.
class StepBatch {
 public:
  explicit StepBatch(Decision& decision) : decision_(decision) {}

  bool is_full() const { return steps_.size() >= kMaxBatchSize; }

  /// Leaves `change` for the next decision if an earlier one writes the same VM.
  void add_step(const std::string& host_name, schema::InventoryChange change) {
    const std::string& name = change.vms().empty() ? change.removed_vms(0) : change.vms(0).name();
    if (vm_names_.insert(name).second) {
      steps_.emplace_back(host_name, std::move(change));
    }
  }

  void write_decision() const {
    for (size_t count = steps_.size(); count != 0; count /= 2) {
      schema::InventoryChange change = merge_steps(count);
      if (count == 1 || is_valid(change)) {
        record_events(count);
        *decision_.change.mutable_inventory() = std::move(change);
        return;
      }
    }
  }

 private:
  schema::InventoryChange merge_steps(size_t count) const {
    schema::InventoryChange merged;
    std::set<uint32_t> added_vnis;
    for (const auto& [host_name, change] : std::span(steps_).first(count)) {
      merged.MergeFrom(change);
      if (!change.networks().empty() && !added_vnis.insert(change.networks(0).vni()).second) {
        merged.mutable_networks()->RemoveLast();
      }
    }
    return merged;
  }

  bool is_valid(const schema::InventoryChange& change) const {
    try {
      inventory::validate_change(decision_.state.inventory, change);
      check_exempt_peers(decision_.state, change);
      return true;
    } catch (const inventory::RequestError&) {
      return false;
    }
  }

  void record_events(size_t count) const {
    for (const auto& [host_name, change] : std::span(steps_).first(count)) {
      decision_.actor = "host " + host_name;
      decision_.record_event("report-port",
                             inventory::describe_change(decision_.state.inventory, change));
    }
  }

  Decision& decision_;
  std::vector<std::pair<std::string, schema::InventoryChange>> steps_;
  absl::flat_hash_set<std::string> vm_names_;
};

/// Returns the VM of `port` if its move to the host `host_name` is armed, and else null.
const schema::Vm* find_arriving_vm(const inventory::Inventory& inventory,
                                   const std::string& host_name, const schema::ReportedPort& port) {
  const schema::Vm* vm = inventory.find_vm(port.vm().vni(), port.vm().mac());
  const inventory::HostEntry* host = inventory.find_host(host_name);
  return vm != nullptr && host != nullptr && vm->next_host_address() == host->host.address() &&
                 port.state() == schema::PORT_STATE_RUNNING
             ? vm
             : nullptr;
}

bool is_move_applied(const inventory::Inventory& inventory, const Presence& presence,
                     const schema::Vm& vm) {
  const schema::Move& move = inventory.get_moves().at(vm.name());
  return std::ranges::all_of(
      find_required_hosts(inventory, presence, vm, move.is_forced()), [&](const std::string& name) {
        const auto progress = presence.find(name);
        return progress && progress->second.applied_revision >= move.revision();
      });
}

}  // namespace

void PortDriver::add_reports(std::vector<Report> reports) {
  for (Report& report : reports) {
    Agent& agent = agents_[report.stream->get_hello().host_name()];
    if (agent.stream != report.stream) {
      agent = {.stream = std::move(report.stream)};
    }
    agent.ports.clear();
    for (schema::ReportedPort& port : *report.report.mutable_ports()) {
      if (agent.ports.size() < kMaxReportSize) {
        agent.ports.push_back({std::move(port)});
      }
    }
    has_new_report_ = true;
  }
}

bool PortDriver::has_work(const FleetState& state, bool is_tick) const {
  return !agents_.empty() && state.lost_revision == 0 &&
         (has_new_report_ || is_tick || state.inventory.get_revision() != decided_revision_);
}

bool PortDriver::is_host_lost(const std::string& name, const Presence& presence,
                              Clock::time_point now) {
  if (presence.contains(name) || presence.contains(get_agent_key(name))) {
    absences_.erase(name);
    return false;
  }
  auto& [first_time, last_time] = absences_.try_emplace(name, now, now).first->second;
  last_time = now;
  return now - first_time >= kHostLossTimeout;
}

void PortDriver::decide(Decision& decision, const Presence& presence, Clock::time_point now) {
  const inventory::Inventory& inventory = decision.state.inventory;
  if (decision.lost_revision != 0) {
    return;
  }
  has_new_report_ = false;
  decided_revision_ = inventory.get_revision();
  std::erase_if(absences_,
                [&](const auto& entry) { return now - entry.second.second > kMaxObservationGap; });
  std::erase_if(agents_, [](const auto& entry) { return entry.second.stream->is_closed(); });
  const IsHostLost is_lost = [&](const inventory::HostEntry& host) {
    return is_host_lost(host.host.name(), presence, now);
  };

  StepBatch batch(decision);
  for (auto& [name, agent] : agents_) {
    const inventory::HostEntry* host = inventory.find_host(name);
    if (host == nullptr || !host->host.reports_ports()) {
      agent.ports.clear();
      continue;
    }
    std::erase_if(agent.ports, [&](PendingPort& pending) {
      if (batch.is_full()) {
        return false;
      }
      pending.refusal.clear();
      try {
        std::optional<schema::InventoryChange> change =
            plan_port_step(inventory, *host, pending.port, decision.get_next_revision(), is_lost);
        if (!change) {
          return find_arriving_vm(inventory, host->host.name(), pending.port) == nullptr;
        }
        check_new_networks(decision, *change);
        check_exempt_peers(decision.state, *change);
        check_rule_support(decision.state, *change);
        batch.add_step(host->host.name(), *std::move(change));
      } catch (const inventory::RequestError& error) {
        pending.refusal = error.what();
      }
      return false;
    });
  }
  batch.write_decision();
}

void PortDriver::send_answers(const FleetState& state, const Presence& presence) {
  for (auto entry = agents_.begin(); entry != agents_.end();) {
    auto& [name, agent] = *entry;
    schema::ControllerMessage message;
    schema::PortAnswer& answer = *message.mutable_port_answer();
    for (const PendingPort& pending : agent.ports) {
      const schema::Vm* vm = find_arriving_vm(state.inventory, name, pending.port);
      if (!pending.refusal.empty()) {
        schema::PortAnswer::Refusal& refusal = *answer.add_refusals();
        *refusal.mutable_vm() = pending.port.vm();
        refusal.set_cause(pending.refusal);
      } else if (vm != nullptr && is_move_applied(state.inventory, presence, *vm)) {
        *answer.add_armed_vms() = pending.port.vm();
      }
    }
    if (std::string encoding = answer.SerializeAsString(); encoding != agent.sent_answer) {
      agent.sent_answer = std::move(encoding);
      agent.stream->send(std::move(message));
    }
    entry = agent.ports.empty() ? agents_.erase(entry) : std::next(entry);
  }
}

}  // namespace overlay::controller
