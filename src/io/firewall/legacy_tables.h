// The tables of the legacy iptables, ip6tables, arptables and ebtables. Linux announces no change
// of them, so they must be polled.
#pragma once

#include <array>
#include <map>

#include "io/firewall/ruleset.h"

namespace overlay::io::firewall {

class LegacyTables {
 public:
  /// Loads no kernel module. Throws std::runtime_error.
  static LegacyTables read_from_kernel();

  /// The rules of arptables and ebtables are not read, so they get chains with an effect on every
  /// bridged frame.
  void append_chains(Ruleset& ruleset) const;

  bool operator==(const LegacyTables&) const = default;

 private:
  struct IpTable {
    /// The offset of each hook's first entry.
    std::map<uint32_t, Hook> hooks;
    /// Without their counters.
    std::string entries;

    bool operator==(const IpTable&) const = default;
  };

  /// `Version` has the structures and constants of one IP version.
  template <typename Version>
  static IpTable read_ip_table(const std::string& name);
  template <typename Version>
  static void append_ip_chains(const std::string& name, const IpTable& table, Ruleset& ruleset);

  std::map<std::string, IpTable> ipv4_tables_;
  std::map<std::string, IpTable> ipv6_tables_;
  std::vector<std::string> bridge_table_names_;
  bool may_filter_arp_ = false;
};

}  // namespace overlay::io::firewall
