// The tables of iptables-legacy, ip6tables-legacy and ebtables-legacy. Linux announces no change of
// them, so they must be polled.
#pragma once

#include <array>
#include <map>

#include "io/firewall/ruleset.h"

namespace overlay::io::firewall {

class LegacyTables {
 public:
  /// Loads no kernel module. Throws std::runtime_error.
  static LegacyTables read_from_kernel();

  /// The rules of ip6tables and ebtables are not read, so each of their tables gets a chain with an
  /// effect on every packet.
  void append_chains(Ruleset& ruleset) const;

  bool operator==(const LegacyTables&) const = default;

 private:
  struct Ipv4Table {
    /// The offset of each hook's first entry.
    std::map<uint32_t, Hook> hooks;
    /// Without their counters.
    std::string entries;

    bool operator==(const Ipv4Table&) const = default;
  };

  static Ipv4Table read_ipv4_table(const std::string& name);
  static void append_ipv4_chains(const std::string& name, const Ipv4Table& table, Ruleset& ruleset);

  std::map<std::string, Ipv4Table> ipv4_tables_;
  std::vector<std::string> ipv6_table_names_;
  std::vector<std::string> bridge_table_names_;
};

}  // namespace overlay::io::firewall
