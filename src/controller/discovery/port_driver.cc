#include "controller/discovery/port_driver.h"

#include <fmt/format.h>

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

bool is_move_applied(const inventory::Inventory& inventory, const Presence& presence,
                     const schema::Vm& vm) {
  const schema::Move& move = inventory.get_moves().at(vm.name());
  return std::ranges::all_of(
      find_required_hosts(inventory, presence, vm, move.is_forced()), [&](const std::string& name) {
        const auto progress = presence.find(name);
        return progress && progress->second.applied_revision >= move.revision();
      });
}

/// True if every connected, managed host of the VM's network has the entry that placed it.
bool is_placement_applied(const inventory::Inventory& inventory, const Presence& presence,
                          const schema::Vm& vm) {
  return std::ranges::all_of(inventory.find_network(vm.vni())->port_counts, [&](const auto& entry) {
    const schema::Host& member = inventory.find_host(entry.first)->host;
    const auto progress = presence.find(member.name());
    return member.unmanaged() || !progress || progress->second.applied_revision >= vm.version();
  });
}

/// See PortAnswer.armed_vms.
bool may_guest_run(const inventory::Inventory& inventory, const Presence& presence,
                   const std::string& host_name, const schema::ReportedPort& port) {
  const schema::Vm* vm = inventory.find_vm(port.vm().vni(), port.vm().mac());
  const inventory::HostEntry* host = inventory.find_host(host_name);
  if (vm == nullptr || host == nullptr ||
      inventory::get_final_location(*vm) != host->host.address()) {
    return false;
  }
  return vm->next_host_address() != 0
             ? is_move_applied(inventory, presence, *vm)
             : port.awaits_peers() && is_placement_applied(inventory, presence, *vm);
}

}  // namespace

void PortDriver::add_reports(std::vector<Report> reports) {
  for (Report& report : reports) {
    // It must not replace the report of the agent's next stream.
    if (report.stream->is_closed()) {
      continue;
    }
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
      pending.outcome = PortStep::kPending;
      try {
        PortStep step =
            plan_port_step(inventory, *host, pending.port, decision.get_next_revision(), is_lost);
        pending.outcome = step.outcome;
        if (step.outcome != PortStep::kChanged) {
          return step.outcome == PortStep::kReflected && !pending.port.awaits_peers();
        }
        check_new_networks(decision, step.change);
        check_exempt_peers(decision.state, step.change);
        check_rule_support(decision.state, step.change);
        batch.add_step(host->host.name(), std::move(step.change));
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
      if (!pending.refusal.empty()) {
        schema::PortAnswer::Refusal& refusal = *answer.add_refusals();
        *refusal.mutable_vm() = pending.port.vm();
        refusal.set_cause(pending.refusal);
      } else if (pending.outcome == PortStep::kStandby) {
        *answer.add_standby_vms() = pending.port.vm();
      } else if (pending.outcome == PortStep::kAwaitingGuest ||
                 may_guest_run(state.inventory, presence, name, pending.port)) {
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
