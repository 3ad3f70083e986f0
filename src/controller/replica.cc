#include "controller/replica.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "controller/membership/host_admission.h"
#include "controller/memory_budget.h"
#include "controller/operator_commands.h"
#include "controller/status.h"
#include "inventory/edit.h"
#include "inventory/request_error.h"
#include "protocol/generation.h"

namespace overlay::controller {
namespace {

using namespace std::chrono_literals;
using store::StoreUnavailable;
using RestorePhase = RestoreSequence::Phase;

/// The resolution of the timers for moves, quarantines, bake time and health.
constexpr auto kTickInterval = 100ms;
/// Bounds the CPU time that a steady stream of reports can take.
constexpr auto kMinPassInterval = 4ms;
/// The head watch only lowers the latency; this poll guarantees progress.
constexpr auto kPollInterval = 500ms;
/// After this long without etcd, hosts are sent away to find a replica that has it.
constexpr auto kStoreLossTimeout = 3s;
/// A replica that has not read for this long, as in a pause, may have missed a restore.
constexpr auto kMaxReadInterval = 2 * kPollInterval;
constexpr auto kHeartbeatInterval = 1s;
/// An error must reach the client before the client's deadline.
constexpr auto kAnswerMargin = 500ms;
constexpr auto kCompactionInterval = 60s;
constexpr size_t kMaxAttemptCount = 100;
constexpr size_t kAttemptCountPerUpdate = 4;
constexpr auto kSlowDecisionTime = 30ms;
/// Priority is advice: a replica that dies with it delays the others for at most this long.
constexpr auto kMaxPriorityTime = 3s;
/// A checkpoint follows this many bytes of log, with each entry counted as at least kMinEntrySize.
constexpr size_t kCheckpointLogSize = size_t{8} << 20;
constexpr size_t kMinEntrySize = 4096;
/// A large inventory raises that, so that a change bears a fixed share of a checkpoint's cost.
constexpr size_t kCheckpointLogSizePerVm = 256;

bool edits_vm(const PendingChange& change) { return find_edited_vm(*change.request) != nullptr; }

/// A RolloutError ends the replica, which cannot serve the store's generation.
void begin_next_cutover(Decision& decision) {
  if (decision.rollout->generation != wire::kGeneration) {
    decision.rollout.edit().begin_next_cutover();
    stop_waves(decision, {});
    decision.record_event("begin-cutover",
                          fmt::format("from {} to {}", kOldFormatTitle, kNewFormatTitle));
  }
}

}  // namespace

Replica::Replica(store::EtcdClient& client, const ReplicaOptions& options)
    : client_(client),
      options_(options),
      log_(client, options.key_prefix),
      saved_position_(options.state_directory),
      broker_(
          directory_, std::bind_front(&HostSessions::find_stream, &sessions_),
          [this](const store::EphemeralStore::Values& values) {
            ephemeral_store_.set_values(values, store::EphemeralStore::kUrgent);
          },
          [this] { return ephemeral_store_.get_write_error(); }),
      ephemeral_store_(client, options.key_prefix,
                       [this](const auto& updates, bool is_snapshot) {
                         broker_.apply_updates(updates, is_snapshot);
                         if (directory_.apply_updates(updates, is_snapshot)) {
                           update_inbox([](Inbox&) {});
                         }
                       }),
      head_watcher_(client, log_.get_head_key(), [this](const auto& events, bool is_snapshot) {
        const bool has_value = !is_snapshot && !events.empty();
        update_inbox([&](Inbox& inbox) {
          inbox.head_value = has_value ? events.rbegin()->kv().value() : "";
        });
      }) {}

void Replica::run(const std::stop_token& stop_token, const std::function<void()>& on_ready) {
  std::once_flag ready_flag;
  Inbox inbox;
  std::exception_ptr fatal_error;
  while (!stop_token.stop_requested() && !fatal_error) {
    std::unique_lock lock(inbox_mutex_);
    is_inbox_signalled_.wait_for(lock, stop_token,
                                 sessions_.has_unsent_updates() ? 0ms : kTickInterval,
                                 [&] { return inbox_.is_signalled; });
    inbox = std::exchange(inbox_, {});
    lock.unlock();
    const Clock::time_point start_time = Clock::now();
    try {
      process_inbox(inbox);
      std::call_once(ready_flag, on_ready);
    } catch (const StoreUnavailable& error) {
      fail_inbox(inbox, error.what());
      on_store_failure(error.what());
      std::this_thread::sleep_until(start_time + kTickInterval);
    } catch (...) {
      fatal_error = std::current_exception();
    }
    std::this_thread::sleep_until(start_time + kMinPassInterval);
  }

  const std::string cause = "the controller is stopping";
  const std::scoped_lock lock(inbox_mutex_);
  is_stopped_ = true;
  fail_inbox(inbox, cause);
  fail_inbox(inbox_, cause);
  sessions_.close_all({grpc::UNAVAILABLE, cause});
  if (fatal_error) {
    std::rethrow_exception(fatal_error);
  }
}

// This replica's first entry would end such a replica, and its hosts would be refused.
void Replica::require_supported_replicas() {
  if (const auto replica_id = ephemeral_store_.find_unsupported_replica()) {
    throw StoreUnavailable(fmt::format(
        "replica {} runs release 0.2.0 or 0.3.0; upgrade it to 0.4.0 first", *replica_id));
  }
}

void Replica::process_inbox(Inbox& inbox) {
  port_driver_.add_reports(std::move(inbox.port_reports));
  if (restore_.get_phase() == RestorePhase::kLoading) {
    require_supported_replicas();
  }
  // A batch of VM edits that commits has proven the state current, which saves it the read.
  const bool reads_log =
      (inbox.head_value && !store::ChangeLog::is_head_known(*inbox.head_value, state_.position)) ||
      !inbox.reads.empty() || !std::ranges::all_of(inbox.changes, edits_vm) ||
      !inbox.candidates.empty() || !inbox.table_queries.empty() || !is_store_available_ ||
      Clock::now() - read_time_ >= kPollInterval;
  if (reads_log) {
    read_log();
  }
  if (state_.rollout.generation != wire::kGeneration) {
    commit_decision(begin_next_cutover);
  }
  if (restore_.get_phase() == RestorePhase::kRestoreFound) {
    commit_decision([&](Decision& decision) { restore_.decide_restore(decision); });
    restore_.on_restore_recorded();
  }
  // Hosts first: their Hello may reveal a restore, which operator commands must not overlook.
  has_new_confirmation_ |= sessions_.collect_reports(state_, inbox.reporting_hosts);
  admit_candidates(inbox.candidates);
  inbox.candidates.clear();
  sessions_.add_table_queries(state_, inbox.table_queries);
  may_advance_rollout_ |= restore_.update_waits(
      state_, directory_,
      [&](const std::string& name) { return sessions_.find_stream(name) != nullptr; },
      Clock::now());
  for (std::promise<void>& read : std::exchange(inbox.reads, {})) {
    read.set_value();
  }
  if (!inbox.changes.empty()) {
    // Earlier changes need not wait for this commit.
    sessions_.send_updates(state_);
    sessions_.publish_presence(ephemeral_store_);
    commit_changes(inbox.changes, reads_log);
  }
  sessions_.send_updates(state_);

  const bool is_tick = run_periodic_work(Clock::now());
  follow_ports(is_tick);
  const bool advances_rollout = is_tick && std::exchange(may_advance_rollout_, false);
  // A commit of confirmations takes time in proportion to the fleet, and conflicts with the other
  // replicas' edits. While more are about to follow, it waits for the tick.
  const bool has_rollout_event = path_gate_.collect_round(Clock::now()) || is_tick ||
                                 (has_new_confirmation_ && !sessions_.has_unsent_assignments());
  has_new_confirmation_ &= !has_rollout_event;
  if (has_rollout_event || !state_.inventory.get_moves().empty()) {
    commit_decision([&](Decision& decision) {
      // These steps take time in proportion to the fleet.
      if (has_rollout_event) {
        sessions_.decide_reports(decision);
        // A backup's rollout may have ended since, so its gates must not undo it.
        if (!restore_.may_run_waves(state_)) {
          wave_driver_.reset_timer();
        } else {
          wave_driver_.decide(decision, health_, directory_, Clock::now());
        }
        path_gate_.add_passed_hosts(decision);
        if (!is_commit_pending_) {
          is_commit_pending_ = state_.rollout.is_commit_pending();
        }
        decision.may_commit = (decision.rollout.is_edited() ? decision.rollout->is_commit_pending()
                                                            : *is_commit_pending_) &&
                              find_absent_hosts(state_, *directory_.get_presence()).empty();
      }
      if (advances_rollout) {
        decision.rollout.edit();
      }
      inventory_driver_.decide(decision, {sessions_, directory_, health_, Clock::now()});
    });
    sessions_.send_updates(state_);
  }
  if (is_path_gate_stale_ || is_tick) {
    path_gate_.update_check(state_, std::exchange(is_path_gate_stale_, false), Clock::now());
  }
  sessions_.publish_presence(ephemeral_store_);
  saved_position_.save_position(state_);
}

void Replica::commit_changes(std::vector<PendingChange>& changes, bool is_state_current) {
  std::stable_partition(changes.begin(), changes.end(), edits_vm);
  while (!changes.empty()) {
    const std::span vm_edits(changes.begin(), std::ranges::partition_point(changes, edits_vm));
    std::vector<Outcome> outcomes;
    const uint64_t commit_count = commit_count_;
    try {
      commit_decision([&](Decision& decision) {
        if (vm_edits.empty()) {
          outcomes = {decide_pending_change(changes.front(), directory_, health_, decision)};
        } else {
          outcomes = decide_edit_batch(vm_edits, directory_, health_, decision);
        }
      });
    } catch (const inventory::RequestError&) {
      outcomes = {std::current_exception()};
    }
    if (!std::exchange(is_state_current, true) && commit_count_ == commit_count) {
      reread_log();
      continue;
    }
    for (size_t index = 0; index < outcomes.size(); ++index) {
      if (auto* response = std::get_if<ChangeResult>(&outcomes[index])) {
        changes[index].result.set_value(std::move(*response));
      } else {
        changes[index].result.set_exception(std::get<std::exception_ptr>(outcomes[index]));
      }
    }
    changes.erase(changes.begin(), changes.begin() + std::ssize(outcomes));
  }
}

void Replica::admit_candidates(const HostSessions::Streams& candidates) {
  if (candidates.empty()) {
    return;
  }
  std::vector<grpc::Status> statuses;
  commit_decision([&](Decision& decision) { statuses = decide_joins(candidates, decision); });
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (const schema::Hello& hello = candidates[index]->get_hello();
        is_agent(hello) && hello.table_revision() == 0 &&
        !restore_.may_admit_agent_without_tables(Clock::now())) {
      statuses[index] = {grpc::UNAVAILABLE, "the controller waits for the hosts to rejoin"};
    }
    if (statuses[index].ok()) {
      sessions_.admit(state_, candidates[index], etcd_revision_);
      continue;
    }
    const bool is_build_refused = statuses[index].error_code() == grpc::FAILED_PRECONDITION;
    spdlog::log(is_build_refused ? spdlog::level::warn : spdlog::level::debug, "refused a join: {}",
                statuses[index].error_message());
    candidates[index]->close(statuses[index]);
  }
}

void Replica::follow_ports(bool is_tick) {
  // A host that has yet to rejoin may reveal that the inventory is that of a backup.
  if (restore_.get_phase() > RestorePhase::kAwaitingRejoins &&
      port_driver_.has_work(state_, is_tick)) {
    commit_decision([&](Decision& decision) {
      port_driver_.decide(decision, *directory_.get_presence(), Clock::now());
    });
    sessions_.send_updates(state_);
  }
  port_driver_.send_answers(state_, *directory_.get_presence());
}

void Replica::fail_inbox(Inbox& inbox, const std::string& cause) {
  for (std::promise<void>& read : std::exchange(inbox.reads, {})) {
    read.set_exception(std::make_exception_ptr(StoreUnavailable(cause)));
  }
  for (PendingChange& change : std::exchange(inbox.changes, {})) {
    change.result.set_exception(std::make_exception_ptr(StoreUnavailable(cause)));
  }
  for (const auto& stream : std::exchange(inbox.candidates, {})) {
    stream->close({grpc::UNAVAILABLE, cause});
  }
}

void Replica::on_store_failure(const std::string& cause) {
  const bool is_starting = restore_.get_phase() == RestorePhase::kLoading;
  const bool is_new_cause = std::exchange(store_failure_cause_, cause) != cause;
  if (is_store_available_.exchange(false) || (is_starting && is_new_cause)) {
    spdlog::warn("the store is unavailable: {}", cause);
  }
  may_advance_rollout_ = true;
  restore_.on_store_failure();
  health_.reset_absences();
  wave_driver_.reset_timer();
  if (Clock::now() - read_time_ >= kStoreLossTimeout) {
    sessions_.close_all({grpc::UNAVAILABLE, cause});
    sessions_.publish_presence(ephemeral_store_);
  }
}

bool Replica::read_log() {
  const store::LogUpdate update = log_.read_after(state_.position);
  const bool follows_pause = Clock::now() - read_time_ > kMaxReadInterval;
  const ReplacedState previous_state(state_);
  read_time_ = Clock::now();
  etcd_revision_ = update.etcd_revision;
  if (!is_store_available_.exchange(true)) {
    spdlog::info("the store is available at sequence {}", update.position.sequence);
  }
  if (update.is_reset || !update.changes.empty()) {
    const absl::WriterMutexLock lock(&state_mutex_);
    if (update.is_reset) {
      sessions_.close_all({grpc::UNAVAILABLE, "the controller reloaded the store"});
      state_ = FleetState();
      sessions_.on_state_reset(state_);
      log_size_since_checkpoint_ = 0;
      compactable_revision_ = 0;
      inventory_driver_ = {};
    }
    for (const schema::StateChange& change : update.changes) {
      apply_change(change, update.position);
    }
  }
  if (state_.rollout.generation > wire::kGeneration) {
    throw store::IncompatibleStore("a newer controller has begun the next cutover");
  }
  if (restore_.get_phase() == RestorePhase::kLoading) {
    if (const auto position = saved_position_.find_lost_position(state_)) {
      restore_.on_lost_position(*position);
    }
  }
  return restore_.on_read(
      state_, {previous_state, update.is_reset, follows_pause, client_.get_outage_count()},
      Clock::now());
}

void Replica::reread_log() {
  if (read_log()) {
    throw StoreUnavailable("the store was restored");
  }
}

void Replica::apply_change(const schema::StateChange& change, store::LogPosition position) {
  inventory::DirtyKeys dirty_keys;
  state_.apply_change(change, dirty_keys);
  sessions_.on_state_changed(state_, change, dirty_keys);
  if (change.has_fleet() || !change.hosts().empty() || !change.removed_hosts().empty() ||
      !change.processes().empty()) {
    may_advance_rollout_ = is_path_gate_stale_ = true;
    is_commit_pending_.reset();
  }
  may_advance_rollout_ |= restore_.on_change(change);
  state_.position = position;
  log_size_since_checkpoint_ += std::max(change.ByteSizeLong(), kMinEntrySize);
}

void Replica::commit_decision(const std::function<void(Decision&)>& decide) {
  bool has_priority = false;
  const absl::Cleanup withdraw_priority = [&] {
    if (has_priority) {
      ephemeral_store_.set_values({{kPriorityKey, std::nullopt}}, store::EphemeralStore::kUrgent);
    }
  };
  for (size_t attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const Clock::time_point start_time = Clock::now();
    Decision decision(state_);
    restore_.limit_decision(decision);
    decide(decision);
    if (!decision.finish()) {
      return;
    }
    const bool begins_history = restore_.add_history(decision);
    if (!has_priority) {
      wait_for_priority_holder();
    }
    if (const auto position = log_.append(state_.position, decision.change, decision.audit_log)) {
      for (const api::AuditEvent& event : decision.audit_log.events()) {
        spdlog::info("{} by {}: {}", event.action(), event.actor(), event.detail());
      }
      ++commit_count_;
      if (begins_history) {
        restore_.on_history_committed();
      }
      const absl::WriterMutexLock lock(&state_mutex_);
      return apply_change(decision.change, *position);
    }
    ++conflict_count_;
    // A slow decision, such as a large apply, would lose every race against a stream of fast ones.
    if (attempt > 0 && !decision.change.requests().empty() &&
        Clock::now() - start_time >= kSlowDecisionTime) {
      has_priority = true;
      ephemeral_store_.set_values({{kPriorityKey, std::to_string(attempt)}},
                                  store::EphemeralStore::kUrgent);
    }
    // The time from the read to the next attempt is the window for another conflict.
    if (attempt % kAttemptCountPerUpdate == kAttemptCountPerUpdate - 1) {
      sessions_.send_updates(state_);
    }
    reread_log();
  }
  throw StoreUnavailable(fmt::format("{} transactions in a row conflicted", kMaxAttemptCount));
}

void Replica::wait_for_priority_holder() const {
  const Clock::time_point deadline = Clock::now() + kMaxPriorityTime;
  while (const auto request_time = directory_.get_priority_request_time()) {
    if (Clock::now() >= std::min(deadline, *request_time + kMaxPriorityTime)) {
      return;
    }
    std::this_thread::sleep_for(kMinPassInterval);
  }
}

bool Replica::run_periodic_work(Clock::time_point now) {
  if (now - health_time_ < kTickInterval) {
    return false;
  }
  health_time_ = now;
  health_.update_health(state_, directory_, now);
  publish_heartbeat(now);
  sessions_.close_silent_streams(state_);
  // The rollout of an unconfirmed store may be that of a backup.
  if (state_.lost_revision == 0 && restore_.may_run_waves(state_)) {
    take_over_sender_.send_commands(state_, sessions_, now);
  }
  sessions_.publish_telemetry(ephemeral_store_);
  if (!maintenance_.valid() || maintenance_.wait_for(0s) == std::future_status::ready) {
    start_maintenance(now);
  }
  return true;
}

void Replica::publish_heartbeat(Clock::time_point now) {
  if (now - heartbeat_time_ < kHeartbeatInterval) {
    return;
  }
  heartbeat_time_ = now;
  schema::ReplicaHeartbeat heartbeat;
  heartbeat.set_count(++heartbeat_count_);
  heartbeat.set_available_memory(read_available_memory());
  heartbeat.set_boot_id(read_boot_id());
  heartbeat.set_is_store_unconfirmed(restore_.is_awaiting_hosts());
  ephemeral_store_.set_values({{kHeartbeatKey, heartbeat.SerializeAsString()}},
                              store::EphemeralStore::kUrgent);
}

PathEvidence Replica::read_path_telemetry() const {
  PathEvidence evidence =
      read_state([](const FleetState& state) { return PathEvidence(state.inventory); });
  evidence.add_telemetry(directory_.get_peers());
  return evidence;
}

std::string Replica::get_store_error() const {
  std::string error = ephemeral_store_.get_write_error();
  return error.empty() && !is_store_available_ ? "the last request to etcd failed" : error;
}

void Replica::start_maintenance(Clock::time_point now) {
  std::function<void()> job;
  if (log_size_since_checkpoint_ >=
      std::max(kCheckpointLogSize, state_.inventory.get_vms().size() * kCheckpointLogSizePerVm)) {
    log_size_since_checkpoint_ = 0;
    job = [this, position = state_.position,
           snapshot = std::make_shared<schema::StateChange>(state_.make_snapshot())] {
      log_.write_checkpoint(position, *snapshot);
    };
  } else if (options_.compacts_history && now - compaction_time_ >= kCompactionInterval) {
    compaction_time_ = now;
    if (const int64_t revision = std::exchange(compactable_revision_, etcd_revision_)) {
      job = [this, revision] { client_.compact_history(revision); };
    }
  }
  if (job) {
    maintenance_ = std::async(std::launch::async, [job = std::move(job)] {
      try {
        job();
      } catch (const std::exception& error) {
        spdlog::warn("store maintenance failed: {}", error.what());
      }
    });
  }
}

void Replica::update_inbox(const std::function<void(Inbox&)>& update) {
  const std::scoped_lock lock(inbox_mutex_);
  update(inbox_);
  if (is_stopped_) {
    fail_inbox(inbox_, "the controller is stopping");
  } else if (!std::exchange(inbox_.is_signalled, true)) {
    is_inbox_signalled_.notify_one();
  }
}

api::ChangeResponse Replica::make_change(const api::ChangeRequest& request,
                                         const std::string& actor, Clock::time_point deadline) {
  std::future<ChangeResult> future;
  update_inbox([&](Inbox& inbox) {
    inbox.changes.push_back({&request, actor, deadline});
    future = inbox.changes.back().result.get_future();
  });
  ChangeResult result = future.get();
  if (request.has_confirm_store() && !request.is_dry_run()) {
    wait_for_confirmed_replicas(deadline - kAnswerMargin);
  }
  if (!result.unlisted_hosts.empty()) {
    std::vector<std::string> names;
    names.reserve(result.unlisted_hosts.size());
    read_state([&](const FleetState& state) {
      for (const uint32_t address : result.unlisted_hosts) {
        if (const inventory::HostEntry* entry = state.inventory.find_host(address)) {
          names.push_back(entry->host.name());
        }
      }
    });
    std::ranges::sort(names);
    result.response.mutable_affected_hosts()->Assign(names.begin(), names.end());
  }
  return std::move(result.response);
}

// A replica that reads the confirmation only after its outage must ignore it, because a backup can
// contain one. It waits until a replica that has read it in time vouches for the store.
void Replica::wait_for_confirmed_replicas(Clock::time_point deadline) {
  HeartbeatHistory heartbeats;
  while (true) {
    // The directory is empty until it has been loaded, and then includes this replica.
    const bool is_loaded = !directory_.get_heartbeats().empty();
    const std::vector<std::string> replica_ids = heartbeats.find_unconfirmed_replicas(directory_);
    if (is_loaded && replica_ids.empty()) {
      return;
    }
    if (Clock::now() >= deadline) {
      throw StoreUnavailable(
          fmt::format("the confirmation is stored, but {} did not report it before the timeout",
                      inventory::describe_names("replica", replica_ids)));
    }
    std::this_thread::sleep_for(kTickInterval);
    // Throws if this replica stops or loses etcd.
    synchronize();
  }
}

void Replica::synchronize() {
  std::future<void> completion;
  update_inbox([&](Inbox& inbox) { completion = inbox.reads.emplace_back().get_future(); });
  completion.get();
}

void Replica::on_hello(std::shared_ptr<HostStream> stream) {
  update_inbox([&](Inbox& inbox) { inbox.candidates.push_back(std::move(stream)); });
}

void Replica::on_stream_changed(const std::string& host_name) {
  update_inbox([&](Inbox& inbox) { inbox.reporting_hosts.push_back(host_name); });
}

void Replica::on_table_query(const std::string& host_name, uint64_t nonce) {
  update_inbox([&](Inbox& inbox) { inbox.table_queries[host_name] = nonce; });
}

void Replica::on_port_report(std::shared_ptr<HostStream> stream, schema::PortReport report) {
  update_inbox([&](Inbox& inbox) {
    inbox.port_reports.push_back({std::move(stream), std::move(report)});
  });
}

void Replica::on_command_result(const std::string& host_name, schema::CommandResult result) {
  broker_.on_command_result(host_name, std::move(result));
}

}  // namespace overlay::controller
