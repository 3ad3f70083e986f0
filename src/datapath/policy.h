#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <span>

#include "schema/tables.pb.h"
#include "wire/flow_hash.h"

namespace overlay::datapath {

/// A network's tag rules. The first rule that matches decides.
///
/// Each side of a frame is matched on its own, so a broadcast matches its source once, and then
/// costs a few instructions for each receiver however many rules and tags there are.
class Policy {
 public:
  using Tags = std::span<const uint32_t>;
  /// One bit for each rule, in order. It is valid only for the Policy that returned it.
  using RuleSet = absl::InlinedVector<uint64_t, 4>;

  Policy() = default;
  explicit Policy(const schema::Network& network)
      : allows_all_(!network.default_deny()),
        allows_by_default_(!network.default_deny()),
        allowing_rules_((network.rules_size() + kWordBitCount - 1) / kWordBitCount),
        sources_{.wildcard_rules = allowing_rules_},
        destinations_{.wildcard_rules = allowing_rules_} {
    for (const char character : network.name()) {
      add_to_id(character);
    }
    for (int index = 0; index < network.rules_size(); ++index) {
      const schema::Rule& rule = network.rules(index);
      sources_.add_rule(index,
                        rule.has_source_tag() ? std::optional(rule.source_tag()) : std::nullopt);
      destinations_.add_rule(
          index, rule.has_destination_tag() ? std::optional(rule.destination_tag()) : std::nullopt);
      if (rule.allow()) {
        insert_rule(allowing_rules_, index);
      }
      allows_all_ &= rule.allow();
      add_to_id(rule.has_source_tag() ? rule.source_tag() : UINT64_MAX);
      add_to_id(rule.has_destination_tag() ? rule.destination_tag() : UINT64_MAX);
    }
  }

  bool allows_all() const { return allows_all_; }
  bool allows_by_default() const { return allows_by_default_; }
  const RuleSet& get_allowing_rules() const { return allowing_rules_; }
  /// A hash of the network's name and of the rules' tags, which is the same in every process.
  /// Policies with equal hashes can use each other's RuleSets.
  uint64_t get_id() const { return id_; }

  RuleSet match_source(Tags tags) const { return sources_.match_tags(tags); }
  RuleSet match_destination(Tags tags) const { return destinations_.match_tags(tags); }

  bool allows_match(const RuleSet& source_rules, const RuleSet& destination_rules) const {
    for (size_t index = 0; index < allowing_rules_.size(); ++index) {
      if (const uint64_t matches = source_rules[index] & destination_rules[index]) {
        return (matches & -matches & allowing_rules_[index]) != 0;
      }
    }
    return allows_by_default_;
  }

  bool allows(Tags source_tags, Tags destination_tags) const {
    return allows_match(match_source(source_tags), match_destination(destination_tags));
  }

 private:
  static constexpr int kWordBitCount = 64;

  void add_to_id(uint64_t value) { id_ = wire::mix_bits(id_ + 1) ^ value; }

  static void insert_rule(RuleSet& rules, int index) {
    rules[index / kWordBitCount] |= uint64_t{1} << index % kWordBitCount;
  }

  /// The rules by the tag that they require of one side.
  struct TagIndex {
    void add_rule(int index, std::optional<uint32_t> tag) {
      insert_rule(tag ? rules_by_tag.try_emplace(*tag, wildcard_rules.size()).first->second
                      : wildcard_rules,
                  index);
    }

    RuleSet match_tags(Tags tags) const {
      RuleSet rules = wildcard_rules;
      for (const uint32_t tag : tags) {
        if (const auto entry = rules_by_tag.find(tag); entry != rules_by_tag.end()) {
          std::ranges::transform(rules, entry->second, rules.begin(), std::bit_or());
        }
      }
      return rules;
    }

    RuleSet wildcard_rules;
    absl::flat_hash_map<uint32_t, RuleSet> rules_by_tag = {};
  };

  uint64_t id_ = 0;
  bool allows_all_ = true;
  bool allows_by_default_ = true;
  RuleSet allowing_rules_;
  TagIndex sources_;
  TagIndex destinations_;
};

}  // namespace overlay::datapath
