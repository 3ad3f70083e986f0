#include "inventory/rules.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <netinet/in.h>

#include <algorithm>

#include "inventory/validation.h"
#include "policy/packet.h"
#include "schema/rule.h"
#include "schema/rule_text.h"

namespace overlay::inventory {
namespace {

using schema::PortRange;
using schema::Rule;

template <typename... Values>
void require_condition(bool condition, fmt::format_string<const Values&...> cause,
                       const Values&... values) {
  if (!condition) {
    throw std::invalid_argument(fmt::format(cause, values...));
  }
}

bool is_extension_header(uint32_t protocol) {
  return protocol == IPPROTO_HOPOPTS || protocol == IPPROTO_ROUTING ||
         protocol == IPPROTO_FRAGMENT || protocol == IPPROTO_DSTOPTS;
}

void normalize_protocol(Rule& rule) {
  require_condition(rule.protocol() <= UINT8_MAX && !is_extension_header(rule.protocol()),
                    "protocol {} is above 255, or is an IPv6 extension header, which "
                    "rules skip",
                    rule.protocol());
  require_condition(!rule.allow(), "a rule with a protocol sets allow_protocol instead of allow");
  std::vector<PortRange> ranges(rule.ports().begin(), rule.ports().end());
  std::ranges::sort(ranges, {}, &PortRange::first);
  rule.clear_ports();
  PortRange* merged = nullptr;
  for (const PortRange& range : ranges) {
    require_condition(range.first() <= range.last() && range.last() <= UINT16_MAX,
                      "ports {}-{} are no ascending range within 0 to 65535", range.first(),
                      range.last());
    if (merged != nullptr && range.first() <= merged->last() + 1) {
      merged->set_last(std::max(merged->last(), range.last()));
    } else {
      merged = &(*rule.add_ports() = range);
    }
  }
  const std::set<uint32_t> types(rule.icmp_types().begin(), rule.icmp_types().end());
  require_condition(types.empty() || *types.rbegin() <= UINT8_MAX, "an ICMP type is above 255");
  rule.mutable_icmp_types()->Assign(types.begin(), types.end());
  const int value_count = rule.ports_size() + rule.icmp_types_size();
  require_condition(value_count <= kMaxRuleValueCount,
                    "{} port ranges or ICMP types exceed the limit of {}; use two rules",
                    value_count, kMaxRuleValueCount);
}

Rule make_normal_rule(const schema::Network& network, Rule rule) {
  try {
    normalize_rule(rule);
  } catch (const std::invalid_argument& error) {
    reject_entry("network", network.name(), error.what());
  }
  return rule;
}

bool has_same_effect(Rule left, Rule right) {
  left.clear_name();
  right.clear_name();
  return left.SerializeAsString() == right.SerializeAsString();
}

/// True if `broad` matches every frame that `narrow` does.
bool covers_rule(const Rule& broad, const Rule& narrow) {
  const auto covers_field = [&](auto has_value, auto get_value) {
    return !(broad.*has_value)() ||
           ((narrow.*has_value)() && (narrow.*get_value)() == (broad.*get_value)());
  };
  const auto covers_range = [&](const PortRange& inner) {
    return std::ranges::any_of(broad.ports(), [&](const PortRange& outer) {
      return outer.first() <= inner.first() && inner.last() <= outer.last();
    });
  };
  return covers_field(&Rule::has_source_tag, &Rule::source_tag) &&
         covers_field(&Rule::has_destination_tag, &Rule::destination_tag) &&
         covers_field(&Rule::has_protocol, &Rule::protocol) &&
         (broad.ports().empty() ||
          (!narrow.ports().empty() && std::ranges::all_of(narrow.ports(), covers_range))) &&
         (broad.icmp_types().empty() ||
          (!narrow.icmp_types().empty() &&
           std::ranges::includes(broad.icmp_types(), narrow.icmp_types())));
}

bool names_ports(const Rule& rule) { return !rule.ports().empty() || !rule.icmp_types().empty(); }

/// True if `rule` matches packets of its protocol that need no rule in a stateful network.
bool matches_exempt_packets(const Rule& rule) {
  if (rule.protocol() == IPPROTO_ICMPV6) {
    return rule.icmp_types().empty() || std::ranges::any_of(rule.icmp_types(), [](uint32_t type) {
             return policy::classify_icmp(true, IPPROTO_ICMPV6, type) ==
                    policy::PacketKind::kExempt;
           });
  }
  return rule.protocol() == IPPROTO_UDP &&
         (rule.ports().empty() || std::ranges::any_of(rule.ports(), [](const PortRange& range) {
            return (range.first() <= 68 && range.last() >= 67) ||
                   (range.first() <= 547 && range.last() >= 546);
          }));
}

std::string describe_with_id(const Rule& rule, const TagNames& names) {
  return fmt::format("{} ({})", schema::format_rule_id(schema::get_rule_id(rule)),
                     names.describe_rule(rule));
}

void erase_rules(schema::Network& network, const auto& is_erased) {
  auto& rules = *network.mutable_rules();
  rules.erase(std::remove_if(rules.begin(), rules.end(), is_erased), rules.end());
}

}  // namespace

void normalize_rule(Rule& rule) {
  // A later release may narrow a rule with a field that this one would ignore.
  require_condition(Rule::GetReflection()->GetUnknownFields(rule).empty(),
                    "the rule has a field that release " OVERLAY_VERSION " does not know");
  const std::string name = absl::AsciiStrToLower(rule.name());
  require_condition(
      rule.name().empty() || (is_valid_name(rule.name()) && name != "allow" && name != "deny"),
      "a rule's name has 1 to 63 letters, digits, '-', '_' or '.', and is neither 'allow' nor "
      "'deny'");
  require_condition(rule.ports().empty() || schema::has_ports(rule.protocol()),
                    "ports need the protocol tcp, udp or sctp");
  require_condition(rule.icmp_types().empty() || schema::has_icmp_types(rule.protocol()),
                    "ICMP types need the protocol icmp or icmpv6");
  if (rule.has_protocol()) {
    normalize_protocol(rule);
  } else {
    require_condition(!rule.allow_protocol(), "allow_protocol needs a protocol");
  }
}

void normalize_rules(schema::Network& network) {
  if (network.rules_size() > kMaxRuleCount) {
    reject_entry(
        "network", network.name(),
        fmt::format("{} rules exceed the limit of {}", network.rules_size(), kMaxRuleCount));
  }
  absl::flat_hash_map<uint32_t, const Rule*> rules_by_id;
  absl::flat_hash_set<std::string_view> names;
  for (int index = 0; index < network.rules_size(); ++index) {
    Rule& rule = *network.mutable_rules(index);
    try {
      normalize_rule(rule);
      if (!rule.name().empty() && !names.insert(rule.name()).second) {
        throw std::invalid_argument(fmt::format("another rule has the name '{}'", rule.name()));
      }
      const auto [owner, is_first] = rules_by_id.emplace(schema::get_rule_id(rule), &rule);
      require_condition(is_first || has_same_effect(*owner->second, rule),
                        "another rule has the same ID; divide the ports of one between two rules");
    } catch (const std::invalid_argument& error) {
      reject_entry("network", network.name(), fmt::format("rule {}: {}", index + 1, error.what()));
    }
  }
}

size_t measure_rules(const schema::Network& network) {
  size_t size = 0;
  for (const Rule& rule : network.rules()) {
    size += 1 + (rule.has_protocol() ? 1 : 0) + (rule.name().empty() ? 0 : 1) +
            (rule.ports_size() + rule.icmp_types_size() + 2) / 4;
  }
  return size;
}

void add_rule(const schema::InventoryEdit::AddRule& edit, schema::Network& network) {
  if (!edit.has_rule()) {
    reject_entry("network", network.name(), "add_rule has no rule");
  }
  Rule rule = make_normal_rule(network, edit.rule());
  auto& rules = *network.mutable_rules();
  auto current = std::ranges::find_if(rules, std::bind_front(has_same_effect, rule));
  if (current == rules.end()) {
    *rules.Add() = std::move(rule);
    current = std::prev(rules.end());
  } else if (!rule.name().empty()) {
    current->set_name(rule.name());
  }
  if (edit.position() > static_cast<uint32_t>(rules.size())) {
    reject_entry("network", network.name(),
                 fmt::format("position {} is not from 1 to {}", edit.position(), rules.size()));
  }
  if (edit.position() != 0) {
    const auto target = rules.begin() + static_cast<int>(edit.position() - 1);
    if (target < current) {
      std::rotate(target, current, current + 1);
    } else {
      std::rotate(current, current + 1, target + 1);
    }
  }
}

void remove_rule(const schema::InventoryEdit::RemoveRule& edit, schema::Network& network) {
  if (edit.has_rule()) {
    return erase_rules(network,
                       std::bind_front(has_same_effect, make_normal_rule(network, edit.rule())));
  }
  if (edit.name().empty()) {
    reject_entry("network", network.name(), "remove_rule selects no rule");
  }
  const bool is_name = std::ranges::count(network.rules(), edit.name(), &Rule::name) != 0;
  const std::string id = absl::AsciiStrToLower(edit.name());
  erase_rules(network, [&](const Rule& rule) {
    return is_name ? rule.name() == edit.name()
                   : schema::format_rule_id(schema::get_rule_id(rule)) == id;
  });
}

std::vector<std::string> list_rule_pitfalls(const schema::Network& network, Rule rule,
                                            const TagNames& names) {
  normalize_rule(rule);
  std::vector<std::string> pitfalls;
  const bool meets_exemption =
      network.stateful() && !schema::is_allowing(rule) && matches_exempt_packets(rule);
  const auto first_match = std::ranges::find_if(network.rules(), [&](const Rule& other) {
    const bool is_skipped =
        meets_exemption && names_ports(rule) && !schema::is_allowing(other) && !names_ports(other);
    return !is_skipped && covers_rule(other, rule);
  });
  if (first_match != network.rules().end() && !has_same_effect(*first_match, rule)) {
    pitfalls.push_back(fmt::format(
        "the rule never decides, because rule {} matches first; pass --position {} to precede it",
        describe_with_id(*first_match, names), first_match - network.rules().begin() + 1));
  }
  if (meets_exemption && !names_ports(rule)) {
    pitfalls.push_back(
        fmt::format("network '{}' is stateful, so {} still passes; a denial stops it only with {}",
                    network.name(), rule.protocol() == IPPROTO_UDP ? "DHCP" : "neighbor discovery",
                    rule.protocol() == IPPROTO_UDP ? "--ports" : "--icmp-types"));
  }
  if (schema::is_allowing(rule) && network.default_deny() && !network.stateful()) {
    pitfalls.push_back(fmt::format(
        "network '{0}' is not stateful, so replies and ARP need rules of their own; 'overlayctl "
        "network set {0} --stateful true' admits them",
        network.name()));
  }
  return pitfalls;
}

std::string describe_rule_changes(const schema::Network& current, const schema::Network& edited,
                                  const TagNames& names) {
  constexpr size_t kMaxListedCount = 4;
  std::vector<std::string> parts;
  const auto list_missing_rules = [&](std::string_view verb, const schema::Network& network,
                                      const schema::Network& other) {
    absl::flat_hash_set<uint32_t> other_ids;
    for (const Rule& rule : other.rules()) {
      other_ids.insert(schema::get_rule_id(rule));
    }
    for (const Rule& rule : network.rules()) {
      if (!other_ids.contains(schema::get_rule_id(rule)) && parts.size() <= kMaxListedCount) {
        parts.push_back(fmt::format("{} rule {}", verb, describe_with_id(rule, names)));
      }
    }
  };
  list_missing_rules("added", edited, current);
  list_missing_rules("removed", current, edited);
  return parts.size() <= kMaxListedCount ? fmt::to_string(fmt::join(parts, "; ")) : "";
}

}  // namespace overlay::inventory
