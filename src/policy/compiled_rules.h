// The compiled form of a network's rules: bytes without pointers, which Policy builds and which
// overlayd and the classifier evaluate with the functions below.
//
// A source's tags, a destination's tags and a packet's service each select the set of rules that
// they satisfy. The lowest rule in all three sets decides. So the cost of a packet depends neither
// on the number of rules nor on the number of port ranges.
#pragma once

#include <array>

#include "policy/packet.h"

namespace overlay::policy {

inline constexpr uint32_t kMaxRuleCount = 256;
inline constexpr uint32_t kRuleWordCount = kMaxRuleCount / 64;

/// One bit for each rule, in order.
using RuleSet = std::array<uint64_t, kRuleWordCount>;

/// The rules whose tag conditions a VM satisfies, in each of its two roles. Linux rejects a
/// BPF function's parameter whose type has methods, as std::array does.
struct EndpointRules {
  uint64_t as_source[kRuleWordCount];
  uint64_t as_destination[kRuleWordCount];
};

/// A node of the radix tree from a Service to its RuleSet. The levels take the class, the upper 10
/// bits of the port and its lower 6. Without kLeafFlag, it is the offset of the next level in
/// units of kPageSize. With it, it is the index of a RuleSet.
using ServiceNode = uint16_t;
inline constexpr ServiceNode kLeafFlag = 0x8000;
inline constexpr uint32_t kLowPortBitCount = 6;
inline constexpr uint32_t kPageSize = sizeof(ServiceNode) << kLowPortBitCount;

/// A bucket of the hash table from a tag to the rules that name it.
struct TagBucket {
  static constexpr uint32_t kSize = 4;

  std::array<uint32_t, kSize> tags;
  /// Of an EndpointRules. 0 in a free element.
  std::array<uint32_t, kSize> offsets;
};

/// It is at offset 0, and the ServiceNode of each class follows it.
struct RulesHeader {
  /// The rules without a tag condition.
  EndpointRules untagged_rules;
  RuleSet allowing_rules;
  uint32_t rule_sets_offset;
  uint32_t tag_buckets_offset;
  uint32_t tag_bucket_mask;
  uint32_t tag_multiplier;
  uint16_t rule_count;
  uint8_t allows_by_default;
  uint8_t is_stateful;
  uint8_t is_audited;
  /// Some rule has a protocol, or the network is stateful.
  uint8_t inspects_packets;
  /// The network is stateful, or its rules have ports, which only a first fragment shows.
  uint8_t needs_connection_table;
};

/// Compiled rules lie within a block of this size.
inline constexpr uint32_t kBlockSize = 2 << 20;

struct RulesView {
  const uint8_t* block;
  uint32_t base_offset;

  /// The classifier's blocks have room for any `Value` behind their last offset.
  template <typename Value>
  OVERLAY_POLICY_STEP const Value& get_value(uint32_t offset) const {
#ifdef __bpf__
    return *reinterpret_cast<const Value*>(
        block + mask_index(base_offset + offset, kBlockSize - alignof(Value)));
#else
    return *reinterpret_cast<const Value*>(block + base_offset + offset);
#endif
  }
  OVERLAY_POLICY_STEP const RulesHeader& get_header() const { return get_value<RulesHeader>(0); }
};

enum class Reason : uint8_t {
  /// The rule or the default matches the packet itself.
  kByRule,
  /// The packet belongs to a connection that the rule or the default allows.
  kReply,
  /// The packet is an ICMP error for such a connection.
  kRelated,
  /// These two involve no rule. The packet is_exempt() in a stateful network.
  kExempt,
  /// The first fragment of its datagram was allowed.
  kFragment,
};

struct Verdict {
  /// RulesHeader::rule_count stands for the default.
  uint16_t rule_index;
  Reason reason;
  /// An audit does not change it.
  bool is_allowed;

  OVERLAY_POLICY_STEP bool has_rule() const { return reason < Reason::kExempt; }
  bool operator==(const Verdict&) const = default;
};

OVERLAY_POLICY_STEP constexpr uint32_t hash_tag(uint32_t tag, uint32_t multiplier) {
  return (uint64_t{tag} * multiplier * 0x9E3779B97F4A7C15) >> 40;
}

/// `endpoint` must have begun as RulesHeader::untagged_rules.
OVERLAY_POLICY_STEP void add_tag_rules(const RulesView& rules, uint32_t tag,
                                       EndpointRules& endpoint) {
  const RulesHeader& header = rules.get_header();
  const auto& bucket = rules.get_value<TagBucket>(
      header.tag_buckets_offset +
      (hash_tag(tag, header.tag_multiplier) & header.tag_bucket_mask) * sizeof(TagBucket));
  // Without a match, this selects the header's `untagged_rules`.
  uint32_t offset = 0;
  OVERLAY_POLICY_UNROLL
  for (uint32_t index = 0; index < TagBucket::kSize; ++index) {
    if (bucket.tags[index] == tag) {
      offset = bucket.offsets[index];
      break;
    }
  }
  const auto& tag_rules = rules.get_value<EndpointRules>(offset);
  OVERLAY_POLICY_UNROLL
  for (uint32_t index = 0; index < kRuleWordCount; ++index) {
    endpoint.as_source[index] |= tag_rules.as_source[index];
    endpoint.as_destination[index] |= tag_rules.as_destination[index];
  }
}

/// Returns the leaf for `port` of `service_class`, without reading the tree's last level.
OVERLAY_POLICY_STEP const ServiceNode& find_leaf(const RulesView& rules, uint32_t service_class,
                                                 uint16_t port) {
  uint32_t offset = sizeof(RulesHeader) + service_class * sizeof(ServiceNode);
  if (const uint32_t root = rules.get_value<ServiceNode>(offset); root < kLeafFlag) {
    offset = root * kPageSize + (port >> kLowPortBitCount) * sizeof(ServiceNode);
    const uint32_t node = rules.get_value<ServiceNode>(offset);
    // A branch on the port would be unpredictable.
    offset = select_by_mask(
        get_zero_mask(node & kLeafFlag),
        node * kPageSize + port % (1U << kLowPortBitCount) * sizeof(ServiceNode), offset);
  }
  return rules.get_value<ServiceNode>(offset);
}

OVERLAY_POLICY_STEP const RuleSet& get_leaf_rules(const RulesView& rules, uint32_t leaf) {
  return rules.get_value<RuleSet>(rules.get_header().rule_sets_offset +
                                  (leaf - kLeafFlag) * sizeof(RuleSet));
}

/// That of kExemptClass is 0 if no denial can apply to an exempt packet.
OVERLAY_POLICY_STEP ServiceNode get_class_node(const RulesView& rules, uint32_t service_class) {
  return rules.get_value<ServiceNode>(sizeof(RulesHeader) + service_class * sizeof(ServiceNode));
}

/// For a class without ports.
OVERLAY_POLICY_STEP const RuleSet& get_class_rules(const RulesView& rules, uint32_t service_class) {
  return get_leaf_rules(rules, get_class_node(rules, service_class));
}

/// `service` has no flags.
OVERLAY_POLICY_STEP const RuleSet& find_service_rules(const RulesView& rules, Service service) {
  return get_leaf_rules(rules, find_leaf(rules, service >> 16, service));
}

/// Returns the verdict of the first rule that is in all three sets. It has no branch.
OVERLAY_POLICY_STEP Verdict select_rule(const RulesHeader& header, const uint64_t* source_rules,
                                        const uint64_t* destination_rules,
                                        const RuleSet& service_rules) {
  uint64_t matches = 0;
  uint64_t word_index = 0;
  uint64_t has_no_match = UINT64_MAX;
  OVERLAY_POLICY_UNROLL
  for (uint32_t index = 0; index < kRuleWordCount; ++index) {
    matches |= source_rules[index] & destination_rules[index] & service_rules[index] & has_no_match;
    has_no_match = get_zero_mask(matches);
    word_index -= has_no_match;
  }
  const uint32_t bit_index = find_lowest_bit(matches | has_no_match);
  const uint64_t allowing_rules = header.allowing_rules[mask_index(word_index, kRuleWordCount - 1)];
  return {static_cast<uint16_t>(
              select_by_mask(has_no_match, header.rule_count, word_index * 64 + bit_index)),
          Reason::kByRule,
          (select_by_mask(has_no_match, header.allows_by_default, allowing_rules >> bit_index) &
           1) != 0};
}

/// find_service_rules() for a `service` that may have flags.
OVERLAY_POLICY_STEP RuleSet collect_service_rules(const RulesView& rules, Service service) {
  RuleSet service_rules = find_service_rules(rules, service % kExemptFlag);
  OVERLAY_POLICY_UNROLL
  for (uint32_t flag_index = 0; flag_index < kHeaderProtocolCount; ++flag_index) {
    const uint64_t mask = ~get_zero_mask(service & kHeaderProtocolFlag << flag_index);
    const RuleSet& header_rules = get_class_rules(rules, get_header_protocol(flag_index));
    OVERLAY_POLICY_UNROLL
    for (uint32_t index = 0; index < kRuleWordCount; ++index) {
      service_rules[index] |= header_rules[index] & mask;
    }
  }
  if ((service & kExemptFlag) != 0) {
    const RuleSet& deciding_rules = get_class_node(rules, kExemptClass) != 0
                                        ? get_class_rules(rules, kExemptClass)
                                        : rules.get_header().allowing_rules;
    OVERLAY_POLICY_UNROLL
    for (uint32_t index = 0; index < kRuleWordCount; ++index) {
      service_rules[index] &= deciding_rules[index];
    }
  }
  return service_rules;
}

/// Applies the rules alone.
OVERLAY_POLICY_STEP Verdict match_rules(const RulesView& rules, const EndpointRules& source,
                                        const EndpointRules& destination, Service service) {
  if (get_service_flags(service) != 0) [[unlikely]] {
    return select_rule(rules.get_header(), source.as_source, destination.as_destination,
                       collect_service_rules(rules, service));
  }
  return select_rule(rules.get_header(), source.as_source, destination.as_destination,
                     find_service_rules(rules, service));
}

/// True if the permission with `rule_index` names ports of `protocol`.
OVERLAY_POLICY_STEP bool has_port_condition(const RulesView& rules, uint32_t rule_index,
                                            uint8_t protocol) {
  const RuleSet& any_port_rules = get_class_rules(rules, kUnknownPortClass + protocol);
  return rule_index < rules.get_header().rule_count &&
         (any_port_rules[mask_index(rule_index / 64, kRuleWordCount - 1)] >> rule_index % 64 & 1) ==
             0;
}

/// False only if no destination would get the packets from `source` to a service with
/// `service_rules`.
OVERLAY_POLICY_STEP bool may_open_connection(const RulesHeader& header, const EndpointRules& source,
                                             const RuleSet& service_rules) {
  uint64_t matches = header.allows_by_default | header.is_audited;
  OVERLAY_POLICY_UNROLL
  for (uint32_t index = 0; index < kRuleWordCount; ++index) {
    matches |= source.as_source[index] & service_rules[index] & header.allowing_rules[index];
  }
  return matches != 0;
}

OVERLAY_POLICY_STEP bool may_open_connection(const RulesView& rules, const EndpointRules& source,
                                             Service service) {
  return get_service_flags(service) != 0 ||
         may_open_connection(rules.get_header(), source, find_service_rules(rules, service));
}

}  // namespace overlay::policy
