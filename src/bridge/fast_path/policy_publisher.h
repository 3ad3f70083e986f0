// Writes the networks' rules for the classifier, and reads back what it has counted. Only one
// process may have a PolicyPublisher for a classifier.
#pragma once

#include <deque>

#include "bridge/fast_path/policy_blocks.h"
#include "policy/drop_event.h"
#include "policy/rule_counts.h"
#include "protocol/time.h"

namespace overlay::bridge {

struct NetworkRules {
  struct Vm {
    wire::MacAddress mac;
    std::vector<uint32_t> tags;
    /// 0 if it has no connection table.
    BlockId table_block = 0;

    bool operator==(const Vm&) const = default;
  };

  /// It has rules.
  policy::Policy policy;
  /// The adopted VMs of this host.
  std::vector<Vm> vms;

  bool operator==(const NetworkRules&) const = default;
};

class PolicyPublisher {
 public:
  /// A program that has read an entry of the directory has long ended after this time.
  static constexpr protocol::Duration kReuseDelay = std::chrono::seconds(2);
  /// By then, the ports and the receive maps have followed the same tables.
  static constexpr protocol::Duration kTombstoneLifetime = std::chrono::seconds(10);

  /// An earlier process's networks stay in effect until they are replaced or removed. Throws
  /// std::runtime_error.
  PolicyPublisher(int program, PolicyBlocks& blocks);

  /// Throws std::runtime_error, after withdraw_network().
  void publish_network(uint32_t vni, const NetworkRules& rules, protocol::Time now);
  /// For a network without rules. The classifier allows all its frames at once.
  void remove_network(uint32_t vni, protocol::Time now);
  /// For any other network. The classifier denies the packets that it has already admitted, punts
  /// later ones, and judges local frames by SteeringSlot::denied_sources.
  void withdraw_network(uint32_t vni, protocol::Time now);
  /// Withdraws what this process has neither published nor removed.
  void remove_inherited_networks(protocol::Time now);
  /// Frees the blocks without a network in use, and moves the networks out of nearly empty ones.
  /// Throws std::runtime_error.
  void reclaim_blocks(protocol::Time now);

  /// Null until a stateful network is published.
  policy::ProbeOverflow* get_probe_overflow() const;
  void add_rule_counts(policy::RuleCounts& counts);
  /// Moves the counts of the networks that are no longer published to `counts`.
  void take_retired_counts(policy::RuleCounts& counts);
  void take_drop_events(std::vector<policy::DropEvent>& events);

 private:
  struct Version {
    uint32_t vni;
    NetworkRules rules;
    BlockId block;
    uint32_t offset;
    uint32_t size;
    protocol::Time replaced_at = protocol::kNever;
  };

  Version write_version(uint32_t vni, const NetworkRules& rules);
  /// An `entry` of 0 removes the network.
  void set_directory_entry(uint32_t vni, uint64_t entry);
  /// Does nothing if the directory lacks `vni`.
  void set_tombstone(uint32_t vni, PolicyDirectory::Tombstone tombstone, protocol::Time now);
  void retire_version(uint32_t vni, protocol::Time now);
  PublishedNetwork& get_network(const Version& version) const;
  /// Moves the counts of `version` to `counts_`.
  void collect_counts(const Version& version);

  PolicyBlocks& blocks_;
  std::shared_ptr<PolicyDirectory> directory_;
  /// By VNI.
  std::map<uint32_t, Version> versions_;
  /// The end of each tombstone, by VNI.
  std::map<uint32_t, protocol::Time> tombstone_end_times_;
  /// Oldest first.
  std::deque<Version> retired_versions_;
  /// The blocks with rules, each with the time until which an earlier process's are in use.
  std::map<BlockId, protocol::Time> rule_blocks_;
  /// New versions are appended to it.
  BlockId current_block_ = 0;
  uint32_t used_size_ = 0;
  BlockId probe_overflow_block_ = 0;
  policy::RuleCounts counts_;
};

}  // namespace overlay::bridge
