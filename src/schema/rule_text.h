// The words with which operators write and read a rule.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "schema/tables.pb.h"

namespace overlay::schema {

/// In place of a tag or a protocol.
inline constexpr std::string_view kWildcard = "any";

bool has_ports(uint32_t protocol);
bool has_icmp_types(uint32_t protocol);

// Each parser takes a name in any letter case, or a number. It throws std::invalid_argument, with a
// message that lists the valid values. Each formatter returns a number if there is no name.

uint32_t parse_protocol(std::string_view text);
std::string format_protocol(uint32_t protocol);
/// "5432" or "6000-6010".
PortRange parse_port_range(std::string_view text);
std::string format_port_range(const PortRange& range);
/// The names depend on `protocol`.
uint32_t parse_icmp_type(uint32_t protocol, std::string_view text);
std::string format_icmp_type(uint32_t protocol, uint32_t type);

using FormatTag = std::function<std::string(uint32_t)>;

/// Such as "allow web > db tcp 5432,6000-6010". Without `format_tag`, the tags are numbers.
std::string describe_rule(const Rule& rule, const FormatTag& format_tag = {});
/// Such as "tcp 10.0.0.1:40000 > 10.0.0.2:22". For ICMP, `destination_port` is the type.
std::string describe_flow(std::optional<uint32_t> protocol, const std::string& source,
                          uint32_t source_port, const std::string& destination,
                          uint32_t destination_port);
/// "default allow" or "default deny".
std::string describe_default(bool is_default_deny);

}  // namespace overlay::schema
