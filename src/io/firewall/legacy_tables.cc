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

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter_arp/arp_tables.h>
#include <linux/netfilter_ipv4/ip_tables.h>
#include <linux/netfilter_ipv6/ip6_tables.h>

namespace overlay::io::firewall {
namespace {

/// EBT_SO_GET_INFO, whose header is not valid C++.
constexpr int kEbtablesGetInfo = 128;
constexpr std::array kTableNames = {"filter", "mangle", "nat", "raw", "security"};

common::FileDescriptor create_socket(int domain) {
  return common::check_descriptor(::socket(domain, SOCK_DGRAM | SOCK_CLOEXEC, 0),
                                  "create UDP socket");
}

/// Only root can read the list at `list_path`. Any other user asks for each table's entries with
/// the socket option `option`. That loads no module, but gives the network namespace an empty copy
/// of each table that the kernel has.
template <typename Request>
std::vector<std::string> list_tables(const char* list_path, int domain, int level, int option) {
  if (std::ifstream list(list_path); list) {
    return {std::istream_iterator<std::string>(list), {}};
  }
  std::vector<std::string> names;
  if (::access(list_path, F_OK) != 0 && errno == ENOENT) {
    return names;
  }
  const common::FileDescriptor socket = create_socket(domain);
  for (const std::string_view name : kTableNames) {
    Request request{};
    name.copy(request.name, sizeof request.name - 1);
    socklen_t size = sizeof request;
    // No table has the size 0, so one that exists gives an error too. IPv4 and IPv6 have EAGAIN for
    // it, and ARP has EINVAL.
    if (::getsockopt(socket.get(), level, option, &request, &size) == 0 || errno != ENOENT) {
      names.emplace_back(name);
    }
  }
  return names;
}

/// Asking ebtables for a table loads its module, so the rules are not read.
std::vector<std::string> list_bridge_tables() {
  socklen_t size = 0;
  if (::getsockopt(create_socket(AF_INET).get(), SOL_IP, kEbtablesGetInfo, nullptr, &size) < 0 &&
      errno == ENOPROTOOPT) {
    return {};
  }
  // A table can be built in only if ebtables is, and then nothing tells.
  const bool is_built_in = ::access("/sys/module/ebtables/initstate", F_OK) != 0;
  std::vector<std::string> names;
  for (const char* name : {"broute", "filter", "nat"}) {
    if (is_built_in || ::access(fmt::format("/sys/module/ebtable_{}", name).c_str(), F_OK) == 0) {
      names.emplace_back(name);
    }
  }
  return names;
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

/// `header` is an ipt_ip or an ip6t_ip6, whose flags for these matches are equal.
void append_header_matches(Rule& rule, const auto& header, uint32_t source_offset) {
  const auto is_inverted = [&](int flag) { return (header.invflags & flag) != 0; };
  append_masked_match(rule, Field::kNetworkHeader, source_offset, make_bytes(header.src),
                      make_bytes(header.smsk), is_inverted(IPT_INV_SRCIP));
  append_masked_match(rule, Field::kNetworkHeader, source_offset + sizeof header.src,
                      make_bytes(header.dst), make_bytes(header.dmsk), is_inverted(IPT_INV_DSTIP));
  append_masked_match(rule, Field::kInputName, 0, make_bytes(header.iniface),
                      make_bytes(header.iniface_mask), is_inverted(IPT_INV_VIA_IN));
  append_masked_match(rule, Field::kOutputName, 0, make_bytes(header.outiface),
                      make_bytes(header.outiface_mask), is_inverted(IPT_INV_VIA_OUT));
  if (header.proto != 0) {
    append_masked_match(rule, Field::kTransportProtocol, 0, {static_cast<char>(header.proto)},
                        "\xff", is_inverted(IPT_INV_PROTO));
  }
}

struct Ipv4 {
  using Entry = ipt_entry;
  static constexpr std::string_view kProgram = "iptables-legacy";
  static constexpr Family kFamily = Family::kIpv4;
  static constexpr int kDomain = AF_INET;
  static constexpr int kLevel = SOL_IP;

  static bool is_goto(const Entry& entry) { return (entry.ip.flags & IPT_F_GOTO) != 0; }
  static void append_matches(Rule& rule, const Entry& entry) {
    append_header_matches(rule, entry.ip, 12);
    if ((entry.ip.flags & IPT_F_FRAG) != 0) {
      append_masked_match(rule, Field::kNetworkHeader, 6, {0, 0}, "\x1f\xff",
                          (entry.ip.invflags & IPT_INV_FRAG) == 0);
    }
  }
};

struct Ipv6 {
  using Entry = ip6t_entry;
  static constexpr std::string_view kProgram = "ip6tables-legacy";
  static constexpr Family kFamily = Family::kIpv6;
  static constexpr int kDomain = AF_INET6;
  static constexpr int kLevel = SOL_IPV6;

  static bool is_goto(const Entry& entry) { return (entry.ipv6.flags & IP6T_F_GOTO) != 0; }
  static void append_matches(Rule& rule, const Entry& entry) {
    append_header_matches(rule, entry.ipv6, 8);
  }
};

// The requests of both versions have the same numbers and layouts.
static_assert(sizeof(ipt_getinfo) == sizeof(ip6t_getinfo));
static_assert(sizeof(ipt_get_entries) == sizeof(ip6t_get_entries));

template <typename Version>
Rule convert_matches(std::string_view bytes) {
  const auto& entry = view_structure<typename Version::Entry>(bytes, 0);
  Rule rule;
  Version::append_matches(rule, entry);
  for (size_t offset = sizeof entry; offset < entry.target_offset;) {
    const auto& match = view_structure<xt_entry_match>(bytes, offset).u.user;
    append_extension_match(rule, match.name, match.revision,
                           bytes.substr(offset, match.match_size).substr(sizeof(xt_entry_match)));
    offset += match.match_size;
  }
  return rule;
}

/// `next_offset` is that of the following entry, to which a rule without a target leads.
template <typename Version>
Expression convert_target(std::string_view bytes, size_t next_offset,
                          const std::map<size_t, size_t>& chain_indexes) {
  const auto& entry = view_structure<typename Version::Entry>(bytes, 0);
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
    return Jump{chain->second, !Version::is_goto(entry)};
  }
  return verdict == XT_RETURN ? Statement::kReturn : Statement::kEffect;
}

/// False if the FORWARD chain of arptables-legacy has no rule, and accepts.
bool may_filter_forwarded_arp() {
  if (list_tables<arpt_get_entries>("/proc/thread-self/net/arp_tables_names", AF_INET, SOL_IP,
                                    ARPT_SO_GET_ENTRIES)
          .empty()) {
    return false;
  }
  const common::FileDescriptor socket = create_socket(AF_INET);
  arpt_getinfo info = {.name = "filter"};
  socklen_t size = sizeof info;
  if (::getsockopt(socket.get(), SOL_IP, ARPT_SO_GET_INFO, &info, &size) < 0 ||
      info.hook_entry[NF_ARP_FORWARD] != info.underflow[NF_ARP_FORWARD]) {
    return true;
  }
  std::string reply =
      make_bytes(arpt_get_entries{.name = "filter", .size = info.size}) + std::string(info.size, 0);
  size = reply.size();
  if (::getsockopt(socket.get(), SOL_IP, ARPT_SO_GET_ENTRIES, reply.data(), &size) < 0) {
    return true;
  }
  const size_t offset = sizeof(arpt_get_entries) + info.underflow[NF_ARP_FORWARD];
  return view_structure<xt_standard_target>(
             reply, offset + view_structure<arpt_entry>(reply, offset).target_offset)
             .verdict != -NF_ACCEPT - 1;
}

}  // namespace

template <typename Version>
LegacyTables::IpTable LegacyTables::read_ip_table(const std::string& name) {
  const common::FileDescriptor socket = create_socket(Version::kDomain);
  const std::string operation = fmt::format("read table {} of {}", name, Version::kProgram);
  ipt_getinfo info{};
  std::string reply;
  for (int result = -1; result < 0;) {
    name.copy(info.name, sizeof info.name - 1);
    socklen_t size = sizeof info;
    common::check_system_call(
        ::getsockopt(socket.get(), Version::kLevel, IPT_SO_GET_INFO, &info, &size), operation);
    ipt_get_entries request{.size = info.size};
    name.copy(request.name, sizeof request.name - 1);
    reply = make_bytes(request) + std::string(info.size, 0);
    size = reply.size();
    result = ::getsockopt(socket.get(), Version::kLevel, IPT_SO_GET_ENTRIES, reply.data(), &size);
    // The table has been replaced by one of another size.
    if (result < 0 && errno != EAGAIN) {
      common::throw_system_error(operation);
    }
  }
  IpTable table = {.entries = reply.substr(sizeof(ipt_get_entries))};
  for (uint32_t hook = 0; hook < NF_INET_NUMHOOKS; ++hook) {
    if ((info.valid_hooks >> hook & 1) != 0) {
      table.hooks[info.hook_entry[hook]] = static_cast<Hook>(hook);
    }
  }
  for (size_t offset = 0; offset < table.entries.size();) {
    auto& entry = *reinterpret_cast<typename Version::Entry*>(&table.entries[offset]);
    entry.counters = {};
    offset += entry.next_offset;
  }
  return table;
}

LegacyTables LegacyTables::read_from_kernel() {
  LegacyTables tables;
  for (const std::string& name : list_tables<ipt_get_entries>(
           "/proc/thread-self/net/ip_tables_names", AF_INET, SOL_IP, IPT_SO_GET_ENTRIES)) {
    tables.ipv4_tables_[name] = read_ip_table<Ipv4>(name);
  }
  for (const std::string& name : list_tables<ip6t_get_entries>(
           "/proc/thread-self/net/ip6_tables_names", AF_INET6, SOL_IPV6, IP6T_SO_GET_ENTRIES)) {
    tables.ipv6_tables_[name] = read_ip_table<Ipv6>(name);
  }
  tables.bridge_table_names_ = list_bridge_tables();
  tables.may_filter_arp_ = may_filter_forwarded_arp();
  return tables;
}

/// A chain of the user begins behind an entry with the error target. The last entry of a built-in
/// chain is its policy.
template <typename Version>
void LegacyTables::append_ip_chains(const std::string& name, const IpTable& table,
                                    Ruleset& ruleset) {
  constexpr std::array kHookNames = {"PREROUTING", "INPUT", "FORWARD", "OUTPUT", "POSTROUTING"};
  const size_t first_chain_index = ruleset.size();
  std::map<size_t, size_t> chain_indexes;
  /// The offset of each entry, and its chain's index.
  std::vector<std::pair<size_t, size_t>> entries;
  for (size_t offset = 0; offset < table.entries.size();) {
    const auto& entry = view_structure<typename Version::Entry>(table.entries, offset);
    const auto& target =
        view_structure<xt_entry_target>(table.entries, offset + entry.target_offset);
    if (const auto hook = table.hooks.find(offset); hook != table.hooks.end()) {
      ruleset.push_back({.description = fmt::format("chain {} of {}'s table {}",
                                                    kHookNames[static_cast<int>(hook->second)],
                                                    Version::kProgram, name),
                         .family = Version::kFamily,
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
    const size_t size = view_structure<typename Version::Entry>(table.entries, offset).next_offset;
    const std::string_view bytes = std::string_view(table.entries).substr(offset, size);
    Rule& rule = ruleset.at(chain_index).rules.emplace_back(convert_matches<Version>(bytes));
    rule.push_back(convert_target<Version>(bytes, offset + size, chain_indexes));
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
    append_ip_chains<Ipv4>(name, table, ruleset);
  }
  for (const auto& [name, table] : ipv6_tables_) {
    append_ip_chains<Ipv6>(name, table, ruleset);
  }
  for (const std::string& name : bridge_table_names_) {
    ruleset.push_back(make_opaque_chain(fmt::format("ebtables-legacy's table {}", name),
                                        Family::kBridge, Hook::kForward));
  }
  if (may_filter_arp_) {
    ruleset.push_back(
        make_opaque_chain("chain FORWARD of arptables-legacy", Family::kBridge, Hook::kForward));
  }
}

}  // namespace overlay::io::firewall
