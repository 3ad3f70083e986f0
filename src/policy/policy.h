// A network's rules in their compiled form.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "policy/compiled_rules.h"

namespace overlay::schema {
class Network;
}

namespace overlay::policy {

using Tags = std::span<const uint32_t>;

/// It is immutable, and its copies share their memory.
class Policy {
 public:
  /// Allows everything.
  Policy() = default;
  /// Takes the first kMaxRuleCount rules, which is the inventory's limit. If there are more, it
  /// denies what those do not match.
  explicit Policy(const schema::Network& network);

  /// False if the network has no rule, allows by default and is not stateful. No frame needs a
  /// verdict then, and only the const methods down to judge_reply() may be called.
  bool has_rules() const { return compiled_ != nullptr; }
  /// True if no frame is denied, or would be without an audit.
  bool allows_all() const { return allows_all_; }
  /// True if some frame can be dropped, which an audit rules out.
  bool is_enforced() const { return !allows_all() && !is_audited(); }
  bool is_stateful() const { return has_rules() && get_header().is_stateful != 0; }
  bool is_audited() const { return has_rules() && get_header().is_audited != 0; }
  /// True if each local VM needs a ConnectionTable.
  bool needs_connection_table() const {
    return has_rules() && get_header().needs_connection_table != 0;
  }
  /// True if both have the same rules and settings.
  bool operator==(const Policy& other) const;

  /// True if every frame between VMs with those tags is allowed, or the network audits.
  bool delivers_all_frames(Tags source_tags, Tags destination_tags) const;
  /// The verdict on a packet that belongs to no connection.
  Verdict judge_packet(Tags source_tags, Tags destination_tags, const Packet& packet) const;
  /// The verdict on the reply to `request`, once that has been delivered.
  Verdict judge_reply(Tags opener_tags, Tags responder_tags, const Packet& request) const;

  EndpointRules match_tags(Tags tags) const {
    EndpointRules endpoint = get_header().untagged_rules;
    for (const uint32_t tag : tags) {
      add_tag_rules(get_view(), tag, endpoint);
    }
    return endpoint;
  }
  RulesView get_view() const { return {bytes_, 0}; }
  const RulesHeader& get_header() const { return get_view().get_header(); }
  std::span<const uint8_t> get_bytes() const;
  /// By Verdict::rule_index: schema::get_rule_id(), and then get_default_count_id().
  std::span<const uint32_t> get_rule_ids() const;

 private:
  struct Compiled;

  const uint8_t* bytes_ = nullptr;
  std::shared_ptr<const Compiled> compiled_;
  bool allows_all_ = true;
};

}  // namespace overlay::policy
