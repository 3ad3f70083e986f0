#include "controller/membership/host_admission.h"

#include <fmt/format.h>

#include "common/address.h"
#include "controller/membership/supported_releases.h"
#include "controller/restore/held_hosts.h"
#include "controller/restore/held_ports.h"
#include "controller/restore/recovery_evidence.h"
#include "controller/restore/restore.h"
#include "controller/rollout/exempt_hosts.h"
#include "controller/rollout/waves.h"
#include "inventory/vxlan_port.h"

namespace overlay::controller {
namespace {

std::optional<schema::Assignment> get_saved_assignment(const schema::Hello& hello) {
  return hello.has_saved_assignment() ? std::optional(hello.saved_assignment()) : std::nullopt;
}

/// A host that the backup lacks can reveal a restore. One that the store has a reason to refuse
/// may hold the state of another fleet, and must not stop this one.
bool may_reveal_restore(const FleetState& state, const schema::Hello& hello) {
  const inventory::HostEntry* entry = state.inventory.find_host(hello.host_name());
  if (entry == nullptr) {
    return !state.inventory.is_former_host(hello.host_name());
  }
  const bool has_known_history = std::ranges::count(state.histories.get_records(),
                                                    hello.saved_assignment().revision_history_id(),
                                                    &schema::HistoryRecord::id) != 0;
  return (entry->host.address() == hello.address() || has_known_history) &&
         !state.rollout.find_build_conflict(hello.host_name(), hello.build_formats(),
                                            get_saved_assignment(hello));
}

void compare_tables(const schema::Hello& hello, Decision& decision) {
  const FleetState& state = decision.state;
  api::HeldInventory held;
  held.set_host_name(hello.host_name());
  held.mutable_version()->set_revision(hello.table_revision());
  held.mutable_version()->set_history_id(hello.saved_assignment().revision_history_id());
  if (is_agent(hello)
          ? reveals_restore(state, held)
          : state.histories.is_revision_lost(hello.table_revision(), held.version().history_id(),
                                             state.inventory.get_revision()) &&
                may_reveal_restore(state, hello)) {
    mark_inventory_stale(decision, hello.table_revision(),
                         fmt::format("host '{}'", hello.host_name()));
  }
}

schema::HostProcess make_process(const schema::Hello& hello, const Decision& decision) {
  schema::HostProcess process;
  process.set_name(hello.host_name());
  process.set_incarnation(hello.incarnation());
  process.set_software_version(hello.software_version());
  process.set_underlay_mtu(hello.underlay_mtu());
  process.set_capabilities(hello.capabilities());
  if (decision.lost_revision != 0) {
    // A host without tables receives none before the next revision, so it has no removed network.
    process.set_table_revision(hello.table_revision() != 0
                                   ? hello.table_revision()
                                   : decision.state.inventory.get_revision() + 1);
    // A host without tables knows nothing of moves.
    if (hello.table_revision() != 0) {
      *process.mutable_armed_moves() = hello.armed_moves();
      *process.mutable_networks() = hello.networks();
    }
  }
  return process;
}

/// The file that ends the recovery may list a host that the restored store lacks.
void record_unlisted_host(const schema::Hello& hello, Decision& decision) {
  schema::HostProcess process = make_process(hello, decision);
  const auto& processes = decision.state.unlisted_processes;
  const auto current = processes.find(hello.address());
  if (current == processes.end() ||
      current->second.SerializeAsString() != process.SerializeAsString()) {
    (*decision.change.mutable_unlisted_processes())[hello.address()] = std::move(process);
  }
}

/// For `status`. The incarnation stays, in case the refused process has not replaced the last one.
void record_refused_version(const schema::Hello& hello, Decision& decision) {
  const auto current = decision.state.processes.find(hello.host_name());
  if (current == decision.state.processes.end()) {
    *decision.change.add_processes() = make_process(hello, decision);
  } else if (current->second.software_version() != hello.software_version()) {
    (*decision.change.add_processes() = current->second)
        .set_software_version(hello.software_version());
  }
}

grpc::Status decide_agent_join(const schema::Hello& hello, const Decision& decision) {
  const inventory::HostEntry* entry = decision.state.inventory.find_host(hello.host_name());
  const bool is_listed = entry != nullptr;
  // A long-running agent waits for its tables instead.
  if (decision.lost_revision != 0 &&
      (!is_listed || hello.agent_mode() == schema::AGENT_MODE_SINGLE_RUN)) {
    return {grpc::FAILED_PRECONDITION,
            "the store was restored and its inventory is older than the hosts' tables"};
  }
  if (is_listed && !hello.machine_addresses().empty() &&
      std::ranges::count(hello.machine_addresses(), entry->host.address()) == 0) {
    return {grpc::FAILED_PRECONDITION,
            fmt::format("no device of this machine has the address {} of host '{}'",
                        common::format_ipv4(entry->host.address()), hello.host_name())};
  }
  return is_listed ? grpc::Status::OK
                   : grpc::Status(grpc::NOT_FOUND,
                                  fmt::format("the inventory has no host '{}'", hello.host_name()));
}

grpc::Status decide_join(const schema::Hello& hello, Decision& decision) {
  const FleetState& state = decision.state;
  const inventory::HostEntry* entry = state.inventory.find_host(hello.host_name());
  if (entry == nullptr) {
    return {grpc::NOT_FOUND, fmt::format("host '{}' is not in the inventory", hello.host_name())};
  }
  if (entry->host.address() != hello.address()) {
    return {grpc::NOT_FOUND,
            fmt::format("host '{}' has address {} in the inventory, not {}", hello.host_name(),
                        common::format_ipv4(entry->host.address()),
                        common::format_ipv4(hello.address()))};
  }
  if (const std::string refusal = describe_host_refusal(
          hello.software_version(), inventory::get_vxlan_port(decision.state.inventory));
      !refusal.empty()) {
    record_refused_version(hello, decision);
    // FAILED_PRECONDITION would end that overlayd, and cut off its VMs.
    return {grpc::UNIMPLEMENTED, refusal};
  }
  if (decision.lost_revision == 0) {
    if (grpc::Status status = check_exempt_peers(state, hello); !status.ok()) {
      return status;
    }
  }
  try {
    join_rollout(hello, get_saved_assignment(hello), decision);
  } catch (const protocol::RolloutError& error) {
    // Another host may yet reveal that the rollout was finalized.
    const bool is_uncertain = !decision.rollout->is_finalized && decision.rollout->is_frozen();
    return {is_uncertain ? grpc::UNAVAILABLE : grpc::FAILED_PRECONDITION, error.what()};
  }
  if (decision.stage_limits != nullptr) {
    // An absent host is assigned its next stage at once, so a backup can hold that step.
    decision.rollout.edit().withdraw_step(
        hello.host_name(), std::max(hello.saved_assignment().stage(),
                                    decision.stage_limits->get_stage(hello.host_name())));
  }
  schema::HostProcess process = make_process(hello, decision);
  const auto current = state.processes.find(hello.host_name());
  if (current == state.processes.end() ||
      current->second.SerializeAsString() != process.SerializeAsString()) {
    *decision.change.add_processes() = std::move(process);
  }
  return grpc::Status::OK;
}

}  // namespace

std::vector<grpc::Status> decide_joins(const std::vector<std::shared_ptr<HostStream>>& candidates,
                                       Decision& decision) {
  for (const auto& stream : candidates) {
    compare_tables(stream->get_hello(), decision);
  }
  std::vector<grpc::Status> statuses;
  std::vector<const schema::Hello*> accepted_hellos;
  for (const auto& stream : candidates) {
    record_held_ports(stream->get_hello(), decision);
    if (is_agent(stream->get_hello())) {
      statuses.push_back(decide_agent_join(stream->get_hello(), decision));
      continue;
    }
    grpc::Status status =
        stream->is_closed() ? grpc::Status::CANCELLED : decide_join(stream->get_hello(), decision);
    // NOT_FOUND keeps a starting host from forwarding, and DATA_LOSS withdraws it.
    if (status.error_code() == grpc::NOT_FOUND && decision.lost_revision != 0) {
      if (may_reveal_restore(decision.state, stream->get_hello())) {
        record_unlisted_host(stream->get_hello(), decision);
      }
      status = {grpc::DATA_LOSS, "the store was restored, and " + status.error_message()};
    }
    if (status.ok()) {
      accepted_hellos.push_back(&stream->get_hello());
    }
    statuses.push_back(std::move(status));
  }
  recover_unreported_moves(accepted_hellos, decision);
  end_contradicted_moves(accepted_hellos, decision);
  for (const schema::Hello* hello : accepted_hellos) {
    keep_late_hand_back(*hello, decision);
  }
  return statuses;
}

void join_rollout(const schema::Hello& hello, const std::optional<schema::Assignment>& saved,
                  Decision& decision) {
  const protocol::JoinResult result = decision.rollout.edit().join(
      hello.host_name(), hello.build_formats(), saved,
      decision.state.histories.find_origin(saved.value_or(schema::Assignment())));
  if (result.detected_restore) {
    record_restore(decision,
                   fmt::format("host '{}' holds an assignment that the store lacks; reading back "
                               "every host's stage",
                               hello.host_name()));
  }
  if (result.started_rollback) {
    const std::string cause =
        fmt::format("host '{}' returned with a {}-only build; every target is lowered to switched",
                    hello.host_name(), kOldFormatTitle);
    decision.record_event("automatic-rollback", cause);
    stop_waves(decision, cause);
  }
}

}  // namespace overlay::controller
