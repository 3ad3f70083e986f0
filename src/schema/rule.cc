#include "schema/rule.h"

#include <fmt/format.h>

#include <algorithm>

namespace overlay::schema {

void set_action(Rule& rule, bool is_allowing) {
  rule.set_allow(is_allowing && !rule.has_protocol());
  rule.set_allow_protocol(is_allowing && rule.has_protocol());
}

uint32_t get_rule_id(const Rule& rule) {
  uint64_t hash = 0;
  const auto add_value = [&](uint64_t value) {
    hash = (hash ^ hash >> 29 ^ value) * 0x9E3779B97F4A7C15 + 1;
    hash = (hash ^ hash >> 32) * 0xD6E8FEB86659FD93;
  };
  add_value(is_allowing(rule) ? 1 : 2);
  add_value(rule.has_source_tag() ? rule.source_tag() : UINT64_MAX);
  add_value(rule.has_destination_tag() ? rule.destination_tag() : UINT64_MAX);
  add_value(rule.has_protocol() ? rule.protocol() : UINT64_MAX);
  for (const PortRange& range : rule.ports()) {
    add_value(uint64_t{range.first()} << 32 | range.last());
  }
  for (const uint32_t type : rule.icmp_types()) {
    add_value(type);
  }
  return std::max(static_cast<uint32_t>(hash >> 32), kDefaultRuleId + 1);
}

std::string format_rule_id(uint32_t id) {
  return id == kDefaultRuleId ? "default" : fmt::format("{:08x}", id);
}

bool has_denials(const Network& network) {
  return network.default_deny() || !std::ranges::all_of(network.rules(), is_allowing);
}

bool has_connection_rules(const Network& network) {
  return network.stateful() || network.audit() ||
         std::ranges::any_of(network.rules(), &Rule::has_protocol);
}

}  // namespace overlay::schema
