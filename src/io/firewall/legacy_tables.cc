#include "io/firewall/legacy_tables.h"

#include <fmt/format.h>
#include <net/if.h>
#include <netinet/in.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <iterator>

#include "common/system_error.h"
#include "io/firewall/extensions.h"

// This conflicts with the C library's headers unless it comes after them.
#include <linux/netfilter_ipv4/ip_tables.h>

namespace overlay::io::firewall {
namespace {

/// Asking for a table loads its module, so this returns only those whose module is loaded.
std::vector<std::string> list_loaded_tables(std::string_view module_prefix) {
  std::vector<std::string> names;
  for (const char* name : {"broute", "filter", "mangle", "nat", "raw", "security"}) {
    if (::access(fmt::format("/sys/module/{}_{}", module_prefix, name).c_str(), F_OK) == 0) {
      names.emplace_back(name);
    }
  }
  return names;
}

/// Only root can read the exact list.
std::vector<std::string> list_tables(const char* list_path, std::string_view module_prefix) {
  if (std::ifstream list(list_path); list) {
    return {std::istream_iterator<std::string>(list), {}};
  }
  return list_loaded_tables(module_prefix);
}

template <typename Structure>
const Structure& view_structure(std::string_view bytes, size_t offset) {
  return *reinterpret_cast<const Structure*>(bytes.data() + offset);
}

void append_masked_match(Rule& rule, Field field, uint32_t offset, std::string value,
                         const std::string& mask, bool is_inverted) {
  for (size_t index = 0; index < mask.size(); ++index) {
    value[index] = static_cast<char>(value[index] & mask[index]);
  }
  rule.emplace_back(Load{field, offset, static_cast<uint32_t>(mask.size())});
  rule.emplace_back(Bitwise{mask, std::string(mask.size(), 0)});
  rule.emplace_back(Match{{{value, value}}, is_inverted});
}

Rule convert_matches(std::string_view bytes) {
  const auto& entry = view_structure<ipt_entry>(bytes, 0);
  const ipt_ip& ip = entry.ip;
  const auto is_inverted = [&](int flag) { return (ip.invflags & flag) != 0; };
  Rule rule;
  append_masked_match(rule, Field::kNetworkHeader, 12, make_bytes(ip.src), make_bytes(ip.smsk),
                      is_inverted(IPT_INV_SRCIP));
  append_masked_match(rule, Field::kNetworkHeader, 16, make_bytes(ip.dst), make_bytes(ip.dmsk),
                      is_inverted(IPT_INV_DSTIP));
  append_masked_match(rule, Field::kInputName, 0, make_bytes(ip.iniface),
                      make_bytes(ip.iniface_mask), is_inverted(IPT_INV_VIA_IN));
  append_masked_match(rule, Field::kOutputName, 0, make_bytes(ip.outiface),
                      make_bytes(ip.outiface_mask), is_inverted(IPT_INV_VIA_OUT));
  if (ip.proto != 0) {
    append_masked_match(rule, Field::kTransportProtocol, 0, {static_cast<char>(ip.proto)}, "\xff",
                        is_inverted(IPT_INV_PROTO));
  }
  if ((ip.flags & IPT_F_FRAG) != 0) {
    append_masked_match(rule, Field::kNetworkHeader, 6, {0, 0}, "\x1f\xff",
                        !is_inverted(IPT_INV_FRAG));
  }
  for (size_t offset = sizeof entry; offset < entry.target_offset;) {
    const auto& match = view_structure<xt_entry_match>(bytes, offset).u.user;
    append_extension_match(rule, match.name, match.revision,
                           bytes.substr(offset, match.match_size).substr(sizeof(xt_entry_match)));
    offset += match.match_size;
  }
  return rule;
}

/// `next_offset` is that of the following entry, to which a rule without a target leads.
Expression convert_target(std::string_view bytes, size_t next_offset,
                          const std::map<size_t, size_t>& chain_indexes) {
  const auto& entry = view_structure<ipt_entry>(bytes, 0);
  const std::string_view name =
      view_structure<xt_entry_target>(bytes, entry.target_offset).u.user.name;
  const std::string_view data = bytes.substr(entry.target_offset + sizeof(xt_entry_target));
  // The standard target has no name.
  if (!name.empty()) {
    return convert_extension_target(name, data);
  }
  const int verdict = view_structure<int>(data, 0);
  if (verdict == -NF_ACCEPT - 1 || verdict == -NF_DROP - 1) {
    return verdict == -NF_DROP - 1 ? Statement::kDrop : Statement::kAccept;
  }
  if (const auto chain = chain_indexes.find(verdict);
      chain != chain_indexes.end() && chain->first != next_offset) {
    return Jump{chain->second, (entry.ip.flags & IPT_F_GOTO) == 0};
  }
  return verdict == XT_RETURN ? Statement::kReturn : Statement::kEffect;
}

}  // namespace

LegacyTables::Ipv4Table LegacyTables::read_ipv4_table(const std::string& name) {
  const auto socket = common::check_descriptor(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0),
                                               "create UDP socket");
  const std::string operation = fmt::format("read table {} of iptables-legacy", name);
  ipt_getinfo info{};
  std::string reply;
  for (int result = -1; result < 0;) {
    name.copy(info.name, sizeof info.name - 1);
    socklen_t size = sizeof info;
    common::check_system_call(::getsockopt(socket.get(), SOL_IP, IPT_SO_GET_INFO, &info, &size),
                              operation);
    ipt_get_entries request{.size = info.size};
    name.copy(request.name, sizeof request.name - 1);
    reply = make_bytes(request) + std::string(info.size, 0);
    size = reply.size();
    result = ::getsockopt(socket.get(), SOL_IP, IPT_SO_GET_ENTRIES, reply.data(), &size);
    // The table has been replaced by one of another size.
    if (result < 0 && errno != EAGAIN) {
      common::throw_system_error(operation);
    }
  }
  Ipv4Table table = {.entries = reply.substr(sizeof(ipt_get_entries))};
  for (uint32_t hook = 0; hook < NF_INET_NUMHOOKS; ++hook) {
    if ((info.valid_hooks >> hook & 1) != 0) {
      table.hooks[info.hook_entry[hook]] = static_cast<Hook>(hook);
    }
  }
  for (size_t offset = 0; offset < table.entries.size();) {
    auto& entry = *reinterpret_cast<ipt_entry*>(&table.entries[offset]);
    entry.counters = {};
    offset += entry.next_offset;
  }
  return table;
}

LegacyTables LegacyTables::read_from_kernel() {
  LegacyTables tables;
  for (const std::string& name : list_tables("/proc/thread-self/net/ip_tables_names", "iptable")) {
    tables.ipv4_tables_[name] = read_ipv4_table(name);
  }
  tables.ipv6_table_names_ = list_tables("/proc/thread-self/net/ip6_tables_names", "ip6table");
  tables.bridge_table_names_ = list_loaded_tables("ebtable");
  return tables;
}

/// A chain of the user begins behind an entry with the error target. The last entry of a built-in
/// chain is its policy.
void LegacyTables::append_ipv4_chains(const std::string& name, const Ipv4Table& table,
                                      Ruleset& ruleset) {
  constexpr std::array kHookNames = {"PREROUTING", "INPUT", "FORWARD", "OUTPUT", "POSTROUTING"};
  const size_t first_chain_index = ruleset.size();
  std::map<size_t, size_t> chain_indexes;
  /// The offset of each entry, and its chain's index.
  std::vector<std::pair<size_t, size_t>> entries;
  for (size_t offset = 0; offset < table.entries.size();) {
    const auto& entry = view_structure<ipt_entry>(table.entries, offset);
    const auto& target =
        view_structure<xt_entry_target>(table.entries, offset + entry.target_offset);
    if (const auto hook = table.hooks.find(offset); hook != table.hooks.end()) {
      ruleset.push_back(
          {.description = fmt::format("chain {} of iptables-legacy's table {}",
                                      kHookNames[static_cast<int>(hook->second)], name),
           .hook = hook->second,
           .priority = name == "raw" ? NF_IP_PRI_RAW : NF_IP_PRI_FILTER});
    }
    if (std::strcmp(target.u.user.name, XT_ERROR_TARGET) == 0) {
      chain_indexes[offset + entry.next_offset] = ruleset.size();
      ruleset.emplace_back();
    } else {
      entries.emplace_back(offset, ruleset.size() - 1);
    }
    offset += entry.next_offset;
  }
  for (const auto& [offset, chain_index] : entries) {
    const size_t size = view_structure<ipt_entry>(table.entries, offset).next_offset;
    const std::string_view bytes = std::string_view(table.entries).substr(offset, size);
    Rule& rule = ruleset.at(chain_index).rules.emplace_back(convert_matches(bytes));
    rule.push_back(convert_target(bytes, offset + size, chain_indexes));
  }
  for (size_t index = first_chain_index; index < ruleset.size(); ++index) {
    if (Chain& chain = ruleset[index]; chain.hook) {
      const auto* policy = std::get_if<Statement>(&chain.rules.back().back());
      chain.drops_by_default = policy == nullptr || *policy != Statement::kAccept;
      chain.rules.pop_back();
    }
  }
}

void LegacyTables::append_chains(Ruleset& ruleset) const {
  for (const auto& [name, table] : ipv4_tables_) {
    append_ipv4_chains(name, table, ruleset);
  }
  const auto append_unread_tables = [&](const std::vector<std::string>& names,
                                        std::string_view program, Family family) {
    for (const std::string& name : names) {
      ruleset.push_back({.description = fmt::format("{}'s table {}", program, name),
                         .family = family,
                         .hook = Hook::kForward,
                         .rules = {{Statement::kEffect}}});
    }
  };
  append_unread_tables(ipv6_table_names_, "ip6tables-legacy", Family::kIpv6);
  append_unread_tables(bridge_table_names_, "ebtables-legacy", Family::kBridge);
}

}  // namespace overlay::io::firewall
