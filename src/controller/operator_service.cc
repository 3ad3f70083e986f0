#include "controller/operator_service.h"

#include <fmt/format.h>

#include "controller/adoption/host_access.h"
#include "controller/authentication.h"
#include "controller/call_status.h"
#include "controller/identity.h"
#include "controller/membership/supported_releases.h"
#include "controller/memory_budget.h"
#include "controller/restore/recovery_evidence.h"
#include "controller/restore/restore.h"
#include "controller/rollout/preflight.h"
#include "controller/rules/rule_reports.h"
#include "controller/status.h"
#include "controller/trace.h"
#include "inventory/edit.h"
#include "inventory/inventory_size.h"
#include "inventory/request_error.h"

namespace overlay::controller {
namespace {

using namespace std::chrono_literals;
using inventory::RequestError;

constexpr auto kMaxWaitTime = 5000ms;
constexpr auto kWaitPollInterval = 4ms;
constexpr int kWaitPauseFactor = 8;
constexpr auto kTelemetryPollInterval = 200ms;
/// The heartbeats that show a rejoin, or that vouch for the store, take this much longer.
constexpr auto kConfirmationMargin = 3s;
constexpr auto kAnswerMargin = 1s;
constexpr auto kMaxChangeTime = 60s;
constexpr uint32_t kMaxAuditCount = 100'000;
constexpr size_t kMaxListedProblemCount = 10;

/// Authenticates the operator, calls `handle` with its name and converts exceptions to statuses.
grpc::Status serve_call(const grpc::ServerContext& context,
                        const std::function<void(const std::string& operator_name)>& handle) {
  const std::optional<std::string> name = find_client_name(context, kOperatorUriPrefix);
  if (!name) {
    return {grpc::PERMISSION_DENIED, "the operator API needs an operator's certificate"};
  }
  return run_call([&] { handle(*name); });
}

/// See host_access.h.
std::optional<std::string> find_host_client(const Replica& replica,
                                            const grpc::ServerContext& context) {
  return find_client_name(context, kHostUriPrefix)
             ? replica.read_state(
                   [&](const FleetState& state) { return find_reporting_host(context, state); })
             : std::nullopt;
}

Clock::time_point get_change_deadline(const grpc::ServerContext& context) {
  return Clock::now() + std::min<Clock::duration>(
                            context.deadline() - std::chrono::system_clock::now(), kMaxChangeTime);
}

/// The hosts were checked before they contracted, but that may be weeks ago. Returns the hosts that
/// could be tested only with their present peers.
std::vector<std::string> check_finalize(Replica& replica, const grpc::ServerContext& context,
                                        const std::string& operator_name) {
  api::ChangeRequest trial;
  trial.mutable_finalize();
  trial.set_is_dry_run(true);
  if (!replica.make_change(trial, operator_name, get_change_deadline(context)).is_changed()) {
    return {};
  }
  std::set<std::string> names;
  std::vector<std::string> old_release_names;
  replica.read_state([&](const FleetState& state) {
    for (const auto& [name, entry] : state.inventory.get_hosts()) {
      names.insert(name);
      if (!entry.host.unmanaged() && !can_echo_any_host(state, name)) {
        old_release_names.push_back(name);
      }
    }
  });
  PathCheck check(replica, wire::kNewFormat, names);
  check.cover_all_pairs();
  const std::vector<api::Blocker> blockers =
      check.run_round([&] { return context.IsCancelled(); }).blockers;
  if (context.IsCancelled()) {
    throw RequestError(RequestError::kRetryLater, "the request was cancelled");
  }
  if (blockers.empty()) {
    return old_release_names;
  }
  std::string message =
      fmt::format("cannot finalize until every pair of hosts answers in {}", kNewFormatTitle);
  for (size_t index = 0; index < std::min(blockers.size(), kMaxListedProblemCount); ++index) {
    const api::Blocker& blocker = blockers[index];
    message += fmt::format("\n  {} ({}): {}", blocker.host(), blocker.reason(), blocker.detail());
  }
  throw RequestError(RequestError::kRetryLater, message);
}

/// Spares the usual wait after an edit a read of the store and all but one full evaluation. Returns
/// false at once if `request` needs more than a revision that the replica has.
bool wait_for_tables(const Replica& replica, const api::WaitRequest& request,
                     Clock::time_point deadline) {
  if (request.revision() == 0 || request.needs_targets() || request.needs_moves() ||
      request.needs_waves() || !request.confirming_hosts().empty() ||
      replica.read_state([&](const FleetState& state) {
        return state.lost_revision != 0 || state.inventory.get_revision() < request.revision();
      })) {
    return false;
  }
  std::shared_ptr<const Presence> presence = replica.get_directory().get_presence();
  for (const std::string& name : request.hosts()) {
    for (auto host = presence->find(name);
         host && host->second.applied_revision < request.revision() && Clock::now() < deadline;
         host = presence->find(name)) {
      std::this_thread::sleep_for(kWaitPollInterval);
      presence = replica.get_directory().get_presence();
    }
  }
  return true;
}

/// Returns once `is_settled` holds for the current state, or every running host has had the time
/// to rejoin.
void wait_for_rejoins(Replica& replica, const std::function<bool(const FleetState&)>& is_settled) {
  replica.synchronize();
  while (Clock::now() < replica.get_rejoin_deadline() && !replica.read_state(is_settled)) {
    std::this_thread::sleep_for(kWaitPollInterval);
  }
}

/// Spares a request the refusal that would last only until the running hosts have rejoined.
void wait_for_awaited_hosts(const Replica& replica, const grpc::ServerContext& context) {
  const Clock::time_point deadline = get_change_deadline(context) - kAnswerMargin;
  while (Clock::now() < std::min(deadline, replica.get_rejoin_deadline() + kConfirmationMargin) &&
         !replica.get_awaited_hosts().empty()) {
    std::this_thread::sleep_for(kWaitPollInterval);
  }
}

/// Their steps are held back, although they may have confirmed everything.
void add_awaited_hosts(const Replica& replica, api::WaitResponse& response) {
  for (const std::string& name : replica.get_awaited_hosts()) {
    if (std::ranges::count(response.blockers(), name, &api::Blocker::host) == 0) {
      *response.add_blockers() = make_blocker(name, "absent", describe_rejoin_wait({name}));
    }
  }
}

/// The gate tests a format before hosts depend on it, but its port can be closed afterwards.
void require_open_formats(const Replica& replica, api::WaitResponse& response) {
  const PathEvidence evidence = replica.read_path_telemetry();
  std::vector<api::Blocker> blockers;
  evidence.add_blockers(Symptom::kOldFormatBlocked, blockers);
  evidence.add_blockers(Symptom::kNewFormatBlocked, blockers);
  response.mutable_blockers()->Add(blockers.begin(), blockers.end());
  response.set_is_done(blockers.empty());
}

schema::InventorySpec make_requested_spec(const inventory::Inventory& inventory,
                                          const api::InventoryRequest& request) {
  if (!request.is_for_one_host()) {
    return inventory.make_spec();
  }
  std::set<uint32_t> vnis(request.further_vnis().begin(), request.further_vnis().end());
  if (const inventory::HostEntry* host =
          inventory.find_host(request.held_inventory().host_name())) {
    vnis.insert(host->vnis.begin(), host->vnis.end());
  }
  return inventory.make_spec(vnis);
}

void add_stage_warnings(const Replica& replica, api::ChangeResponse& response) {
  const std::vector<api::PathFinding> findings = replica.read_path_telemetry().locate_failures();
  for (size_t index = 0; index < std::min(findings.size(), kMaxListedProblemCount); ++index) {
    response.add_warnings(findings[index].summary());
  }
  if (!findings.empty() && response.target() == get_stage_name(schema::STAGE_CONTRACTED)) {
    response.add_warnings(
        fmt::format("no host contracts until every pair answers in {}", kNewFormatTitle));
  }
}

}  // namespace

grpc::Status OperatorService::MakeChange(grpc::ServerContext* context,
                                         const api::ChangeRequest* request,
                                         api::ChangeResponse* response) {
  if (const std::optional<std::string> host_name = find_host_client(replica_, *context)) {
    return run_call([&] {
      replica_.synchronize();
      replica_.read_state(
          [&](const FleetState& state) { check_host_request(state, *host_name, *request); });
      *response =
          replica_.make_change(*request, "host " + *host_name, get_change_deadline(*context));
    });
  }
  return serve_call(*context, [&](const std::string& operator_name) {
    check_client_release(*context, *request);
    // Every client sends one, to test this controller's release.
    if (request->has_report_inventory() && !request->report_inventory().has_version()) {
      return;
    }
    std::vector<std::string> partly_tested_hosts;
    if (request->has_finalize()) {
      partly_tested_hosts = check_finalize(replica_, *context, operator_name);
    } else if (request->edit().has_replace()) {
      check_request_memory(inventory::measure_inventory(request->edit().replace()));
      wait_for_rejoins(replica_, [&](const FleetState& state) {
        return state.lost_revision == 0 ||
               have_all_hosts_reported(state, request->edit().replace());
      });
      replica_.read_state([&](const FleetState& state) {
        check_omitted_settings(*context, state.inventory, request->edit().replace());
      });
    }
    if (const schema::InventoryEdit& edit = request->edit();
        edit.has_replace() || edit.has_remove_hosts() || !edit.add().networks().empty() ||
        request->has_start_rollout()) {
      replica_.synchronize();
      wait_for_awaited_hosts(replica_, *context);
    }
    *response = replica_.make_change(*request, operator_name, get_change_deadline(*context));
    if (!request->has_edit()) {
      add_stage_warnings(replica_, *response);
    }
    if (!partly_tested_hosts.empty()) {
      response->add_warnings(
          fmt::format("with release 0.5.0 or earlier on {}, only the pairs that share a network "
                      "were tested there",
                      inventory::describe_names("host", partly_tested_hosts)));
    }
  });
}

grpc::Status OperatorService::CheckCapacity(grpc::ServerContext* context,
                                            const api::CapacityRequest* request,
                                            api::CapacityResponse*) {
  return serve_call(*context, [&](const std::string&) { check_request_memory(*request); });
}

grpc::Status OperatorService::Wait(grpc::ServerContext* context, const api::WaitRequest* request,
                                   api::WaitResponse* response) {
  const auto wait = [&](const std::string&) {
    const Clock::time_point deadline =
        Clock::now() + std::min(std::chrono::milliseconds(request->timeout_ms()), kMaxWaitTime);
    if (!wait_for_tables(replica_, *request, deadline)) {
      replica_.synchronize();
    }
    api::WaitRequest resolved = *request;
    if (request->has_revision() && request->revision() == 0) {
      resolved.set_revision(replica_.read_state(
          [](const FleetState& state) { return state.inventory.get_revision(); }));
    }
    std::shared_ptr<const Presence> presence;
    uint64_t sequence = 0;
    while (true) {
      const Clock::time_point start_time = Clock::now();
      replica_.read_state([&](const FleetState& state) {
        auto current_presence = replica_.get_directory().get_presence();
        if (current_presence != presence || state.position.sequence != sequence ||
            Clock::now() >= deadline) {
          presence = std::move(current_presence);
          sequence = state.position.sequence;
          *response = check_wait_conditions(state, *presence,
                                            replica_.get_directory().get_path_check(), resolved);
        }
      });
      // A commit waits for every reader of the state, and an evaluation grows with the fleet.
      const auto pause = std::clamp<Clock::duration>(kWaitPauseFactor * (Clock::now() - start_time),
                                                     kWaitPollInterval, kTelemetryPollInterval);
      const bool tests_formats = response->is_done() && request->needs_open_formats();
      if (tests_formats) {
        require_open_formats(replica_, *response);
        presence.reset();
      }
      if (response->is_done() || !response->failure().empty() || Clock::now() >= deadline ||
          context->IsCancelled()) {
        if (!response->is_done() && (request->needs_targets() || request->needs_waves())) {
          add_awaited_hosts(replica_, *response);
        }
        return;
      }
      std::this_thread::sleep_for(tests_formats ? kTelemetryPollInterval : pause);
    }
  };
  if (const std::optional<std::string> host_name = find_host_client(replica_, *context)) {
    return run_call([&] {
      check_host_wait(*host_name, *request);
      wait({});
      remove_foreign_details(*host_name, *response);
    });
  }
  return serve_call(*context, wait);
}

grpc::Status OperatorService::GetStatus(grpc::ServerContext* context,
                                        const api::StatusRequest* request,
                                        api::FleetStatus* response) {
  const auto read_membership = [&] {
    *response = replica_.read_state([&](const FleetState& state) {
      return make_host_status(state, *replica_.get_directory().get_presence());
    });
  };
  if (find_host_client(replica_, *context)) {
    return run_call(read_membership);
  }
  return serve_call(*context, [&](const std::string&) {
    if (request->is_membership_only()) {
      return read_membership();
    }
    std::string error = replica_.get_store_error();
    try {
      if (error.empty()) {
        replica_.synchronize();
      }
    } catch (const store::StoreUnavailable& cause) {
      error = cause.what();
    }
    *response = make_status(replica_);
    if (!error.empty()) {
      response->set_store_error(error);
      response->set_is_store_available(false);
    }
  });
}

grpc::Status OperatorService::GetInventory(grpc::ServerContext* context,
                                           const api::InventoryRequest* request,
                                           schema::InventorySpec* response) {
  if (const std::optional<std::string> host_name = find_host_client(replica_, *context);
      host_name == request->held_inventory().host_name()) {
    return run_call([&] {
      replica_.synchronize();
      *response = replica_.read_state(
          [&](const FleetState& state) { return make_host_spec(state, *host_name); });
    });
  }
  return serve_call(*context, [&](const std::string& operator_name) {
    // Any host may hold a change that a restored store lacks.
    wait_for_rejoins(replica_, [&](const FleetState& state) {
      return request->allows_stale() || state.lost_revision != 0 ||
             (replica_.was_store_empty() && state.inventory.get_revision() != 0);
    });
    // A host that follows the inventory is served as a managed one is.
    const bool needs_confirmation = !request->allows_stale() && !request->has_held_inventory();
    if (needs_confirmation) {
      wait_for_awaited_hosts(replica_, *context);
    }
    const std::vector<std::string> awaited_hosts = replica_.get_awaited_hosts();
    // A host may have revealed a restore to another replica meanwhile.
    replica_.synchronize();
    if (replica_.read_state([&](const FleetState& state) {
          return reveals_restore(state, request->held_inventory());
        })) {
      api::ChangeRequest report;
      *report.mutable_report_inventory() = request->held_inventory();
      replica_.make_change(report, operator_name, get_change_deadline(*context));
    }
    *response = replica_.read_state([&](const FleetState& state) {
      if (state.lost_revision != 0 && !request->allows_stale()) {
        throw RequestError(RequestError::kRefused,
                           "the store was restored and its inventory is older than the hosts' "
                           "tables; overlayctl export --stale prints it");
      }
      if (needs_confirmation && !awaited_hosts.empty()) {
        throw RequestError(RequestError::kRefused,
                           describe_rejoin_wait(awaited_hosts) +
                               "; overlayctl export --stale prints the store's inventory");
      }
      schema::InventorySpec spec = make_requested_spec(state.inventory, *request);
      if (state.lost_revision == 0) {
        const uint64_t revision = state.inventory.get_revision();
        spec.mutable_version()->set_revision(revision);
        spec.mutable_version()->set_history_id(state.histories.find_revision_id(revision));
      }
      // After a restore, a host's stage shows that it was adopted since the backup.
      for (schema::Host& host : *spec.mutable_hosts()) {
        if (state.rollout.hosts.at(host.name()).is_managed) {
          host.clear_unmanaged();
          host.clear_exempt();
        }
      }
      return spec;
    });
  });
}

grpc::Status OperatorService::GetAuditLog(grpc::ServerContext* context,
                                          const api::AuditRequest* request,
                                          api::AuditLog* response) {
  return serve_call(*context, [&](const std::string&) {
    *response = replica_.get_log().read_audit_log(std::clamp(request->limit(), 1U, kMaxAuditCount));
  });
}

grpc::Status OperatorService::RunPreflight(grpc::ServerContext* context,
                                           const api::PreflightRequest* request,
                                           api::PreflightReport* response) {
  return serve_call(*context, [&](const std::string&) {
    replica_.synchronize();
    if (replica_.read_state([](const FleetState& state) { return state.rollout.is_finalized; })) {
      throw RequestError(RequestError::kRefused, "the rollout is finalized");
    }
    *response = run_preflight(replica_, *request, [&] { return context->IsCancelled(); });
  });
}

grpc::Status OperatorService::Trace(grpc::ServerContext* context, const api::TraceRequest* request,
                                    api::TraceResponse* response) {
  return serve_call(*context, [&](const std::string&) {
    replica_.synchronize();
    *response = run_trace(replica_, *request);
  });
}

grpc::Status OperatorService::ListTagNames(grpc::ServerContext* context,
                                           const api::TagNamesRequest*,
                                           api::TagNameList* response) {
  return serve_call(*context, [&](const std::string&) {
    replica_.synchronize();
    *response->mutable_tag_names() = replica_.read_state(
        [](const FleetState& state) { return state.inventory.get_tag_names().make_list(); });
  });
}

grpc::Status OperatorService::ListRules(grpc::ServerContext* context,
                                        const api::RulesRequest* request, api::RuleList* response) {
  return serve_call(*context, [&](const std::string&) {
    replica_.synchronize();
    *response = list_rules(replica_, *request);
  });
}

grpc::Status OperatorService::ListDeniedFrames(grpc::ServerContext* context,
                                               const api::DeniedFramesRequest* request,
                                               api::DeniedFrameList* response) {
  return serve_call(*context, [&](const std::string&) {
    replica_.synchronize();
    *response = list_denied_frames(replica_, *request);
  });
}

}  // namespace overlay::controller
