// The matches and targets of iptables, which both of its back ends use.
#pragma once

#include <string_view>

#include "io/firewall/ruleset.h"

namespace overlay::io::firewall {

/// `data` is the extension's structure of that `revision`.
void append_extension_match(Rule& rule, std::string_view name, uint8_t revision,
                            std::string_view data);
Statement convert_extension_target(std::string_view name, std::string_view data);

}  // namespace overlay::io::firewall
