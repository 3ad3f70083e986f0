// What every program derives from a schema::Rule.
#pragma once

#include <cstdint>
#include <string>

#include "schema/tables.pb.h"

namespace overlay::schema {

/// Stands for a network's default, in place of a rule's ID.
inline constexpr uint32_t kDefaultRuleId = 0;

inline bool is_allowing(const Rule& rule) { return rule.allow() || rule.allow_protocol(); }

/// Call after the protocol is set.
void set_action(Rule& rule, bool is_allowing);

/// A hash of what `rule` matches and of its action, never kDefaultRuleId. It is the same in every
/// process and release, and depends neither on the rule's name nor on its position.
uint32_t get_rule_id(const Rule& rule);

/// 8 hexadecimal digits, or "default".
std::string format_rule_id(uint32_t id);

/// True if some frame may be denied in `network`, or would be if it did not audit.
bool has_denials(const Network& network);

/// True if `network` uses a setting of wire::Capability::kConnectionRules.
bool has_connection_rules(const Network& network);

}  // namespace overlay::schema
