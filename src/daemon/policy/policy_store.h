// Keeps what the rules need outside the workers: each local VM's connection table, in memory that
// outlasts the process, and the classifier's copy of the rules. Control thread only.
//
// An adopted VM's table is in the classifier's memory, and any other in the runtime directory. A
// table that cannot be there stays on the heap, and its connections move once it can.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "bridge/fast_path/policy_publisher.h"
#include "daemon/membership/table_set.h"
#include "datapath/policy/connection_tables.h"
#include "policy/connection_probes.h"

namespace overlay::daemon {

struct ConnectionUsage {
  /// As of the table's last sweep.
  uint32_t connection_count = 0;
  /// See policy::ConnectionTable::refused_count.
  uint64_t refused_count = 0;
};

class PolicyStore {
 public:
  struct WorkerCalls {
    /// Engine::reload_connection_tables() on every worker.
    std::function<void()> reload_tables;
    /// Engine::deliver_probes() on one.
    std::function<void(datapath::VmKey, const std::vector<std::vector<uint8_t>>&)> deliver_probes;
  };

  PolicyStore(const std::filesystem::path& runtime_directory, wire::Ipv4Address address,
              datapath::ConnectionTables& registry, WorkerCalls workers);

  /// Call before the workers apply `update`, which `tables` includes.
  void follow_tables(const schema::TableUpdate& update, const TableSet& tables);
  /// `program` is the classifier's ingress program, and `map_id` its bridge::find_receive_map_id(),
  /// or 0 without one. Until the first call, the classifier may be the previous process's, and is
  /// only read. Throws std::runtime_error.
  void follow_classifier(int program, uint32_t map_id);
  /// Call about once a second, unless a handover is under way.
  void run_periodic_work();

  /// Why a table or a network's rules are not where they should be. Empty if all are.
  const std::string& get_error() const { return error_; }
  /// These three add the classifier's part.
  void add_rule_counts(policy::RuleCounts& counts);
  void take_retired_counts(policy::RuleCounts& counts);
  void take_drop_events(std::vector<policy::DropEvent>& events);
  std::map<datapath::VmKey, ConnectionUsage> get_connection_usage() const;

 private:
  struct Table {
    std::shared_ptr<policy::ConnectionTable> memory;
    /// At most one of these two is set.
    bridge::BlockId block = 0;
    std::filesystem::path path = {};
    uint32_t connection_count = 0;
    protocol::Time learning_end_time = protocol::kDistantPast;
  };
  struct LocalVm {
    uint64_t id = 0;
    bool is_adopted = false;
    std::vector<uint32_t> tags;
    Table table;
  };
  /// A network with rules and a local VM.
  struct Network {
    std::string name;
    policy::Policy policy;
    std::map<wire::MacAddress, LocalVm> vms;
  };
  struct Classifier {
    explicit Classifier(int program);

    uint32_t map_id;
    bridge::PolicyBlocks blocks;
    /// Empty until follow_classifier().
    std::optional<bridge::PolicyPublisher> publisher;
  };

  void read_network(uint32_t vni, bool may_have_new_rules, const TableSet& tables);
  /// Lets the next process find `table` under the VM's new ID.
  void change_owner_id(const bridge::PolicyBlocks::Owner& owner, Table& table);
  std::filesystem::path get_table_path(const bridge::PolicyBlocks::Owner& owner) const;
  void find_classifier();
  /// An earlier process's rules stay in effect until this one has tables and a publisher.
  void remove_inherited_rules();
  /// Gives the VMs of those networks their tables, and the classifier their rules.
  void update_networks(const std::set<uint32_t>& vnis);
  std::set<uint32_t> list_vnis() const;
  /// Returns the table that `vm` should have, which may be its present one.
  Table open_table(const bridge::PolicyBlocks::Owner& owner, const LocalVm& vm,
                   const std::map<bridge::BlockId, bridge::PolicyBlocks::Owner>& block_owners);
  /// Call before the network's rules take effect.
  void update_tracking_states(uint32_t vni);
  void publish_network(uint32_t vni);
  /// See policy/unknown_replies.h.
  void resolve_unknown_replies();
  policy::SegmentsByVm take_overflow_segments();
  void retire_table(Table table);
  /// Frees the blocks and the files that no table has.
  void remove_unused_storage();
  void sweep_tables();
  /// Runs `operation`, and turns its std::runtime_error into get_error().
  void record_failure(const std::function<void()>& operation);

  std::filesystem::path directory_;
  wire::Ipv4Address address_;
  datapath::ConnectionTables& registry_;
  WorkerCalls workers_;
  std::map<uint32_t, Network> networks_;
  /// The networks of the tables that have no rules.
  std::set<uint32_t> unrestricted_vnis_;
  bool has_tables_ = false;
  /// The tables of the VMs that have left, oldest first, each with the end of its retention.
  std::deque<std::pair<protocol::Time, Table>> retired_tables_;
  std::optional<Classifier> classifier_;
  bool has_searched_classifier_ = false;
  /// When the storage that an earlier process has left, or that a table has, may be unused.
  protocol::Time cleanup_time_ = protocol::kDistantPast;
  datapath::VmKey last_swept_vm_ = {};
  std::string error_;
};

}  // namespace overlay::daemon
