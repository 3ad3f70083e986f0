// Applies the networks' rules to one worker's frames, and keeps their counters and drop samples.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "datapath/encapsulation.h"
#include "policy/drop_event.h"
#include "policy/rule_counts.h"

namespace overlay::policy {
struct ConnectionTable;
}

namespace overlay::datapath {

struct Context;
struct LocalPort;
struct Vm;

/// A network with rules and a local VM.
struct EnforcedNetwork {
  policy::Policy policy;
  /// By policy::Verdict::rule_index.
  std::vector<uint64_t> frame_counts;
  policy::DropSamples samples = {};
};

/// A local VM's part of its network's rules.
struct PortRules {
  /// Null if the network has no rules.
  std::shared_ptr<EnforcedNetwork> network;
  std::shared_ptr<policy::ConnectionTable> connections;
  policy::EndpointRules endpoint;
  /// The VM's frames need RuleEnforcer::track_frames().
  bool is_tracked = false;
};

/// The tags by which the rules judge a frame's sender. Without either field, they are those of its
/// VM in the tables.
struct SenderTags {
  /// The tag option.
  wire::Bytes option = {};
  /// For a frame that does not identify its VM. All of them must be allowed.
  std::span<const policy::Tags> possible_senders = {};
};

class RuleEnforcer {
 public:
  explicit RuleEnforcer(Context& context) : context_(context) {}

  /// Call when a VM becomes local, and when its tags or its network's rules may have changed.
  void configure_port(LocalPort& port, const Vm& vm);
  /// Call when the port's VM is no longer local.
  void clear_port(LocalPort& port);
  /// See ConnectionTables::set_table().
  void reload_table(LocalPort& port);

  /// Records the connections that `frames` from the port's guest open or continue. Call it before
  /// they are forwarded, with at most kBatchSize.
  void track_frames(const LocalPort& port, std::span<const ValidatedFrame> frames);
  /// True if prefetch_connection() can help.
  bool has_networks() const { return !networks_.empty(); }
  /// Starts to load what admit_frame() will need for a `frame` to the port, whose VM is tracked.
  static void prefetch_connection(const LocalPort& port, wire::Bytes frame);
  /// Returns false, after counting the drop, if `frame` must not reach `destination`, whose network
  /// has rules. No guest may be able to write `frame`.
  bool admit_frame(const Vm& source, const SenderTags& tags, const Vm& destination,
                   wire::Bytes frame);
  /// The same for a VM that has just left this host. It counts nothing.
  bool allows_late_frame(const Vm& source, const SenderTags& tags, const Vm& destination,
                         wire::Bytes frame);

  void add_rule_counts(policy::RuleCounts& counts) const;
  void take_drop_events(std::vector<policy::DropEvent>& events);

 private:
  Context& context_;
  /// By VNI.
  std::map<uint32_t, std::weak_ptr<EnforcedNetwork>> networks_;
};

}  // namespace overlay::datapath
