// Validates and edits the rules of one network. Errors are RequestErrors.
#pragma once

#include "inventory/tag_names.h"

namespace overlay::inventory {

inline constexpr int kMaxRuleCount = 256;
/// Port ranges or ICMP types of one rule.
inline constexpr int kMaxRuleValueCount = 16;

/// Sorts and merges the ports, and sorts the ICMP types. Throws std::invalid_argument for an
/// invalid rule.
void normalize_rule(schema::Rule& rule);
/// Normalizes each rule, and checks that they do not conflict.
void normalize_rules(schema::Network& network);

/// What the rules of `network` count toward the limits of the whole inventory: one for each rule,
/// protocol and name, and for every four port ranges or ICMP types.
size_t measure_rules(const schema::Network& network);

void add_rule(const schema::InventoryEdit::AddRule& edit, schema::Network& network);
void remove_rule(const schema::InventoryEdit::RemoveRule& edit, schema::Network& network);

/// Says why `rule`, which `network` has, will not do what it appears to.
std::vector<std::string> list_rule_pitfalls(const schema::Network& network, schema::Rule rule,
                                            const TagNames& names);
/// Such as "added rule 1a2b3c4d (allow web > db tcp 5432)". Empty if `edited` has the same rules,
/// or differs in more than a few.
std::string describe_rule_changes(const schema::Network& current, const schema::Network& edited,
                                  const TagNames& names);

}  // namespace overlay::inventory
