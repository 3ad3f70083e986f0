// The hosts and agents that are connected to this replica: their admission, their reports and what
// they are sent. Used from the replica's decision thread, except for find_stream().
#pragma once

#include "controller/fleet_state.h"
#include "controller/membership/host_directory.h"
#include "controller/membership/update_queue.h"
#include "controller/membership/update_sender.h"
#include "inventory/table_encoder.h"
#include "store/ephemeral_store.h"

namespace overlay::controller {

class HostSessions {
 public:
  using Streams = std::vector<std::shared_ptr<HostStream>>;

  HostSessions(const FleetState& state, const HostDirectory& directory) : directory_(directory) {
    on_state_reset(state);
  }

  /// Takes the latest status of these hosts, or drops their closed sessions. Returns whether one
  /// has confirmed its assignment.
  bool collect_reports(const FleetState& state, const std::vector<std::string>& host_names);
  /// Call on every tick. Also collects every report.
  void close_silent_streams(const FleetState& state);
  /// Call after `state` has applied `change`, which has touched `dirty_keys`.
  void on_state_changed(const FleetState& state, const schema::StateChange& change,
                        const inventory::DirtyKeys& dirty_keys);
  /// Call when `state` is empty, before it is loaded. There must be no session.
  void on_state_reset(const FleetState& state);

  /// Call once the decision that joined `stream` has committed.
  void admit(const FleetState& state, std::shared_ptr<HostStream> stream, int64_t join_order);

  /// Records confirmations, and readbacks after a restore.
  void decide_reports(Decision& decision) const;
  /// What `host_name` reports of `vm`, if its session is here and it has applied `revision`.
  schema::MoveProgress get_move_progress(const std::string& host_name, const schema::Vm& vm,
                                         uint64_t revision) const;

  struct Acknowledgement {
    std::string host_name;
    uint64_t revision = 0;
    bool is_single_run = false;
  };
  /// The latest report of each host that has an agent here.
  std::vector<Acknowledgement> list_acknowledgements() const;

  /// By host name. The state must have been read from etcd after they arrived. send_updates()
  /// answers each once its host has been sent that state.
  void add_table_queries(const FleetState& state, const std::map<std::string, uint64_t>& queries);

  /// Starts to bring every host up to `state`, which must be committed.
  void send_updates(const FleetState& state);
  /// True while send_updates() has further work.
  bool has_unsent_updates() const { return !queue_.is_empty() || !unwitnessed_hosts_.empty(); }
  bool has_unsent_assignments() { return queue_.has_host(UpdateQueue::kControl); }
  /// Call after send_updates().
  void publish_presence(store::EphemeralStore& ephemeral_store);
  void publish_telemetry(store::EphemeralStore& ephemeral_store);
  void close_all(const grpc::Status& status);

  /// Thread-safe. Null if the host is not connected to this replica.
  std::shared_ptr<HostStream> find_stream(const std::string& host_name) const;

 private:
  struct Session {
    std::shared_ptr<HostStream> stream;
    int64_t join_order = 0;
    uint64_t number = 0;
    schema::HostStatus status;
    schema::Assignment sent_assignment;
    /// Of the last update that changed the host's own tables. 0: no tables have been sent.
    uint64_t sent_revision = 0;
    /// Of the last update with an urgent change, until `published_revision_` has reached it.
    uint64_t urgent_revision = 0;
    /// The HostMessage.table_query that the next message answers, or 0.
    uint64_t table_query = 0;
    inventory::SentKeys sent_keys;
    /// The next update is sent even if it has nothing but the revision.
    bool needs_revision = false;
    bool has_sent_version = false;
    bool has_allowed_offloads = false;
    /// The last telemetry had a pair that fell back or is unreachable.
    bool has_failures = false;
    /// The received count at the last tick, and the ticks since it changed.
    uint64_t idle_received_count = 0;
    uint32_t idle_tick_count = 0;
  };

  /// By get_session_key().
  using Sessions = std::map<std::string, Session>;

  bool collect_report(const FleetState& state, Sessions::iterator entry);
  void erase_session(Sessions::iterator entry);
  /// Does nothing if the inventory lacks the host.
  void queue_host(const FleetState& state, const std::string& host_name);
  void queue_table_change(const FleetState& state, const inventory::DirtyKeys& dirty_keys);
  /// Closes the host's sessions that are no longer current, and queues a new assignment.
  void review_host(const FleetState& state, const std::string& host_name);
  void queue_witnesses(const FleetState& state);
  /// Only a host that holds a revision can reveal that a restore has lost it.
  void select_revision_holders(const FleetState& state);
  /// Whether any of `addresses` is connected to any replica.
  bool has_connected_host(const FleetState& state, const inventory::AddressSet& addresses) const;
  /// Those of the host's overlayd and of its agents.
  absl::InlinedVector<Session*, 2> find_sessions(const std::string& host_name);
  /// Encodes as many updates as `sender_` takes.
  void send_queued_updates(const FleetState& state);
  void send_update(const FleetState& state, const inventory::HostEntry& host, Session& session);
  /// Sets the tables of `message`. Returns false if the host lacks nothing.
  bool add_tables(const FleetState& state, const inventory::HostEntry& host, Session& session,
                  schema::ControllerMessage& message);
  void publish_revision(uint64_t revision);
  void update_lag(const Session& session);
  void mark_presence_dirty(const std::string& host_name);

  const HostDirectory& directory_;
  /// Held to change the set of sessions, and by find_stream().
  mutable std::mutex mutex_;
  Sessions sessions_;
  uint64_t session_count_ = 0;
  /// By session number.
  std::map<uint64_t, schema::LaggingHost> lagging_hosts_;
  /// The hosts of any replica that have to confirm their assignment or to be read back.
  std::set<std::string> unconfirmed_hosts_;
  /// The managed hosts of any replica whose overlayd lacks Capability::kPortOffloads.
  std::set<std::string> hosts_without_offloads_;
  /// (revision, session key) of each update with an urgent change above `published_revision_`.
  std::deque<std::pair<uint64_t, std::string>> urgent_updates_;
  /// The hosts that a revision affects are absent, or one has disconnected before saving it.
  bool needs_revision_holders_ = false;
  bool are_tables_withheld_ = false;
  uint64_t published_revision_ = 0;
  /// The changes up to this revision have been passed to `queue_`.
  uint64_t queued_revision_ = 0;
  UpdateQueue queue_;
  UpdateSender sender_;
  Clock::time_point next_bulk_time_;
  /// The hosts whose witnesses may lack their latest revision.
  inventory::AddressSet unwitnessed_hosts_;
  Clock::time_point next_witness_time_;
  /// Never null.
  std::unique_ptr<inventory::TableEncoder> encoder_;
  std::set<size_t> dirty_shards_;
  std::vector<std::string> departed_hosts_;
};

}  // namespace overlay::controller
