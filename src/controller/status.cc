#include "controller/status.h"

#include <fmt/format.h>

#include "common/address.h"
#include "controller/adoption/owners.h"
#include "controller/adoption/wave_adoption.h"
#include "controller/membership/supported_releases.h"
#include "controller/migration/move_admission.h"
#include "controller/migration/relay_driver.h"
#include "controller/rollout/waves.h"
#include "controller/rules/enforcement.h"
#include "controller/transport/path_evidence.h"
#include "inventory/vxlan_port.h"
#include "protocol/migration/move_steps.h"

namespace overlay::controller {
namespace {

using protocol::BlockReason;
using protocol::HostRollout;

constexpr int kMaxListedBadPathCount = 1000;

/// Explains why a host has not done what `omission` says.
api::Blocker explain_delay(const std::string& name, const Presence& presence,
                           const std::string& omission) {
  const auto progress = presence.find(name);
  if (progress == presence.end()) {
    return make_blocker(name, "absent", "is not connected and " + omission);
  }
  if (progress->second.has_blocking_error) {
    return make_blocker(name, "error", omission + ": " + progress->second.error);
  }
  return make_blocker(name, "unconfirmed", omission);
}

api::Blocker explain_blocker(const FleetState& state, const Presence& presence,
                             const protocol::Blocker& blocker) {
  switch (blocker.reason) {
    case BlockReason::kNeedsReadback:
      return make_blocker(blocker.host, "needs_readback",
                          "has not rejoined since the store was restored");
    case BlockReason::kUnmanaged:
      return make_blocker(blocker.host, "unmanaged",
                          "must be adopted, or made exempt, before stage committed");
    case BlockReason::kLacksNewFormat:
      return make_blocker(blocker.host, "lacks_" + get_format_name(wire::kNewFormat),
                          fmt::format("runs a {}-only build", kOldFormatTitle));
    case BlockReason::kUnconfirmed:
      break;
  }
  const HostRollout& host = state.rollout.hosts.at(blocker.host);
  return explain_delay(
      blocker.host, presence,
      fmt::format("has not confirmed stage {} (epoch {})", get_stage_name(host.stage), host.epoch));
}

std::vector<api::Blocker> find_rollout_blockers(const FleetState& state, const Presence& presence,
                                                const schema::PathCheck& path_check) {
  std::vector<api::Blocker> blockers = find_adoption_blockers(state, presence);
  for (const protocol::Blocker& blocker : state.rollout.find_blockers()) {
    blockers.push_back(explain_blocker(state, presence, blocker));
  }
  if (state.rollout.is_commit_pending()) {
    for (const std::string& name : find_absent_hosts(state, presence)) {
      if (state.rollout.hosts.at(name).is_confirmed()) {
        blockers.push_back(explain_delay(name, presence, "blocks stage committed"));
      }
    }
  }
  const protocol::GatedHosts gated = state.rollout.find_gated_hosts();
  if (!gated.names.empty() && !path_check.blockers().empty()) {
    blockers.insert(blockers.end(), path_check.blockers().begin(), path_check.blockers().end());
    return blockers;
  }
  for (const std::string& name : gated.names) {
    blockers.push_back(make_blocker(name, "checking_paths",
                                    fmt::format("proceeds once its paths have answered in {}",
                                                wire::kFormatInfo[gated.format].title)));
  }
  return blockers;
}

api::HostState make_host_state(const FleetState& state, const Presence& presence,
                               const schema::Host& record) {
  const HostRollout& host = state.rollout.hosts.at(record.name());
  api::HostState result;
  result.set_name(record.name());
  result.set_address(common::format_ipv4(record.address()));
  result.set_rack(record.rack());
  result.set_is_managed(host.is_managed);
  result.set_is_exempt(host.is_exempt);
  result.set_is_adopted(is_adopted(state, record));
  for (const wire::Format format : wire::kFormats) {
    if (wire::has_format(host.build_formats, format)) {
      result.add_formats(std::string(wire::kFormatInfo[format].name));
    }
  }
  result.set_target(get_stage_name(host.target));
  result.set_assigned_stage(get_stage_name(host.stage));
  // A renewed epoch need not be on the host's disk, so it is not shown as confirmed.
  const uint64_t saved_epoch =
      host.reported_epoch != 0 ? host.reported_epoch : host.confirmed_epoch;
  result.set_epoch(host.is_confirmed() ? saved_epoch : host.epoch);
  result.set_confirmed_epoch(host.has_ever_confirmed ? saved_epoch : 0);
  result.set_is_confirmed(host.is_confirmed());
  result.set_confirmed_stage(host.is_confirmed() ? get_stage_name(host.stage) : "");
  result.set_lowest_stage(get_stage_name(host.lowest));
  result.set_highest_stage(get_stage_name(host.highest));
  if (const auto process = state.processes.find(record.name()); process != state.processes.end()) {
    result.set_software_version(process->second.software_version());
    result.set_error(host.is_managed
                         ? describe_host_refusal(result.software_version(),
                                                 inventory::get_vxlan_port(state.inventory))
                         : "");
  }
  if (const auto progress = presence.find(record.name()); progress != presence.end()) {
    result.set_is_connected(true);
    result.set_applied_revision(progress->second.applied_revision);
    result.set_error(progress->second.error);
  }
  std::string agent_error;
  if (const auto agent = presence.find(get_agent_key(record.name()))) {
    result.set_is_agent_connected(true);
    if (!host.is_managed) {
      result.set_applied_revision(agent->second.applied_revision);
    }
    agent_error = agent->second.error;
  } else if (record.reports_ports() && (!host.is_managed || result.is_connected())) {
    agent_error = "its agent is not connected, so the inventory does not follow its VMs";
  }
  // overlayd names a blocked port, and only the agent knows why the controller has refused it.
  if (!agent_error.empty()) {
    result.set_error(agent_error + (result.error().empty() ? "" : "; ") + result.error());
  }
  return result;
}

api::WaveStatus make_wave_status(const schema::WavePlan& plan) {
  api::WaveStatus status;
  status.set_state(get_state_name(plan));
  if (plan.state() != schema::WavePlan::STATE_NONE) {
    status.set_reason(plan.reason());
    status.set_target(get_stage_name(plan.options().target()));
    status.set_wave_number(plan.wave_index() + 1);
    status.set_wave_count(plan.waves_size());
    status.set_wave_name(plan.waves(static_cast<int>(plan.wave_index())).name());
    status.set_baked_ms(plan.baked_ms());
    status.set_bake_ms(plan.options().bake_ms());
  }
  return status;
}

void add_next_stage_blockers(const FleetState& state, const Presence& presence,
                             schema::Stage next_stage, api::FleetStatus& status) {
  status.set_next_stage(get_stage_name(next_stage));
  for (const auto& [name, host] : state.rollout.hosts) {
    const auto progress = presence.find(name);
    std::optional<api::Blocker> blocker;
    if (!host.is_managed) {
      if (next_stage > schema::STAGE_SWITCHED && !host.is_exempt) {
        blocker = explain_blocker(state, presence, {name, BlockReason::kUnmanaged});
      }
    } else if (host.lacks_format(wire::kNewFormat)) {
      blocker = explain_blocker(state, presence, {name, BlockReason::kLacksNewFormat});
    } else if (host.lowest < next_stage &&
               (progress == presence.end() || progress->second.has_blocking_error)) {
      blocker = explain_delay(name, presence, "cannot confirm stage " + status.next_stage());
    }
    if (blocker) {
      *status.add_next_stage_blockers() = *std::move(blocker);
    }
  }
}

/// The hosts that the moves' current steps are waiting for, each with its first move.
std::vector<api::Blocker> find_move_blockers(const FleetState& state, const Presence& presence) {
  std::vector<api::Blocker> blockers;
  std::set<std::string> listed_hosts;
  for (const auto& [name, move] : state.inventory.get_moves()) {
    const schema::Vm& vm = *state.inventory.find_vm(name);
    const bool has_arrived = vm.next_host_address() == 0;
    const auto field = has_arrived && protocol::is_unordered_move(vm)
                           ? &HostProgress::settled_revision
                           : &HostProgress::applied_revision;
    for (const std::string& host :
         find_required_hosts(state.inventory, presence, vm, move.is_forced())) {
      const auto progress = presence.find(host);
      if ((progress == presence.end() || progress->second.*field < move.revision()) &&
          listed_hosts.insert(host).second) {
        blockers.push_back(explain_delay(host, presence,
                                         fmt::format("has not applied the move of vm '{}'", name)));
      }
    }
    const std::string& host =
        state.inventory.find_host(inventory::get_final_location(vm))->host.name();
    if (listed_hosts.insert(host).second) {
      blockers.push_back(
          make_blocker(host, "moving",
                       fmt::format("vm '{}' {}", name,
                                   has_arrived ? "still needs its old host" : "has not arrived")));
    }
  }
  return blockers;
}

/// The unmanaged hosts for which the earlier host of a VM passes on frames.
std::vector<api::Blocker> find_relay_blockers(const FleetState& state, const Presence& presence) {
  std::vector<api::Blocker> blockers;
  for (const auto& [host, vm] : find_awaited_hosts(state.inventory)) {
    blockers.push_back(make_blocker(
        host, "unacknowledged",
        fmt::format("may still send to an earlier host of vm '{}', which relays; {}", vm,
                    presence.contains(get_agent_key(host))
                        ? "its forwarding entries are not current yet"
                        : "run 'overlay-adopt sync' there, or repeat 'vm move' with --force")));
  }
  return blockers;
}

class WaitChecker {
 public:
  WaitChecker(const FleetState& state, const Presence& presence,
              const schema::PathCheck& path_check, const api::WaitRequest& request)
      : state_(state), presence_(presence), path_check_(path_check), request_(request) {}

  api::WaitResponse check() && {
    if (request_.hosts().empty()) {
      for (const auto& [name, host] : state_.rollout.hosts) {
        check_host(name, host);
      }
    }
    for (const std::string& name : request_.hosts()) {
      if (const auto host = state_.rollout.hosts.find(name); host != state_.rollout.hosts.end()) {
        check_host(name, host->second);
      }
    }
    for (const std::string& name : request_.confirming_hosts()) {
      const auto host = state_.rollout.hosts.find(name);
      if (host != state_.rollout.hosts.end() && !host->second.is_confirmed() &&
          presence_.contains(name)) {
        add_blocker(explain_blocker(state_, presence_, {name, BlockReason::kUnconfirmed}));
      }
    }
    if (request_.needs_moves()) {
      check_moves();
    }
    if (request_.needs_waves()) {
      check_waves();
    }
    if (awaits_rollout_) {
      for (api::Blocker& blocker : find_rollout_blockers(state_, presence_, path_check_)) {
        add_blocker(std::move(blocker));
      }
    }
    response_.set_is_done(!awaits_rollout_ && !awaits_moves_ && response_.blockers().empty() &&
                          response_.failure().empty());
    return std::move(response_);
  }

 private:
  void add_blocker(api::Blocker blocker) {
    if (blocking_hosts_.insert(blocker.host()).second) {
      *response_.add_blockers() = std::move(blocker);
    }
  }

  void check_host(const std::string& name, const HostRollout& host) {
    const auto progress = presence_.find(name);
    const bool is_connected = progress != presence_.end();
    const bool is_required = std::ranges::count(request_.required_hosts(), name) != 0;
    // An agent pauses during a change of its host's owner, so two of those would wait for each
    // other.
    if (const auto agent = presence_.find(get_agent_key(name));
        agent && !host.is_managed && request_.confirming_hosts().empty() &&
        request_.has_revision() && state_.lost_revision == 0 &&
        agent->second.applied_revision < request_.revision()) {
      add_blocker(
          make_blocker(name, "unconfirmed",
                       fmt::format("its agent has not applied revision {}", request_.revision())));
    }
    // An unmanaged host that runs overlayd, as during an adoption, is waited for.
    const bool is_being_adopted =
        is_required && std::ranges::count(request_.confirming_hosts(), name) != 0;
    if (!is_connected && !is_being_adopted &&
        (!host.is_managed || (request_.skips_absent_hosts() && !is_required))) {
      return;
    }
    // A host of a move must still have the port after a reboot.
    const auto revision_field = request_.needs_settled_revision()
                                    ? &HostProgress::signalled_revision
                                : is_required ? &HostProgress::saved_revision
                                              : &HostProgress::applied_revision;
    if (request_.has_revision() && state_.lost_revision != 0 && !request_.skips_absent_hosts()) {
      response_.set_failure("the store was restored; apply the current inventory file");
    } else if (request_.has_revision() && state_.lost_revision == 0 &&
               (!is_connected || progress->second.*revision_field < request_.revision())) {
      add_blocker(explain_delay(name, presence_,
                                fmt::format("has not applied revision {}", request_.revision())));
    }
    if (is_connected) {
      check_ports(name, progress->second);
    }
    if (!request_.needs_targets() || host.is_exempt ||
        (request_.skips_failed_hosts() && is_connected && progress->second.has_blocking_error)) {
      return;
    }
    if ((request_.has_expected_target() && host.target != request_.expected_target()) ||
        (request_.has_max_target() && host.target > request_.max_target())) {
      response_.set_failure(
          fmt::format("the target of host '{}' was changed to {}; overlayctl audit shows the cause",
                      name, get_stage_name(host.target)));
    }
    // An unmanaged host meets every target that can coexist with it.
    const bool is_at_target =
        host.is_managed ? host.is_confirmed() && host.stage == host.target && !host.needs_readback
                        : host.target <= schema::STAGE_SWITCHED;
    awaits_rollout_ = awaits_rollout_ || !is_at_target;
  }

  void check_ports(const std::string& name, const HostProgress& progress) {
    for (const std::string& vm_name : progress.failed_vms) {
      if (request_.needs_all_ports() || std::ranges::count(request_.port_vms(), vm_name) > 0) {
        add_blocker(
            explain_delay(name, presence_, fmt::format("has no port for vm '{}'", vm_name)));
      }
    }
    if (progress.omits_failed_vms && !request_.port_vms().empty()) {
      add_blocker(explain_delay(name, presence_, "has too many failed ports to list them all"));
    }
  }

  void check_moves() {
    awaits_moves_ = !state_.inventory.get_moves().empty();
    for (api::Blocker& blocker : find_move_blockers(state_, presence_)) {
      add_blocker(std::move(blocker));
    }
  }

  void check_waves() {
    const schema::WavePlan& plan = state_.plan;
    if (plan.state() == schema::WavePlan::STATE_RUNNING) {
      awaits_rollout_ = true;
    } else if (plan.state() == schema::WavePlan::STATE_NONE) {
      response_.set_failure("the targets were changed; overlayctl audit shows the cause");
    } else if (plan.state() != schema::WavePlan::STATE_COMPLETED) {
      response_.set_failure(
          fmt::format("the rollout is {}: {}", get_state_name(plan), plan.reason()));
    }
  }

  const FleetState& state_;
  const Presence& presence_;
  const schema::PathCheck& path_check_;
  const api::WaitRequest& request_;
  bool awaits_rollout_ = false;
  bool awaits_moves_ = false;
  absl::flat_hash_set<std::string> blocking_hosts_;
  api::WaitResponse response_;
};

api::FleetStatus describe_state(const FleetState& state, const Presence& presence,
                                const schema::PathCheck& path_check) {
  api::FleetStatus status;
  status.set_revision(state.inventory.get_revision());
  status.set_epoch(state.rollout.epoch);
  status.set_target(get_stage_name(state.rollout.fleet_target));
  status.set_is_finalized(state.rollout.is_finalized);
  status.set_is_recovering(state.rollout.is_recovering());
  status.set_is_inventory_stale(state.lost_revision != 0);
  status.set_host_count(state.inventory.get_hosts().size());
  status.set_network_count(state.inventory.get_networks().size());
  status.set_vm_count(state.inventory.get_vms().size());
  for (const auto& [name, move] : state.inventory.get_moves()) {
    status.add_moving_vms(name);
  }
  for (const auto& [vni, history] : state.inventory.get_quarantines()) {
    if (vni != inventory::kEveryUnusedVni) {
      status.add_quarantined_vnis(vni);
    }
  }
  for (const auto& [name, entry] : state.inventory.get_hosts()) {
    *status.add_hosts() = make_host_state(state, presence, entry.host);
    if (!entry.host.unmanaged() && !presence.contains(name)) {
      status.add_absent_hosts(name);
    }
  }
  status.set_connected_host_count(
      std::ranges::count_if(status.hosts(), &api::HostState::is_connected));
  for (api::Blocker& blocker : find_rollout_blockers(state, presence, path_check)) {
    *status.add_blockers() = std::move(blocker);
  }
  for (api::Blocker& blocker : find_move_blockers(state, presence)) {
    *status.add_move_blockers() = std::move(blocker);
  }
  for (api::Blocker& blocker : find_relay_blockers(state, presence)) {
    *status.add_move_blockers() = std::move(blocker);
  }
  status.set_is_settled(status.blockers().empty() &&
                        std::ranges::all_of(state.rollout.hosts, [](const auto& entry) {
                          const HostRollout& host = entry.second;
                          return !host.is_managed || host.stage == host.target;
                        }));
  *status.mutable_rollout() = make_wave_status(state.plan);

  std::optional<schema::Stage> lowest;
  std::optional<schema::Stage> lowest_managed;
  std::optional<schema::Stage> lowest_target;
  std::optional<schema::Stage> highest_target;
  schema::Stage highest = schema::STAGE_LEGACY;
  for (const auto& [name, host] : state.rollout.hosts) {
    if (host.is_exempt) {
      continue;
    }
    lowest_target = std::min(lowest_target.value_or(host.target), host.target);
    highest_target = std::max(highest_target.value_or(host.target), host.target);
    highest = std::max(highest, host.highest);
    lowest = std::min(lowest.value_or(host.lowest), host.lowest);
    if (host.is_managed) {
      lowest_managed = std::min(lowest_managed.value_or(host.lowest), host.lowest);
    }
  }
  status.set_stage(get_stage_name(lowest.value_or(schema::STAGE_LEGACY)));
  status.set_highest_stage(get_stage_name(highest));
  status.set_lowest_target(get_stage_name(lowest_target.value_or(state.rollout.fleet_target)));
  status.set_highest_target(get_stage_name(highest_target.value_or(state.rollout.fleet_target)));
  if (const int next = lowest_managed.value_or(schema::STAGE_LEGACY) + 1;
      schema::Stage_IsValid(next)) {
    add_next_stage_blockers(state, presence, static_cast<schema::Stage>(next), status);
  }
  return status;
}

void add_bad_paths(const HostDirectory& directory,
                   const HostMessages<schema::HostPeers>& peers_by_host,
                   const PathEvidence& evidence, api::FleetStatus& status) {
  for (const auto& [name, counters] : directory.get_counters()) {
    status.set_bad_path_count(status.bad_path_count() + counters->bad_path_count());
  }
  for (const api::HostState& host : status.hosts()) {
    const auto entry = peers_by_host.find(host.name());
    for (int index = 0; entry != peers_by_host.end() && index < entry->second->bad_paths_size() &&
                        status.bad_paths_size() < kMaxListedBadPathCount;
         ++index) {
      const schema::HostPeers& peers = *entry->second;
      if (const std::string* peer = evidence.find_host_name(peers.bad_path_addresses(index))) {
        *status.add_bad_paths() = describe_bad_path(host.name(), *peer, peers.bad_paths(index));
      }
    }
  }
  status.set_bad_path_count(std::max<uint64_t>(status.bad_path_count(), status.bad_paths_size()));
}

}  // namespace

std::vector<std::string> find_absent_hosts(const FleetState& state, const Presence& presence) {
  std::vector<std::string> names;
  for (const auto& [name, host] : state.rollout.hosts) {
    if (host.is_managed && !presence.contains(name)) {
      names.push_back(name);
    }
  }
  return names;
}

api::FleetStatus make_status(const Replica& replica,
                             const std::function<void(const FleetState&)>& on_state) {
  const HostDirectory& directory = replica.get_directory();
  api::FleetStatus status;
  PathEvidence evidence = replica.read_state([&](const FleetState& state) {
    status = describe_state(state, *directory.get_presence(), directory.get_path_check());
    for (api::RuleWarning& warning : list_rule_warnings(state, /*vni=*/0)) {
      *status.add_rule_warnings() = std::move(warning);
    }
    if (on_state) {
      on_state(state);
    }
    return PathEvidence(state.inventory);
  });
  for (const std::string& name : replica.get_awaited_hosts()) {
    status.add_awaited_hosts(name);
  }
  status.set_store_error(replica.get_store_error());
  status.set_is_store_available(status.store_error().empty());
  const HostMessages<schema::HostPeers> peers_by_host = directory.get_peers();
  evidence.add_telemetry(peers_by_host);
  for (api::PathFinding& finding : evidence.locate_failures()) {
    *status.add_path_findings() = std::move(finding);
  }
  add_bad_paths(directory, peers_by_host, evidence, status);
  return status;
}

api::WaitResponse check_wait_conditions(const FleetState& state, const Presence& presence,
                                        const schema::PathCheck& path_check,
                                        const api::WaitRequest& request) {
  return WaitChecker(state, presence, path_check, request).check();
}

}  // namespace overlay::controller
