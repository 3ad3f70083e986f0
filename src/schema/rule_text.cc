#include "schema/rule_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <span>
#include <stdexcept>
#include <vector>

#include "schema/rule.h"

namespace overlay::schema {
namespace {

struct NamedValue {
  std::string_view name;
  uint32_t value;
};
using NamedValues = std::span<const NamedValue>;

constexpr auto kProtocols = std::to_array<NamedValue>({{"tcp", IPPROTO_TCP},
                                                       {"udp", IPPROTO_UDP},
                                                       {"sctp", IPPROTO_SCTP},
                                                       {"icmp", IPPROTO_ICMP},
                                                       {"icmpv6", IPPROTO_ICMPV6},
                                                       {"igmp", IPPROTO_IGMP},
                                                       {"gre", IPPROTO_GRE},
                                                       {"esp", IPPROTO_ESP},
                                                       {"ospf", 89},
                                                       {"vrrp", 112}});
// RFC 792 and RFC 4443, with the names of iptables.
constexpr auto kIcmpTypes = std::to_array<NamedValue>({{"echo-reply", 0},
                                                       {"destination-unreachable", 3},
                                                       {"redirect", 5},
                                                       {"echo-request", 8},
                                                       {"time-exceeded", 11},
                                                       {"parameter-problem", 12}});
constexpr auto kIcmpv6Types = std::to_array<NamedValue>({{"destination-unreachable", 1},
                                                         {"packet-too-big", 2},
                                                         {"time-exceeded", 3},
                                                         {"parameter-problem", 4},
                                                         {"echo-request", 128},
                                                         {"echo-reply", 129},
                                                         {"router-solicitation", 133},
                                                         {"router-advertisement", 134},
                                                         {"neighbor-solicitation", 135},
                                                         {"neighbor-advertisement", 136},
                                                         {"redirect", 137}});

NamedValues get_icmp_types(uint32_t protocol) {
  return protocol == IPPROTO_ICMPV6 ? NamedValues(kIcmpv6Types) : NamedValues(kIcmpTypes);
}

std::optional<uint32_t> parse_number(std::string_view text, uint32_t maximum) {
  uint32_t value = 0;
  return absl::SimpleAtoi(std::string(text), &value) && value <= maximum ? std::optional(value)
                                                                         : std::nullopt;
}

std::string escape_text(std::string_view text) {
  return absl::CEscape(std::string(text.substr(0, 80)));
}

uint32_t parse_named_value(std::string_view description, NamedValues values,
                           std::string_view text) {
  const auto entry =
      std::ranges::find(values, absl::AsciiStrToLower(std::string(text)), &NamedValue::name);
  if (entry != values.end()) {
    return entry->value;
  }
  if (const std::optional<uint32_t> value = parse_number(text, UINT8_MAX)) {
    return *value;
  }
  std::vector<std::string_view> names;
  std::ranges::transform(values, std::back_inserter(names), &NamedValue::name);
  throw std::invalid_argument(fmt::format("{} '{}' is neither a number from 0 to 255 nor one of {}",
                                          description, escape_text(text), fmt::join(names, ", ")));
}

std::string format_named_value(NamedValues values, uint32_t value) {
  const auto entry = std::ranges::find(values, value, &NamedValue::value);
  return entry != values.end() ? std::string(entry->name) : std::to_string(value);
}

}  // namespace

bool has_ports(uint32_t protocol) {
  return protocol == IPPROTO_TCP || protocol == IPPROTO_UDP || protocol == IPPROTO_SCTP;
}

bool has_icmp_types(uint32_t protocol) {
  return protocol == IPPROTO_ICMP || protocol == IPPROTO_ICMPV6;
}

uint32_t parse_protocol(std::string_view text) {
  return parse_named_value("protocol", kProtocols, text);
}

std::string format_protocol(uint32_t protocol) { return format_named_value(kProtocols, protocol); }

PortRange parse_port_range(std::string_view text) {
  const size_t dash_index = text.find('-');
  const std::optional<uint32_t> first = parse_number(text.substr(0, dash_index), UINT16_MAX);
  const std::optional<uint32_t> last = dash_index == std::string_view::npos
                                           ? first
                                           : parse_number(text.substr(dash_index + 1), UINT16_MAX);
  if (!first || !last || *first > *last) {
    throw std::invalid_argument(fmt::format(
        "port '{}' is neither a number from 0 to 65535 nor an ascending range such as 6000-6010",
        escape_text(text)));
  }
  PortRange range;
  range.set_first(*first);
  range.set_last(*last);
  return range;
}

std::string format_port_range(const PortRange& range) {
  return range.first() == range.last() ? std::to_string(range.first())
                                       : fmt::format("{}-{}", range.first(), range.last());
}

uint32_t parse_icmp_type(uint32_t protocol, std::string_view text) {
  return parse_named_value("ICMP type", get_icmp_types(protocol), text);
}

std::string format_icmp_type(uint32_t protocol, uint32_t type) {
  return format_named_value(get_icmp_types(protocol), type);
}

std::string describe_rule(const Rule& rule, const FormatTag& format_tag) {
  const auto describe_side = [&](bool has_tag, uint32_t tag) {
    if (!has_tag) {
      return std::string(kWildcard);
    }
    return format_tag ? format_tag(tag) : std::to_string(tag);
  };
  std::string text = fmt::format("{} {} > {}", is_allowing(rule) ? "allow" : "deny",
                                 describe_side(rule.has_source_tag(), rule.source_tag()),
                                 describe_side(rule.has_destination_tag(), rule.destination_tag()));
  if (rule.has_protocol()) {
    text += " " + format_protocol(rule.protocol());
  }
  std::vector<std::string> values;
  std::ranges::transform(rule.ports(), std::back_inserter(values), format_port_range);
  for (const uint32_t type : rule.icmp_types()) {
    values.push_back(format_icmp_type(rule.protocol(), type));
  }
  return values.empty() ? text : fmt::format("{} {}", text, fmt::join(values, ","));
}

std::string describe_flow(std::optional<uint32_t> protocol, const std::string& source,
                          uint32_t source_port, const std::string& destination,
                          uint32_t destination_port) {
  if (!protocol) {
    return fmt::format("ip {} > {}", source, destination);
  }
  const auto format_endpoint = [&](const std::string& address, uint32_t port) {
    if (!has_ports(*protocol)) {
      return address;
    }
    return address.find(':') == std::string::npos ? fmt::format("{}:{}", address, port)
                                                  : fmt::format("[{}]:{}", address, port);
  };
  return fmt::format(
      "{} {} > {}{}", format_protocol(*protocol), format_endpoint(source, source_port),
      format_endpoint(destination, destination_port),
      has_icmp_types(*protocol) ? " " + format_icmp_type(*protocol, destination_port) : "");
}

std::string describe_default(bool is_default_deny) {
  return is_default_deny ? "default deny" : "default allow";
}

}  // namespace overlay::schema
