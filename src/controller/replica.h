// One controller replica. A single thread reads the change log, makes every decision and sends the
// results to the hosts. Each pass of its loop batches whatever arrived during the previous one, so
// a thousand confirmations take a few transactions.
#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <future>

#include "controller/adoption/wave_adoption.h"
#include "controller/command_broker.h"
#include "controller/discovery/port_driver.h"
#include "controller/edit_batch.h"
#include "controller/inventory_driver.h"
#include "controller/restore/restore_sequence.h"
#include "controller/restore/saved_position.h"
#include "controller/rollout/waves.h"
#include "controller/transport/path_gate.h"

namespace overlay::controller {

struct ReplicaOptions {
  std::string key_prefix;
  bool compacts_history = true;
  /// Empty: the replica writes no file.
  std::filesystem::path state_directory;
};

class Replica : public HostStreamListener {
 public:
  Replica(store::EtcdClient& client, const ReplicaOptions& options);

  /// The decision thread. Calls `on_ready` once the store has been read. Throws IncompatibleStore.
  void run(const std::stop_token& stop_token, const std::function<void()>& on_ready);

  // The remaining functions are thread-safe.

  /// Blocks until the request has committed and, for confirm_store, until no replica with a lease
  /// waits for hosts. Throws RequestError or StoreUnavailable.
  api::ChangeResponse make_change(const api::ChangeRequest& request, const std::string& actor,
                                  Clock::time_point deadline);
  /// Blocks until the state includes everything committed before the call. Throws StoreUnavailable.
  void synchronize();
  /// Calls `read` with the current state, which is locked against changes meanwhile.
  auto read_state(const auto& read) const {
    const absl::ReaderMutexLock lock(&state_mutex_);
    return read(state_);
  }

  // See RestoreSequence.
  Clock::time_point get_rejoin_deadline() const { return restore_.get_rejoin_deadline(); }
  std::vector<std::string> get_awaited_hosts() const { return restore_.get_awaited_hosts(); }
  bool was_store_empty() const { return restore_.was_store_empty(); }

  /// What the hosts report about their paths now.
  PathEvidence read_path_telemetry() const;

  const HostDirectory& get_directory() const { return directory_; }
  CommandBroker& get_broker() { return broker_; }
  store::ChangeLog& get_log() { return log_; }
  store::EphemeralStore& get_ephemeral_store() { return ephemeral_store_; }
  /// Empty if etcd has accepted the last read and the last write.
  std::string get_store_error() const;
  uint64_t get_commit_count() const { return commit_count_; }
  uint64_t get_conflict_count() const { return conflict_count_; }

  void on_hello(std::shared_ptr<HostStream> stream) override;
  void on_stream_changed(const std::string& host_name) override;
  void on_table_query(const std::string& host_name, uint64_t nonce) override;
  void on_port_report(std::shared_ptr<HostStream> stream, schema::PortReport report) override;
  void on_command_result(const std::string& host_name, schema::CommandResult result) override;

 private:
  struct Inbox {
    /// Each is completed after a linearizable read.
    std::vector<std::promise<void>> reads;
    std::vector<PendingChange> changes;
    std::vector<std::string> reporting_hosts;
    HostSessions::Streams candidates;
    /// The latest HostMessage.table_query of each host.
    std::map<std::string, uint64_t> table_queries;
    std::vector<PortDriver::Report> port_reports;
    /// Set if the head may have changed. Empty if its value is unknown.
    std::optional<std::string> head_value;
    bool is_signalled = false;
  };

  void update_inbox(const std::function<void(Inbox&)>& update);
  void require_supported_replicas();
  void process_inbox(Inbox& inbox);
  /// Completes and removes each of `changes`, unless the store fails. Without `is_state_current`
  /// they must all edit a VM.
  void commit_changes(std::vector<PendingChange>& changes, bool is_state_current);
  void fail_inbox(Inbox& inbox, const std::string& cause);
  void on_store_failure(const std::string& cause);
  /// Returns true if it finds that the store was restored.
  bool read_log();
  /// For use after the pass has begun to decide. Throws StoreUnavailable after a restore, so that
  /// the next pass records it before anything else.
  void reread_log();
  void apply_change(const schema::StateChange& change, store::LogPosition position);
  /// Calls `decide` again after each conflict.
  void commit_decision(const std::function<void(Decision&)>& decide);
  void wait_for_priority_holder() const;
  void admit_candidates(const HostSessions::Streams& candidates);
  void follow_ports(bool is_tick);
  /// For the thread of a request. Throws StoreUnavailable at `deadline`.
  void wait_for_confirmed_replicas(Clock::time_point deadline);
  /// Returns whether a tick was due.
  bool run_periodic_work(Clock::time_point now);
  void publish_heartbeat(Clock::time_point now);
  void start_maintenance(Clock::time_point now);

  store::EtcdClient& client_;
  const ReplicaOptions options_;
  store::ChangeLog log_;
  SavedPosition saved_position_;
  RestoreSequence restore_;

  std::mutex inbox_mutex_;
  std::condition_variable_any is_inbox_signalled_;
  Inbox inbox_;
  bool is_stopped_ = false;

  /// The decision thread is the only writer, and reads without the lock. Unlike std::shared_mutex,
  /// this one does not let a stream of readers keep it waiting.
  mutable absl::Mutex state_mutex_;
  FleetState state_;
  std::atomic<bool> is_store_available_ = false;
  std::atomic<uint64_t> commit_count_ = 0;
  std::atomic<uint64_t> conflict_count_ = 0;

  // Used by the decision thread only.
  /// The rollout has changed since a tick last found that it can take no further step.
  bool may_advance_rollout_ = true;
  /// The rollout has changed since the path gate last saw it.
  bool is_path_gate_stale_ = true;
  /// Of the committed rollout. Empty after a change, until it is needed.
  std::optional<bool> is_commit_pending_;
  bool has_new_confirmation_ = false;
  std::string store_failure_cause_;
  int64_t etcd_revision_ = 0;
  int64_t compactable_revision_ = 0;
  size_t log_size_since_checkpoint_ = 0;
  Clock::time_point read_time_;
  Clock::time_point health_time_;
  Clock::time_point heartbeat_time_;
  uint64_t heartbeat_count_ = 0;
  Clock::time_point compaction_time_ = Clock::now();
  HealthMonitor health_;
  InventoryDriver inventory_driver_;
  PortDriver port_driver_;
  WaveDriver wave_driver_;
  TakeOverSender take_over_sender_;
  std::future<void> maintenance_;

  HostDirectory directory_;
  HostSessions sessions_{state_, directory_};
  CommandBroker broker_;
  // Last, because their threads use the other members.
  store::EphemeralStore ephemeral_store_;
  store::EtcdWatcher head_watcher_;
  PathGate path_gate_{*this, [this] { update_inbox([](Inbox&) {}); }};
};

}  // namespace overlay::controller
