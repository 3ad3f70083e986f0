// Applies the networks' rules to one worker's frames, and keeps their counters and drop samples.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "datapath/encapsulation.h"
#include "datapath/policy/tag_cache.h"
#include "policy/drop_event.h"
#include "policy/rule_counts.h"

namespace overlay::policy {
struct ConnectionTable;
struct ProbeOverflow;
}  // namespace overlay::policy

namespace overlay::datapath {

struct Context;
struct DecodedPacket;
struct LocalPort;
struct Vm;

inline constexpr uint16_t kUnjudged = UINT16_MAX;

/// A network with rules and a local VM.
struct EnforcedNetwork {
  /// The rules that the tag `option` of a frame satisfies or, if it is empty, `tags`.
  [[gnu::always_inline]] const policy::EndpointRules& match_sender(policy::Tags tags,
                                                                   wire::Bytes option) {
    // A branch on the format would be unpredictable in a mixed fleet.
    const uint64_t has_no_option = policy::get_zero_mask(option.size());
    const std::array<const void*, 2> lists = {tags.data(), option.data()};
    return tag_cache.match_tags(policy,
                                {static_cast<const uint8_t*>(lists[has_no_option + 1]),
                                 option.size() | (tags.size_bytes() & has_no_option)},
                                has_no_option == 0);
  }
  /// Returns false if SenderTags::allowing_rule is kUnjudged.
  bool count_steady_frame(uint16_t allowing_rule) {
    if (allowing_rule == kUnjudged) {
      return false;
    }
    ++frame_counts[allowing_rule];
    return true;
  }

  policy::Policy policy;
  /// By policy::Verdict::rule_index.
  std::vector<uint64_t> frame_counts;
  policy::DropSamples samples = {};
  /// By the index of the first rule that matches, or policy::kMaxRuleCount for none: the value for
  /// SenderTags::allowing_rule.
  std::array<uint16_t, policy::kMaxRuleCount + 1> allowing_rules;
  TagCache tag_cache;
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

/// True if the tag `option` has exactly `tags`, or if the frame has none.
[[gnu::always_inline]] inline bool agrees_with_tags(wire::Bytes option, policy::Tags tags) {
  if (option.size() != tags.size_bytes()) {
    return option.empty();
  }
  uint32_t difference = 0;
  for (size_t index = 0; index < tags.size(); ++index) {
    difference |= wire::load_big_endian<uint32_t>(&option[index * sizeof(uint32_t)]) ^ tags[index];
  }
  return difference == 0;
}

/// The tags by which the rules judge a frame's sender. They must allow the frame with those that
/// the tables list and with those of its option, because either host can have missed a revocation.
struct SenderTags {
  /// The tag option.
  wire::Bytes option = {};
  /// For a frame that does not identify its VM, these replace the tags of the source VM.
  std::span<const policy::Tags> possible_senders = {};
  /// The rule by which RuleEnforcer::judge_steady_frames() has allowed the frame. It replaces
  /// RuleEnforcer::admit_frame(), but has not been counted.
  uint16_t allowing_rule = kUnjudged;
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
  /// True if judge_steady_frames() can help.
  bool has_networks() const { return !networks_.empty(); }
  /// Sets `allowing_rule` for most frames that admit_frame() would allow without a change of state,
  /// and otherwise leaves it. It has no other effect, so the frames need not be valid.
  void judge_steady_frames(std::span<DecodedPacket> batch);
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
  uint32_t get_ticks() const;
  void track_frame(const PortRules& rules, wire::Bytes frame) const;

  Context& context_;
  /// Null until a VM is tracked.
  policy::ProbeOverflow* probe_overflow_ = nullptr;
  /// By VNI.
  std::map<uint32_t, std::weak_ptr<EnforcedNetwork>> networks_;
};

}  // namespace overlay::datapath
