#include "controller/operator_commands.h"

#include <fmt/format.h>

#include "controller/adoption/owners.h"
#include "controller/memory_budget.h"
#include "controller/migration/move_admission.h"
#include "controller/restore/held_hosts.h"
#include "controller/restore/held_ports.h"
#include "controller/restore/recovery_evidence.h"
#include "controller/restore/rejoin_wait.h"
#include "controller/restore/restore.h"
#include "controller/rollout/exempt_hosts.h"
#include "controller/rollout/waves.h"
#include "controller/rules/enforcement.h"
#include "controller/stale_export.h"
#include "controller/transport/loss_repair_hosts.h"
#include "controller/transport/mtu_check.h"
#include "inventory/edit.h"
#include "inventory/rules.h"
#include "inventory/validation.h"

namespace overlay::controller {
namespace {

using inventory::RequestError;

constexpr size_t kMaxRecordedHostCount = 32;

schema::Stage validate_stage(schema::Stage stage) {
  if (!schema::Stage_IsValid(stage)) {
    throw RequestError(RequestError::kInvalid,
                       fmt::format("stage {} is unknown", static_cast<int>(stage)));
  }
  return stage;
}

std::vector<std::string> select_hosts(const inventory::Inventory& inventory,
                                      const api::HostSelector& selector) {
  std::set<std::string> names;
  std::set<std::string> unmatched_racks(selector.racks().begin(), selector.racks().end());
  for (const std::string& name : selector.hosts()) {
    names.insert(inventory::get_host(inventory, name).host.name());
  }
  for (const auto& [name, entry] : inventory.get_hosts()) {
    if (selector.is_all() || std::ranges::count(selector.racks(), entry.host.rack()) > 0) {
      names.insert(name);
      unmatched_racks.erase(entry.host.rack());
    }
  }
  if (!unmatched_racks.empty()) {
    throw RequestError(RequestError::kInvalid,
                       fmt::format("no host is in rack '{:.80}'", *unmatched_racks.begin()));
  }
  if (names.empty() && !selector.is_all()) {
    throw RequestError(RequestError::kInvalid, "no host is selected");
  }
  return {names.begin(), names.end()};
}

/// The hosts whose tables hold the entries of an edit that changes nothing.
inventory::AddressSet find_edited_hosts(const inventory::Inventory& inventory,
                                        const schema::InventoryEdit& edit) {
  schema::InventoryChange rewrite;
  if (edit.has_set_tags() || edit.has_move_vm()) {
    *rewrite.add_vms() = inventory::get_vm(
        inventory, edit.has_set_tags() ? edit.set_tags().name() : edit.move_vm().name());
  } else if (edit.has_set_vm_options()) {
    *rewrite.add_vms() = inventory::get_vm(inventory, edit.set_vm_options().name());
  } else if (edit.has_set_omit_tags_to_fit()) {
    *rewrite.add_networks() = inventory.find_network(edit.set_omit_tags_to_fit().name())->network;
  } else if (edit.has_set_loss_repair()) {
    *rewrite.add_networks() = inventory.find_network(edit.set_loss_repair().name())->network;
  } else if (edit.has_set_policy()) {
    *rewrite.add_networks() = inventory.find_network(edit.set_policy().name())->network;
  } else if (edit.has_add_rule() || edit.has_remove_rule()) {
    const std::string& name =
        edit.has_add_rule() ? edit.add_rule().network() : edit.remove_rule().network();
    *rewrite.add_networks() = inventory.find_network(name)->network;
  } else if (edit.has_add() || edit.has_remove_tag_name()) {
    *rewrite.mutable_hosts() = edit.add().hosts();
    *rewrite.mutable_networks() = edit.add().networks();
    for (const schema::VmSpec& spec : edit.add().vms()) {
      *rewrite.add_vms() = inventory::get_vm(inventory, spec.vm().name());
    }
  } else if (edit.has_set_reports_ports()) {
    *rewrite.add_hosts() = inventory::get_host(inventory, edit.set_reports_ports().name()).host;
  } else if (edit.has_set_managed() || edit.has_set_exempt()) {
    const auto& flag = edit.has_set_managed() ? edit.set_managed() : edit.set_exempt();
    *rewrite.add_hosts() = inventory::get_host(inventory, flag.name()).host;
  } else {
    for (const auto& [name, entry] : inventory.get_hosts()) {
      *rewrite.add_hosts() = entry.host;
    }
  }
  return inventory.find_affected_hosts(rewrite);
}

class CommandHandler {
 public:
  CommandHandler(const api::ChangeRequest& request, const HostDirectory& directory,
                 Decision& decision)
      : request_(request),
        directory_(directory),
        presence_owner_(directory.get_presence()),
        presence_(*presence_owner_),
        decision_(decision),
        state_(decision.state) {}

  ChangeResult run(const HealthMonitor& health) && {
    response_.set_revision(state_.inventory.get_revision());
    response_.set_is_dry_run(request_.is_dry_run());
    dispatch(health);
    response_.set_is_changed(decision_.change.has_inventory() ||
                             !decision_.change.held_ports().empty() || is_rollout_changed() ||
                             decision_.plan->state() != state_.plan.state() ||
                             decision_.plan->period() != state_.plan.period());
    if (!decision_.audit_log.events().empty()) {
      response_.set_summary(decision_.audit_log.events(0).detail());
    }
    if (!response_.mtu_reductions().empty() && !request_.is_dry_run()) {
      std::vector<std::string> names;
      for (const api::MtuReduction& reduction : response_.mtu_reductions()) {
        names.push_back(reduction.network());
      }
      decision_.record_event("accept-mtu-reduction",
                             "in " + inventory::describe_names("network", names));
    }
    return {std::move(response_), std::move(unlisted_hosts_)};
  }

 private:
  bool is_rollout_changed() const {
    return decision_.rollout.is_edited() && *decision_.rollout != state_.rollout;
  }

  void dispatch(const HealthMonitor& health) {
    switch (request_.kind_case()) {
      case api::ChangeRequest::kEdit:
        if (const auto& removal = request_.edit().remove_hosts();
            state_.lost_revision != 0 && removal.with_vms()) {
          return record_evictions(removal.names(), decision_);
        }
        record_hand_back();
        return edit_inventory(reconcile_edit());
      case api::ChangeRequest::kSetStage:
        return set_stage(request_.set_stage());
      case api::ChangeRequest::kRollBack:
        return roll_back(request_.roll_back());
      case api::ChangeRequest::kFinalize:
        require_readback();
        require_no_waves();
        decision_.rollout.edit().finalize();
        forget_ended_waves();
        return decision_.record_event(
            "finalize", fmt::format("{} is retired; no rollback is possible", kOldFormatTitle));
      case api::ChangeRequest::kStartRollout:
        require_readback();
        require_no_held_steps();
        start_waves(decision_, request_.start_rollout(), health.get_baseline_too_big_rate());
        end_withdrawn_force(request_.start_rollout().target());
        return check_switch(get_all_hosts(), request_.start_rollout().target());
      case api::ChangeRequest::kPauseRollout:
        return pause_waves(decision_, "paused by " + decision_.actor);
      case api::ChangeRequest::kResumeRollout:
        require_readback();
        return resume_waves(decision_, request_.resume_rollout());
      case api::ChangeRequest::kAbortRollout:
        return abort_waves(decision_, "aborted by " + decision_.actor);
      case api::ChangeRequest::kReportInventory:
        if (const api::HeldInventory& held = request_.report_inventory();
            reveals_restore(state_, held)) {
          mark_inventory_stale(decision_, held.version().revision(),
                               fmt::format("host '{}'", held.host_name()));
        }
        return;
      case api::ChangeRequest::kConfirmStore:
        return decision_.record_event("confirm-store", "the controllers wait for no absent host");
      case api::ChangeRequest::kRevokeJoinTokens:
        // A count could repeat after a restore.
        decision_.change.set_token_series(
            std::chrono::system_clock::now().time_since_epoch().count());
        return decision_.record_event("revoke-tokens",
                                      "the join tokens issued so far admit no host");
      case api::ChangeRequest::KIND_NOT_SET:
        break;
    }
    throw RequestError(RequestError::kInvalid, "this controller does not support the request");
  }

  std::vector<std::string> get_all_hosts() const {
    api::HostSelector selector;
    selector.set_is_all(true);
    return select_hosts(state_.inventory, selector);
  }

  void require_current_inventory() const {
    if (state_.lost_revision != 0) {
      throw RequestError(RequestError::kRefused,
                         "the store was restored and its inventory is older than the hosts' "
                         "tables; apply the current inventory file first");
    }
  }

  void require_readback() const {
    std::vector<std::string> names;
    for (const auto& [name, host] : state_.rollout.hosts) {
      if (host.needs_readback) {
        names.push_back(name);
      }
    }
    if (!names.empty()) {
      throw RequestError(
          RequestError::kRetryLater,
          fmt::format("the store was restored, and {} must first rejoin or be evicted",
                      inventory::describe_names("host", names)));
    }
    require_current_inventory();
  }

  /// The hosts whose step up only the unconfirmed store requests.
  std::vector<std::string> find_held_hosts() const {
    std::vector<std::string> names;
    for (const auto& [name, host] : decision_.rollout->hosts) {
      if (decision_.stage_limits != nullptr && host.is_managed &&
          host.target > std::max(host.lowest, decision_.stage_limits->get_stage(name))) {
        names.push_back(name);
      }
    }
    return names;
  }

  /// An awaited host that `change` removes may be the only one to know of a lost rollback or pause.
  /// Steps down stay, because a rollback may be waiting for this very eviction.
  void discard_held_steps(const schema::InventoryChange& change) {
    if (decision_.stage_limits == nullptr || change.removed_hosts().empty() ||
        decision_.rollout->is_frozen() || decision_.rollout->is_finalized) {
      return;
    }
    const std::vector<std::string> awaited_hosts = decision_.rejoin_wait->get_awaited_hosts();
    if (std::ranges::none_of(change.removed_hosts(), [&](const std::string& name) {
          return std::ranges::binary_search(awaited_hosts, name);
        })) {
      return;
    }
    const RequestedStages& limits = *decision_.stage_limits;
    const std::string cause = "a removed host may have held a command that the store has lost";
    const std::vector<std::string> names = find_held_hosts();
    for (const std::string& name : names) {
      protocol::Rollout& rollout = decision_.rollout.edit();
      const schema::Stage target = std::max(rollout.hosts.at(name).lowest, limits.get_stage(name));
      rollout.hosts.at(name).target = target;
      rollout.withdraw_step(name, target);
      rollout.fleet_target =
          std::min(rollout.fleet_target, std::max(target, limits.get_fleet_stage()));
    }
    if (!names.empty()) {
      decision_.record_event(
          "discard-steps",
          fmt::format("of {}: {}", inventory::describe_names("host", names), cause));
    }
    if (decision_.plan->state() == schema::WavePlan::STATE_RUNNING &&
        limits.get_fleet_stage() < state_.plan.options().target()) {
      pause_waves(decision_, cause);
    }
  }

  /// No wave lists a host that already has the target, so it would step up with the canary.
  void require_no_held_steps() const {
    const std::vector<std::string> names = find_held_hosts();
    if (!names.empty()) {
      throw RequestError(
          RequestError::kRetryLater,
          fmt::format("the target of {} may have been withdrawn; set it with overlayctl stage: {}",
                      inventory::describe_names("host", names),
                      describe_rejoin_wait(decision_.rejoin_wait->get_awaited_hosts())));
    }
  }

  void require_no_waves() const {
    if (is_active(state_.plan)) {
      throw RequestError(RequestError::kRefused,
                         fmt::format("a rollout in waves is {}; let it complete or abort it",
                                     get_state_name(state_.plan)));
    }
  }

  /// Call after a command that may have changed the targets.
  void forget_ended_waves() {
    if (is_rollout_changed() && !is_active(state_.plan)) {
      stop_waves(decision_, {});
    }
  }

  /// A `target` above that of a forced rollback withdraws it, so later steps down are gated again.
  void end_withdrawn_force(schema::Stage target) {
    if (state_.rollout.is_rollback_forced && target > state_.rollout.forced_stage) {
      decision_.rollout.edit().is_rollback_forced = false;
    }
  }

  std::string describe_reductions() const {
    constexpr int kMaxListedCount = 10;
    const int count = response_.mtu_reductions_size();
    std::vector<std::string> lines;
    lines.reserve(kMaxListedCount + 1);
    for (int index = 0; index < std::min(count, kMaxListedCount); ++index) {
      lines.push_back(inventory::describe_mtu_reduction(response_.mtu_reductions(index)));
    }
    if (count > kMaxListedCount) {
      lines.push_back(fmt::format("and {} more networks", count - kMaxListedCount));
    }
    return fmt::to_string(fmt::join(lines, "\n"));
  }

  void require_acceptance(const inventory::MtuReductions& reductions) {
    for (const auto& [name, reduction] : reductions.get_networks()) {
      *response_.add_mtu_reductions() = reduction;
    }
    if (!response_.mtu_reductions().empty() && !request_.accepts_mtu_reduction() &&
        !request_.is_dry_run()) {
      throw RequestError(RequestError::kRefused,
                         "this shrinks tenants' usable MTU; pass --accept-mtu-reduction to "
                         "proceed\n" +
                             describe_reductions());
    }
  }

  void check_switch(const std::vector<std::string>& names, schema::Stage target) {
    inventory::AddressSet addresses;
    for (const std::string& name : names) {
      if (state_.rollout.hosts.at(name).target < schema::STAGE_SWITCHED &&
          target >= schema::STAGE_SWITCHED) {
        addresses.insert(state_.inventory.find_host(name)->host.address());
      }
    }
    if (!addresses.empty()) {
      require_acceptance(check_switch_mtu(state_, addresses));
    }
  }

  /// Names the hosts that the moves of `edit` need, which it starts or repeats.
  void set_required_hosts(const schema::InventoryEdit& edit,
                          const schema::InventoryChange& change) {
    const inventory::Inventory& inventory = state_.inventory;
    std::map<std::string, const schema::Vm*> vms;
    for (const auto& [name, move] : inventory.get_moves()) {
      if (edit.has_replace() || name == edit.move_vm().name()) {
        vms[name] = inventory.find_vm(name);
      }
    }
    for (const schema::Vm& vm : change.vms()) {
      if (edit.has_replace() || edit.has_move_vm()) {
        vms[vm.name()] = &vm;
      }
    }
    std::set<std::string> names;
    for (const auto& [name, vm] : vms) {
      if (inventory::get_locations(*vm).size() > 1) {
        names.merge(find_required_hosts(inventory, presence_, *vm, edit.forces_moves(), change));
      }
    }
    response_.mutable_required_hosts()->Assign(names.begin(), names.end());
    response_.set_starts_unforced_move(!names.empty());
    if (edit.has_move_vm() && !names.empty()) {
      set_affected_hosts(names);
    }
  }

  /// The host's agent may be stopped, and then cannot report it.
  void record_hand_back() {
    if (const std::string& name = request_.edit().set_managed().name();
        request_.reports_hand_back() && state_.adoption_reports.contains(name)) {
      (*decision_.change.mutable_adoption_reports())[name] = false;
    }
  }

  /// The request's edit, with what the hosts know better than a file.
  schema::InventoryEdit reconcile_edit() {
    schema::InventoryEdit edit = request_.edit();
    if (state_.lost_revision != 0) {
      return edit.has_replace() ? merge_held_ports(decision_, presence_, std::move(edit), response_)
                                : edit;
    }
    if (edit.has_replace()) {
      keep_owners(state_, *edit.mutable_replace(), response_);
    } else if (edit.has_set_managed() && request_.keeps_owner() &&
               (!request_.is_daemon_stopped() || presence_.contains(edit.set_managed().name()))) {
      check_owner_kept(state_, edit.set_managed());
    }
    return edit;
  }

  void edit_inventory(const schema::InventoryEdit& edit) {
    const bool is_eviction = edit.has_remove_hosts() && edit.remove_hosts().with_vms();
    const bool is_recovery = state_.lost_revision != 0;
    if (!edit.has_replace()) {
      require_current_inventory();
    }
    schema::InventoryChange change = inventory::plan_change(
        state_.inventory, edit, decision_.get_next_revision(),
        is_recovery ? inventory::ReplaceMode::kRecovery : inventory::ReplaceMode::kNormal,
        is_recovery ? find_armed_vms(state_, presence_) : std::vector<schema::Vm>());
    decision_.record_event(is_eviction ? "evict" : "change-inventory",
                           inventory::describe_change(state_.inventory, change));
    if (change.revision() == 0) {
      // The edit may repeat one that is not yet in effect.
      set_affected_addresses(find_edited_hosts(state_.inventory, edit), change);
      return set_required_hosts(edit, change);
    }
    if (edit.replace().has_version() && !is_recovery) {
      check_export_is_current(state_, edit.replace().version());
    }
    check_change_memory(state_, change, directory_);
    if (is_recovery) {
      check_recovery(state_, presence_, edit, change);
    } else {
      if (edit.has_replace()) {
        check_live_hosts_kept(state_, presence_, change);
      }
      check_new_networks(decision_, change);
      check_exempt_peers(state_, change);
      check_new_moves(state_, presence_, change);
      if (edit.forces_moves() && !edit.move_vm().is_cold()) {
        check_cancellations(state_.inventory, presence_, change);
      }
      check_rule_support(state_, change);
      require_acceptance(check_change_mtu(state_, change));
      add_rule_warnings(edit, change);
      for (std::string& warning : list_loss_repair_warnings(state_, change)) {
        response_.add_warnings(std::move(warning));
      }
    }
    for (const std::string& name : change.removed_hosts()) {
      decision_.rollout.edit().remove_host(name);
    }
    if (is_recovery) {
      recover_rollout_hosts(change);
      for (const uint32_t vni : find_unreported_vnis(state_, presence_, change)) {
        (*decision_.change.mutable_unreported_networks())[vni].set_recovery_revision(
            change.revision());
      }
      // Every host's tables were withheld.
      for (const auto& [name, host] : decision_.rollout->hosts) {
        response_.add_affected_hosts(name);
      }
    } else {
      for (const schema::Host& host : change.hosts()) {
        update_rollout_host(host);
      }
      discard_held_steps(change);
      pause_emptied_wave(decision_, change);
      set_affected_addresses(state_.inventory.find_affected_hosts(change), change);
      set_required_hosts(edit, change);
    }
    response_.set_revision(change.revision());
    decision_.lost_revision = 0;
    *decision_.change.mutable_inventory() = std::move(change);
  }

  void add_rule_warnings(const schema::InventoryEdit& edit, const schema::InventoryChange& change) {
    if (edit.has_add_rule()) {
      for (std::string& pitfall : inventory::list_rule_pitfalls(
               change.networks(0), edit.add_rule().rule(), state_.inventory.get_tag_names())) {
        response_.add_warnings(std::move(pitfall));
      }
    }
    for (const api::RuleWarning& warning : list_rule_warnings(state_, change)) {
      response_.add_warnings(warning.summary());
    }
  }

  void require_legacy_for_hand_back(const schema::Host& host) {
    const auto current = state_.rollout.hosts.find(host.name());
    const bool is_absent = !presence_.contains(host.name());
    if (host.unmanaged() && current != state_.rollout.hosts.end() &&
        !current->second.can_become_unmanaged(!is_absent, request_.is_daemon_stopped())) {
      if (request_.is_dry_run()) {
        decision_.audit_log.mutable_events(0)->mutable_detail()->append(
            fmt::format("; host '{}' must first confirm stage legacy", host.name()));
        return;
      }
      inventory::reject_entry(
          "host", host.name(),
          fmt::format("it cannot be unmanaged until it {}has confirmed stage legacy{}",
                      is_absent ? "is connected and " : "",
                      is_absent ? "; if no overlayd runs on it, use host unmanage --force"
                                : "; run stage legacy for that host"),
          RequestError::kRefused);
    }
  }

  /// `change` lists every host.
  void recover_rollout_hosts(const schema::InventoryChange& change) {
    protocol::Rollout& rollout = decision_.rollout.edit();
    for (const schema::Host& host : change.hosts()) {
      const auto current = rollout.hosts.find(host.name());
      if (host.unmanaged() && current != rollout.hosts.end() && current->second.is_read_back &&
          current->second.stage > schema::STAGE_LEGACY && presence_.contains(host.name())) {
        inventory::reject_entry(
            "host", host.name(),
            fmt::format("its overlayd runs at stage {}; list it as managed, or stop that overlayd",
                        get_stage_name(current->second.stage)),
            RequestError::kRefused);
      }
      rollout.recover_host(host.name(), !host.unmanaged(), host.exempt());
    }
    rollout.accept_host_list();
  }

  void update_rollout_host(const schema::Host& host) {
    require_legacy_for_hand_back(host);
    try {
      if (decision_.rollout->hosts.contains(host.name())) {
        decision_.rollout.edit().set_exempt(host.name(), host.exempt());
        if (host.unmanaged() && request_.is_daemon_stopped() && !presence_.contains(host.name())) {
          decision_.rollout.edit().unmanage_stopped_host(host.name());
        } else {
          decision_.rollout.edit().set_managed(host.name(), !host.unmanaged());
        }
      } else {
        decision_.rollout.edit().add_host(host.name(), !host.unmanaged(), host.exempt());
      }
      if (host.unmanaged()) {
        restore_wave_target(decision_, host.name());
      }
    } catch (const protocol::RolloutError& error) {
      throw RequestError(RequestError::kRefused, error.what(), "host " + host.name());
    }
  }

  void set_affected_hosts(const auto& names) {
    response_.mutable_affected_hosts()->Assign(names.begin(), names.end());
    unlisted_hosts_.clear();
  }

  void set_affected_addresses(inventory::AddressSet addresses,
                              const schema::InventoryChange& change) {
    if (addresses.size() > kMaxRecordedHostCount && change.hosts().empty()) {
      unlisted_hosts_ = std::move(addresses);
      return;
    }
    std::set<std::string> names;
    for (const schema::Host& host : change.hosts()) {
      names.insert(host.name());
      addresses.erase(host.address());
    }
    for (const uint32_t address : addresses) {
      names.insert(state_.inventory.find_host(address)->host.name());
    }
    set_affected_hosts(names);
  }

  void set_stage(const api::ChangeRequest::SetStage& command) {
    const schema::Stage target = validate_stage(command.stage());
    const std::vector<std::string> names = select_hosts(state_.inventory, command.selector());
    require_readback();
    if (!command.is_for_hand_back() || target != schema::STAGE_LEGACY ||
        command.selector().is_all()) {
      require_no_waves();
    }
    if (command.selector().is_all()) {
      decision_.rollout.edit().set_fleet_target(target);
    } else {
      decision_.rollout.edit().set_target(names, target);
    }
    end_withdrawn_force(target);
    forget_ended_waves();
    check_switch(names, target);
    set_affected_hosts(names);
    response_.set_target(get_stage_name(target));
    decision_.record_event("set-stage", fmt::format("target {} for {}", get_stage_name(target),
                                                    inventory::describe_names("host", names)));
  }

  void roll_back(const api::ChangeRequest::RollBack& command) {
    require_readback();
    if (state_.rollout.is_finalized) {
      throw RequestError(RequestError::kRefused, "the rollout is finalized and cannot roll back");
    }
    schema::Stage highest_target = state_.rollout.fleet_target;
    for (const auto& [name, host] : state_.rollout.hosts) {
      highest_target = std::max(highest_target, host.target);
    }
    const auto stage = command.has_stage()
                           ? validate_stage(command.stage())
                           : static_cast<schema::Stage>(std::max(highest_target - 1, 0));
    decision_.rollout.edit().fleet_target = std::min(decision_.rollout->fleet_target, stage);
    decision_.rollout.edit().is_rollback_forced = command.is_forced();
    decision_.rollout.edit().forced_stage = command.is_forced() ? stage : schema::STAGE_LEGACY;
    std::vector<std::string> names;
    for (auto& [name, host] : decision_.rollout.edit().hosts) {
      if (std::max(host.target, host.highest) > stage ||
          (command.is_forced() && stage < schema::STAGE_SWITCHED &&
           host.has_new_format_fallback())) {
        host.target = std::min(host.target, stage);
        names.push_back(name);
      }
    }
    set_affected_hosts(names);
    decision_.record_event(
        "rollback", fmt::format("back to {} for {}{}", get_stage_name(stage),
                                inventory::describe_names("host", names),
                                command.is_forced() ? ", without a check of the paths" : ""));
    response_.set_target(get_stage_name(stage));
    if (is_active(state_.plan) || is_rollout_changed()) {
      stop_waves(decision_, "rolled back by " + decision_.actor);
    }
  }

  const api::ChangeRequest& request_;
  const HostDirectory& directory_;
  const std::shared_ptr<const Presence> presence_owner_;
  const Presence& presence_;
  Decision& decision_;
  const FleetState& state_;
  api::ChangeResponse response_;
  inventory::AddressSet unlisted_hosts_;
};

}  // namespace

ChangeResult decide_request(const api::ChangeRequest& request, const HostDirectory& directory,
                            const HealthMonitor& health, Decision& decision) {
  ChangeResult result;
  if (const schema::RequestRecord* record =
          decision.state.requests.find_record(request.request_id())) {
    result.response = record->response();
    if (record->omits_affected_hosts()) {
      for (const auto& [name, entry] : decision.state.inventory.get_hosts()) {
        result.unlisted_hosts.insert(entry.host.address());
      }
    }
    return result;
  }
  Decision scratch(decision.state);
  scratch.actor = decision.actor;
  scratch.stage_limits = decision.stage_limits;
  scratch.rejoin_wait = decision.rejoin_wait;
  try {
    result =
        CommandHandler(request, directory, request.is_dry_run() ? scratch : decision).run(health);
  } catch (const protocol::RolloutError& error) {
    throw RequestError(RequestError::kRefused, error.what());
  }
  if (!request.is_dry_run()) {
    // Recorded even if nothing changed: a delayed copy could otherwise undo a later command.
    schema::RequestRecord& record = *decision.change.add_requests();
    record.set_request_id(request.request_id());
    record.set_is_edit(request.has_edit());
    if (const schema::InventoryEdit& edit = request.edit();
        edit.has_replace() && decision.state.lost_revision != 0) {
      // An eviction is an edit after the file, which a repetition of this request would undo.
      const bool has_eviction = std::ranges::any_of(
          decision.state.held_ports, [](const auto& entry) { return entry.second.is_evicted(); });
      record.set_recovered_revision(edit.replace().has_version() && !has_eviction
                                        ? edit.replace().version().revision()
                                        : decision.state.lost_revision + (has_eviction ? 1 : 0));
    }
    record.set_confirms_store(request.has_confirm_store());
    if (request.has_set_stage()) {
      record.set_requested_stage(request.set_stage().stage());
      record.set_is_for_selected_hosts(!request.set_stage().selector().is_all());
    } else if (request.has_start_rollout() || request.has_resume_rollout()) {
      record.set_requested_stage(decision.plan->options().target());
    }
    api::ChangeResponse& response = *record.mutable_response() = result.response;
    response.clear_mtu_reductions();
    if (request.has_edit() &&
        result.unlisted_hosts.size() + response.affected_hosts_size() > kMaxRecordedHostCount) {
      record.set_omits_affected_hosts(true);
      response.clear_affected_hosts();
    }
  }
  return result;
}

}  // namespace overlay::controller
