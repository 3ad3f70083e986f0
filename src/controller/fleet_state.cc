#include "controller/fleet_state.h"

#include <absl/time/clock.h>
#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include "inventory/edit.h"

namespace overlay::controller {
namespace {

using google::protobuf::util::MessageDifferencer;
using protocol::HostRollout;

schema::HostRecord encode_host(const std::string& name, const protocol::HostRollout& host) {
  schema::HostRecord record;
  record.set_name(name);
  record.set_is_managed(host.is_managed);
  record.set_is_exempt(host.is_exempt);
  record.set_build_formats(host.build_formats);
  record.set_target(host.target);
  record.set_stage(host.stage);
  record.set_epoch(host.epoch);
  record.set_confirmed_epoch(host.confirmed_epoch);
  record.set_lowest(host.lowest);
  record.set_highest(host.highest);
  record.set_has_ever_confirmed(host.has_ever_confirmed);
  record.set_needs_readback(host.needs_readback);
  record.set_is_read_back(host.is_read_back);
  record.set_lost_epoch(host.lost_epoch);
  record.set_reported_epoch(host.reported_epoch);
  record.set_keeps_new_format(host.keeps_new_format);
  record.set_needs_complete_check(host.needs_complete_check);
  return record;
}

protocol::HostRollout decode_host(const schema::HostRecord& record) {
  return {.is_managed = record.is_managed(),
          .is_exempt = record.is_exempt(),
          .build_formats = static_cast<wire::FormatSet>(record.build_formats()),
          .target = record.target(),
          .stage = record.stage(),
          .epoch = record.epoch(),
          .confirmed_epoch = record.confirmed_epoch(),
          .lowest = record.lowest(),
          .highest = record.highest(),
          .has_ever_confirmed = record.has_ever_confirmed(),
          .needs_readback = record.needs_readback(),
          .is_read_back = record.is_read_back(),
          .lost_epoch = record.lost_epoch(),
          .reported_epoch = record.reported_epoch(),
          .keeps_new_format = record.keeps_new_format(),
          .needs_complete_check = record.needs_complete_check()};
}

schema::FleetRecord encode_fleet(const protocol::Rollout& rollout, uint64_t lost_revision) {
  schema::FleetRecord record;
  record.set_epoch(rollout.epoch);
  record.set_fleet_target(rollout.fleet_target);
  record.set_is_finalized(rollout.is_finalized);
  record.set_is_rollback_forced(rollout.is_rollback_forced);
  record.set_forced_stage(rollout.forced_stage);
  record.set_generation(rollout.generation);
  record.set_lost_revision(lost_revision);
  return record;
}

/// Calls `visit` with the name and both states of each host that differs. A state is null if its
/// rollout lacks the host. Both maps are traversed once, without a search.
void visit_changed_hosts(const protocol::Rollout& before, const protocol::Rollout& after,
                         const auto& visit) {
  auto old_entry = before.hosts.begin();
  for (const auto& [name, host] : after.hosts) {
    for (; old_entry != before.hosts.end() && old_entry->first < name; ++old_entry) {
      visit(old_entry->first, &old_entry->second, nullptr);
    }
    const bool is_new = old_entry == before.hosts.end() || old_entry->first != name;
    if (const protocol::HostRollout* old_host = is_new ? nullptr : &(old_entry++)->second;
        is_new || *old_host != host) {
      visit(name, old_host, &host);
    }
  }
  for (; old_entry != before.hosts.end(); ++old_entry) {
    visit(old_entry->first, &old_entry->second, nullptr);
  }
}

/// Whether a backup with plan `before` could start or undo a wave, which `after` does not permit.
bool is_plan_restricted(const schema::WavePlan& before, const schema::WavePlan& after) {
  return before.state() == schema::WavePlan::STATE_RUNNING &&
         (after.state() == schema::WavePlan::STATE_PAUSED ||
          after.state() == schema::WavePlan::STATE_ABORTED ||
          after.state() == schema::WavePlan::STATE_COMPLETED ||
          !MessageDifferencer::Equals(before.options().gates(), after.options().gates()));
}

}  // namespace

std::string get_format_name(uint32_t format) {
  return format < wire::kFormatCount ? std::string(wire::kFormatInfo[format].name)
                                     : std::to_string(format);
}

api::Blocker make_blocker(const std::string& host, const std::string& reason,
                          const std::string& detail) {
  api::Blocker blocker;
  blocker.set_host(host);
  blocker.set_reason(reason);
  blocker.set_detail(detail);
  return blocker;
}

void RequestedStages::add_requests(const schema::StateChange& change) {
  for (const schema::RequestRecord& record : change.requests()) {
    if (record.is_for_selected_hosts()) {
      for (const std::string& name : record.response().affected_hosts()) {
        host_stages_[name] = record.requested_stage();
      }
    } else if (record.has_requested_stage()) {
      fleet_stage_ = record.requested_stage();
      host_stages_.clear();
    }
  }
}

schema::Stage RequestedStages::get_stage(const std::string& host_name) const {
  const auto entry = host_stages_.find(host_name);
  return entry != host_stages_.end() ? entry->second : fleet_stage_;
}

void FleetState::apply_change(const schema::StateChange& change, inventory::DirtyKeys& dirty_keys) {
  inventory.apply_change(change.inventory(), dirty_keys);
  if (change.has_fleet()) {
    rollout.epoch = change.fleet().epoch();
    rollout.fleet_target = change.fleet().fleet_target();
    rollout.is_finalized = change.fleet().is_finalized();
    rollout.is_rollback_forced = change.fleet().is_rollback_forced();
    rollout.forced_stage = change.fleet().forced_stage();
    rollout.generation = change.fleet().generation();
    lost_revision = change.fleet().lost_revision();
    rollout.is_host_list_stale = lost_revision != 0;
  }
  for (const std::string& name : change.removed_hosts()) {
    rollout.hosts.erase(name);
    processes.erase(name);
    adoption_reports.erase(name);
  }
  for (const auto& [name, is_adopted] : change.adoption_reports()) {
    adoption_reports[name] = is_adopted;
  }
  for (const schema::HostRecord& record : change.hosts()) {
    rollout.hosts[record.name()] = decode_host(record);
  }
  for (const schema::HostProcess& process : change.processes()) {
    processes[process.name()] = process;
  }
  for (const auto& [address, process] : change.unlisted_processes()) {
    unlisted_processes[address] = process;
  }
  for (const auto& [name, ports] : change.held_ports()) {
    held_ports[name] = ports;
  }
  for (const auto& [vni, network] : change.unreported_networks()) {
    unreported_networks[vni] = network;
  }
  rejoined_addresses.insert(change.rejoined_addresses().begin(), change.rejoined_addresses().end());
  if (lost_revision == 0) {
    unlisted_processes.clear();
    held_ports.clear();
  } else {
    unreported_networks.clear();
    rejoined_addresses.clear();
    adoption_reports.clear();
  }
  if (change.token_series() != 0) {
    token_series = change.token_series();
  }
  if (change.has_plan()) {
    plan = change.plan();
  }
  for (const schema::RequestRecord& record : change.requests()) {
    requests.add_record(record);
  }
  for (const schema::HistoryRecord& record : change.histories()) {
    histories.add_record(record);
  }
}

schema::StateChange FleetState::make_snapshot() const {
  schema::StateChange snapshot;
  *snapshot.mutable_inventory() = inventory.make_snapshot();
  *snapshot.mutable_fleet() = encode_fleet(rollout, lost_revision);
  for (const auto& [name, host] : rollout.hosts) {
    *snapshot.add_hosts() = encode_host(name, host);
  }
  for (const auto& [name, process] : processes) {
    *snapshot.add_processes() = process;
  }
  snapshot.mutable_unlisted_processes()->insert(unlisted_processes.begin(),
                                                unlisted_processes.end());
  snapshot.mutable_held_ports()->insert(held_ports.begin(), held_ports.end());
  snapshot.mutable_unreported_networks()->insert(unreported_networks.begin(),
                                                 unreported_networks.end());
  snapshot.mutable_rejoined_addresses()->Add(rejoined_addresses.begin(), rejoined_addresses.end());
  snapshot.mutable_adoption_reports()->insert(adoption_reports.begin(), adoption_reports.end());
  *snapshot.mutable_plan() = plan;
  snapshot.set_token_series(token_series);
  snapshot.mutable_requests()->Add(requests.get_records().begin(), requests.get_records().end());
  snapshot.mutable_histories()->Add(histories.get_records().begin(), histories.get_records().end());
  return snapshot;
}

Decision::Decision(const FleetState& current_state)
    : state(current_state),
      rollout(state.rollout),
      plan(state.plan),
      lost_revision(state.lost_revision) {}

uint64_t Decision::get_next_revision() const {
  if (state.lost_revision == 0) {
    return state.inventory.get_revision() + 1;
  }
  return protocol::skip_recovery_gap(std::max(state.lost_revision, state.inventory.get_revision()));
}

void Decision::record_event(std::string action, std::string detail) {
  api::AuditEvent& event = *audit_log.add_events();
  event.set_time(absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone()));
  event.set_actor(actor);
  event.set_action(std::move(action));
  event.set_detail(std::move(detail));
}

void Decision::renew_epochs_of_withdrawn_steps() {
  if (rollout->is_frozen()) {
    return;
  }
  std::vector<std::string> names;
  if (is_plan_restricted(state.plan, *plan)) {
    for (const auto& [name, host] : rollout->hosts) {
      const auto entry = state.rollout.hosts.find(name);
      if (host.is_managed && entry != state.rollout.hosts.end() &&
          entry->second.epoch == host.epoch) {
        names.push_back(name);
      }
    }
  } else {
    visit_changed_hosts(
        state.rollout, *rollout,
        [&](const std::string& name, const HostRollout* before, const HostRollout* host) {
          if (before != nullptr && host != nullptr && host->is_managed &&
              before->epoch == host->epoch &&
              ((before->target > host->stage && host->target < before->target) ||
               (before->target < host->stage && host->target > before->target))) {
            names.push_back(name);
          }
        });
  }
  rollout.edit().renew_epochs(names);
}

void Decision::advance_rollout() {
  const auto has_passed_gate = [&](const std::string& name) {
    return checked_hosts.contains(name);
  };
  if (stage_limits == nullptr) {
    rollout.edit().advance(has_passed_gate, may_commit, sampled_hosts);
    return;
  }
  RequestedStages limits = *stage_limits;
  limits.add_requests(change);
  // The barriers permit each of the steps without the others.
  protocol::Rollout advanced = *rollout;
  advanced.advance(has_passed_gate, may_commit, sampled_hosts);
  for (auto& [name, host] : rollout.edit().hosts) {
    if (const protocol::HostRollout& next = advanced.hosts.at(name);
        next.stage < host.stage ||
        (next.stage > host.stage && next.stage <= limits.get_stage(name))) {
      host = next;
      rollout.edit().epoch = advanced.epoch;
    }
  }
  rollout.edit().is_rollback_forced = advanced.is_rollback_forced;
}

void Decision::finish_rollout() {
  if (may_advance || is_rollout_command(change)) {
    advance_rollout();
  }
  std::map<schema::Stage, std::vector<std::string>> assigned_hosts;
  visit_changed_hosts(
      state.rollout, *rollout,
      [&](const std::string& name, const HostRollout* before, const HostRollout* host) {
        if (host != nullptr && (before == nullptr || before->epoch != host->epoch)) {
          assigned_hosts[host->stage].push_back(name);
        }
      });
  for (const auto& [stage, names] : assigned_hosts) {
    record_event("assign", fmt::format("stage {} to {} in epoch {}", get_stage_name(stage),
                                       inventory::describe_names("host", names), rollout->epoch));
  }
  renew_epochs_of_withdrawn_steps();
  visit_changed_hosts(state.rollout, *rollout,
                      [&](const std::string& name, const HostRollout*, const HostRollout* host) {
                        if (host != nullptr) {
                          *change.add_hosts() = encode_host(name, *host);
                        } else {
                          change.add_removed_hosts(name);
                        }
                      });
}

bool Decision::finish() {
  actor = "controller";
  if (rollout.is_edited() || !checked_hosts.empty() || may_commit ||
      (plan.is_edited() && is_plan_restricted(state.plan, *plan))) {
    finish_rollout();
  }
  const schema::FleetRecord fleet = encode_fleet(*rollout, lost_revision);
  if (!MessageDifferencer::Equals(fleet, encode_fleet(state.rollout, state.lost_revision))) {
    *change.mutable_fleet() = fleet;
  }
  if (plan.is_edited() && !MessageDifferencer::Equals(*plan, state.plan)) {
    *change.mutable_plan() = *plan;
  }
  return change.ByteSizeLong() != 0;
}

}  // namespace overlay::controller
