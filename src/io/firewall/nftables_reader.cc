#include "io/firewall/nftables_reader.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <net/if.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <algorithm>
#include <map>

#include "io/firewall/extensions.h"
#include "io/nftables.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>

namespace overlay::io::firewall {
namespace {

/// A netlink attribute, or the attributes of a message. An absent one is empty.
class Attribute {
 public:
  Attribute() = default;
  explicit Attribute(const nlattr* attribute)
      : payload_(static_cast<const char*>(::nla_data(attribute)), ::nla_len(attribute)) {}
  explicit Attribute(const nlmsghdr* header)
      : payload_(reinterpret_cast<const char*>(::nlmsg_attrdata(header, sizeof(nfgenmsg))),
                 ::nlmsg_attrlen(header, sizeof(nfgenmsg))) {}

  explicit operator bool() const { return payload_.data() != nullptr; }
  Attribute operator[](int type) const {
    const nlattr* child = ::nla_find(get_first_child(), static_cast<int>(payload_.size()), type);
    return child != nullptr ? Attribute(child) : Attribute();
  }
  std::vector<Attribute> list_children() const {
    std::vector<Attribute> children;
    int size = static_cast<int>(payload_.size());
    for (const nlattr* child = get_first_child(); ::nla_ok(child, size) != 0;
         child = ::nla_next(child, &size)) {
      children.emplace_back(child);
    }
    return children;
  }
  std::string_view get_payload() const { return payload_; }
  std::string get_text() const { return std::string(payload_.substr(0, payload_.find('\0'))); }
  std::string get_value() const { return std::string((*this)[NFTA_DATA_VALUE].payload_); }
  uint32_t get_number() const {
    uint32_t number = 0;
    payload_.copy(reinterpret_cast<char*>(&number), sizeof number);
    return ntohl(number);
  }
  /// The offset of the register that it names.
  uint32_t get_register() const {
    const uint32_t number = get_number();
    return number < NFT_REG32_00 ? number * NFT_REG_SIZE
                                 : NFT_REG_SIZE + (number - NFT_REG32_00) * NFT_REG32_SIZE;
  }

 private:
  const nlattr* get_first_child() const { return reinterpret_cast<const nlattr*>(payload_.data()); }

  std::string_view payload_;
};

/// The table's name is attribute 1 of every message about a table or its contents.
std::string get_table_name(const Attribute& message) { return message[NFTA_TABLE_NAME].get_text(); }

bool is_own_table(std::string_view name) {
  return name == "overlayd" || name.starts_with("overlayd-") || name == "overlay_adopt" ||
         name.starts_with("overlay-adopt-");
}

const std::map<uint8_t, std::pair<Family, const char*>> kFamilies = {
    {NFPROTO_IPV4, {Family::kIpv4, "ip"}},
    {NFPROTO_IPV6, {Family::kIpv6, "ip6"}},
    {NFPROTO_INET, {Family::kInet, "inet"}},
    {NFPROTO_BRIDGE, {Family::kBridge, "bridge"}},
    {NFPROTO_NETDEV, {Family::kDevice, "netdev"}}};

Load convert_meta_load(uint32_t key) {
  switch (key) {
    case NFT_META_IIFNAME:
      return {Field::kInputName, 0, IFNAMSIZ};
    case NFT_META_OIFNAME:
      return {Field::kOutputName, 0, IFNAMSIZ};
    case NFT_META_IIF:
      return {Field::kInputIfindex, 0, sizeof(uint32_t)};
    case NFT_META_OIF:
      return {Field::kOutputIfindex, 0, sizeof(uint32_t)};
    case NFT_META_NFPROTO:
      return {Field::kFamily, 0, 1};
    case NFT_META_PROTOCOL:
      return {Field::kEtherType, 0, sizeof(uint16_t)};
    case NFT_META_L4PROTO:
      return {Field::kTransportProtocol, 0, 1};
    case NFT_META_MARK:
      return {Field::kMark, 0, sizeof(uint32_t)};
    case NFT_META_PKTTYPE:
      return {Field::kPacketType, 0, 1};
    default:
      return {Field::kUnknown, 0, kRegisterSpaceSize};
  }
}

/// Returns nothing unless the expression only fills a register.
std::optional<Load> convert_load(const std::string& name, const Attribute& data) {
  Load load = {Field::kUnknown, 0, kRegisterSpaceSize};
  Attribute destination;
  if (name == "meta") {
    load = convert_meta_load(data[NFTA_META_KEY].get_number());
    destination = data[NFTA_META_DREG];
  } else if (name == "payload") {
    const uint32_t base = data[NFTA_PAYLOAD_BASE].get_number();
    load = {Field::kUnknown, data[NFTA_PAYLOAD_OFFSET].get_number(),
            data[NFTA_PAYLOAD_LEN].get_number()};
    if (base == NFT_PAYLOAD_NETWORK_HEADER || base == NFT_PAYLOAD_TRANSPORT_HEADER) {
      load.field =
          base == NFT_PAYLOAD_NETWORK_HEADER ? Field::kNetworkHeader : Field::kTransportHeader;
    }
    destination = data[NFTA_PAYLOAD_DREG];
  } else if (name == "ct") {
    if (data[NFTA_CT_KEY].get_number() == NFT_CT_STATE) {
      load = {Field::kConnectionState, 0, sizeof(uint32_t)};
    }
    destination = data[NFTA_CT_DREG];
  } else if (name == "fib") {
    const uint32_t flags = data[NFTA_FIB_FLAGS].get_number();
    if (data[NFTA_FIB_RESULT].get_number() == NFT_FIB_RESULT_ADDRTYPE &&
        (flags == NFTA_FIB_F_SADDR || flags == NFTA_FIB_F_DADDR)) {
      load = {flags == NFTA_FIB_F_SADDR ? Field::kSourceType : Field::kDestinationType, 0,
              sizeof(uint32_t)};
    }
    destination = data[NFTA_FIB_DREG];
  } else if (name == "exthdr") {
    destination = data[NFTA_EXTHDR_DREG];
  } else if (name == "byteorder") {
    destination = data[NFTA_BYTEORDER_DREG];
  } else if (name == "numgen") {
    destination = data[NFTA_NG_DREG];
  } else if (name == "hash") {
    destination = data[NFTA_HASH_DREG];
  } else if (name == "immediate" && data[NFTA_IMMEDIATE_DREG].get_number() != NFT_REG_VERDICT) {
    destination = data[NFTA_IMMEDIATE_DREG];
  } else if (name == "bitwise" && data[NFTA_BITWISE_OP].get_number() != NFT_BITWISE_BOOL) {
    destination = data[NFTA_BITWISE_DREG];
  }
  load.destination = destination.get_register();
  return destination ? std::optional(load) : std::nullopt;
}

Match convert_comparison(const Attribute& data) {
  const std::string value = data[NFTA_CMP_DATA].get_value();
  const uint32_t operation = data[NFTA_CMP_OP].get_number();
  Range range = {value, value};
  if (operation == NFT_CMP_LTE || operation == NFT_CMP_GT) {
    range.first.assign(value.size(), 0);
  } else if (operation == NFT_CMP_GTE || operation == NFT_CMP_LT) {
    range.last.assign(value.size(), '\xff');
  }
  return {{range},
          operation == NFT_CMP_NEQ || operation == NFT_CMP_GT || operation == NFT_CMP_LT,
          data[NFTA_CMP_SREG].get_register()};
}

std::string decrement_number(std::string number) {
  for (auto byte = number.rbegin(); byte != number.rend() && (*byte)-- == 0; ++byte) {
  }
  return number;
}

class Reader {
 public:
  Reader(nl_sock* socket, Ruleset& ruleset) : socket_(socket), ruleset_(ruleset) {}

  void read_chains() {
    dump_objects(NFT_MSG_GETTABLE, [&](uint8_t family, const Attribute& table) {
      if (kFamilies.contains(family) && !is_own_table(get_table_name(table)) &&
          (table[NFTA_TABLE_FLAGS].get_number() & NFT_TABLE_F_DORMANT) == 0) {
        tables_[{family, get_table_name(table)}];
      }
    });
    if (tables_.empty()) {
      return;
    }
    dump_contents(NFT_MSG_GETCHAIN, &Reader::add_chain);
    dump_contents(NFT_MSG_GETSET, &Reader::add_set);
    for (auto& [key, table] : tables_) {
      for (auto& [name, set] : table.sets) {
        read_elements(key, table, name, set);
      }
    }
    dump_contents(NFT_MSG_GETRULE, &Reader::add_rule);
  }

 private:
  using TableKey = std::pair<uint8_t, std::string>;

  struct Element {
    Range range;
    /// In a verdict map.
    std::optional<Expression> verdict;
  };

  /// Only the sets whose elements change by transactions alone, and have one range each.
  struct Set {
    bool has_intervals = false;
    std::vector<Element> elements;
  };

  struct Table {
    std::map<std::string, size_t> chain_indexes;
    std::map<std::string, Set> sets;
  };

  void run_dump(const nftables::Message& request,
                const std::function<void(uint8_t, const Attribute&)>& visit) {
    constexpr std::string_view kOperation = "list the nftables rules";
    const int result = run_query(socket_, request, [&](nlmsghdr* header) {
      visit(static_cast<const nfgenmsg*>(::nlmsg_data(header))->nfgen_family, Attribute(header));
    });
    if (result != -NLE_OBJ_NOTFOUND) {
      check_dump_result(result, kOperation);
    }
  }

  void dump_objects(int command, const std::function<void(uint8_t, const Attribute&)>& visit) {
    run_dump(nftables::make_command(command, NLM_F_DUMP, NFPROTO_UNSPEC), visit);
  }

  void dump_contents(int command, void (Reader::*add)(uint8_t, Table&, const Attribute&)) {
    dump_objects(command, [&](uint8_t family, const Attribute& message) {
      if (const auto table = tables_.find({family, get_table_name(message)});
          table != tables_.end()) {
        (this->*add)(family, table->second, message);
      }
    });
  }

  void add_chain(uint8_t family, Table& table, const Attribute& message) {
    const std::string name = message[NFTA_CHAIN_NAME].get_text();
    table.chain_indexes[name] = ruleset_.size();
    Chain& chain = ruleset_.emplace_back();
    chain.description = fmt::format("chain {} of table {} {}", name, kFamilies.at(family).second,
                                    get_table_name(message));
    chain.family = kFamilies.at(family).first;
    const Attribute hook = message[NFTA_CHAIN_HOOK];
    if (!hook) {
      return;
    }
    const uint32_t number = hook[NFTA_HOOK_HOOKNUM].get_number();
    if (family == NFPROTO_NETDEV) {
      chain.hook = number == NF_NETDEV_INGRESS ? Hook::kIngress : Hook::kEgress;
    } else {
      chain.hook = static_cast<Hook>(number);
    }
    chain.priority = static_cast<int>(hook[NFTA_HOOK_PRIORITY].get_number());
    chain.drops_by_default = message[NFTA_CHAIN_POLICY].get_number() == NF_DROP;
    for (const Attribute& device : hook[NFTA_HOOK_DEVS].list_children()) {
      chain.device_names.push_back(device.get_text());
    }
    if (const Attribute device = hook[NFTA_HOOK_DEV]) {
      chain.device_names.push_back(device.get_text());
    }
  }

  // NOLINTNEXTLINE(readability-convert-member-functions-to-static): for dump_contents().
  void add_set(uint8_t /*family*/, Table& table, const Attribute& message) {
    const uint32_t flags = message[NFTA_SET_FLAGS].get_number();
    const bool has_intervals = (flags & NFT_SET_INTERVAL) != 0;
    if ((flags & (NFT_SET_EVAL | NFT_SET_TIMEOUT | NFT_SET_EXPR)) == 0 && !message[NFTA_SET_EXPR] &&
        !(has_intervals && (flags & NFT_SET_CONCAT) != 0)) {
      table.sets[message[NFTA_SET_NAME].get_text()].has_intervals = has_intervals;
    }
  }

  void read_elements(const TableKey& key, Table& table, const std::string& name, Set& set) {
    const nftables::Message request =
        nftables::make_command(NFT_MSG_GETSETELEM, NLM_F_DUMP, key.first);
    ::nla_put_string(request.get(), NFTA_SET_ELEM_LIST_TABLE, key.second.c_str());
    ::nla_put_string(request.get(), NFTA_SET_ELEM_LIST_SET, name.c_str());
    std::vector<std::string> interval_ends;
    run_dump(request, [&](uint8_t, const Attribute& message) {
      for (const Attribute& element : message[NFTA_SET_ELEM_LIST_ELEMENTS].list_children()) {
        std::string value = element[NFTA_SET_ELEM_KEY].get_value();
        if ((element[NFTA_SET_ELEM_FLAGS].get_number() & NFT_SET_ELEM_INTERVAL_END) != 0) {
          interval_ends.push_back(std::move(value));
        } else {
          set.elements.push_back(
              {{value, value}, convert_verdict(table, element[NFTA_SET_ELEM_DATA])});
        }
      }
    });
    std::ranges::sort(interval_ends);
    for (Element& element : set.elements) {
      if (set.has_intervals) {
        const auto end = std::ranges::upper_bound(interval_ends, element.range.first);
        element.range.last = end != interval_ends.end()
                                 ? decrement_number(*end)
                                 : std::string(element.range.first.size(), '\xff');
      }
    }
  }

  /// Returns nothing for `continue`, and for data that is no verdict.
  static std::optional<Expression> convert_verdict(const Table& table, const Attribute& data) {
    const Attribute verdict = data[NFTA_DATA_VERDICT];
    const auto code = static_cast<int>(verdict[NFTA_VERDICT_CODE].get_number());
    const auto chain = table.chain_indexes.find(verdict[NFTA_VERDICT_CHAIN].get_text());
    if (!verdict || code == NFT_CONTINUE) {
      return std::nullopt;
    }
    if ((code == NFT_JUMP || code == NFT_GOTO) && chain != table.chain_indexes.end()) {
      return Jump{chain->second, code == NFT_JUMP};
    }
    if (code == NF_ACCEPT || code == NF_DROP) {
      return code == NF_ACCEPT ? Statement::kAccept : Statement::kDrop;
    }
    return code == NFT_RETURN ? Statement::kReturn : Statement::kEffect;
  }

  void add_rule(uint8_t /*family*/, Table& table, const Attribute& message) {
    const auto chain = table.chain_indexes.find(message[NFTA_RULE_CHAIN].get_text());
    if (chain == table.chain_indexes.end()) {
      return;
    }
    std::vector<Rule>& rules = ruleset_[chain->second].rules;
    Rule rule;
    for (const Attribute& expression : message[NFTA_RULE_EXPRESSIONS].list_children()) {
      const std::string name = expression[NFTA_EXPR_NAME].get_text();
      const Attribute data = expression[NFTA_EXPR_DATA];
      if (name != "lookup") {
        append_expression(rule, table, name, data);
      } else if (!append_lookup(rule, table, data, rules)) {
        return;
      }
    }
    rules.push_back(std::move(rule));
  }

  /// A verdict map ends `rule`, and becomes one of `rules` for each element. Then returns false.
  static bool append_lookup(Rule& rule, const Table& table, const Attribute& data,
                            std::vector<Rule>& rules) {
    const auto set = table.sets.find(data[NFTA_LOOKUP_SET].get_text());
    const Attribute destination = data[NFTA_LOOKUP_DREG];
    const bool is_verdict_map = destination && destination.get_number() == NFT_REG_VERDICT;
    Match match = {.is_inverted = (data[NFTA_LOOKUP_FLAGS].get_number() & NFT_LOOKUP_F_INV) != 0,
                   .source = data[NFTA_LOOKUP_SREG].get_register()};
    // The element `*` has no key.
    if (set == table.sets.end() ||
        std::ranges::any_of(set->second.elements,
                            [](const Element& element) { return element.range.first.empty(); })) {
      rule.emplace_back(is_verdict_map ? Statement::kEffect : Statement::kUnknownMatch);
    } else if (is_verdict_map) {
      for (const Element& element : set->second.elements) {
        if (element.verdict) {
          match.ranges = {element.range};
          Rule& branch = rules.emplace_back(rule);
          branch.insert(branch.end(), {match, *element.verdict});
        }
      }
      return false;
    } else {
      for (const Element& element : set->second.elements) {
        match.ranges.push_back(element.range);
      }
      rule.emplace_back(std::move(match));
    }
    if (destination) {
      rule.emplace_back(Load{Field::kUnknown, 0, kRegisterSpaceSize, destination.get_register()});
    }
    return true;
  }

  static void append_expression(Rule& rule, const Table& table, const std::string& name,
                                const Attribute& data) {
    if (const std::optional<Load> load = convert_load(name, data)) {
      rule.emplace_back(*load);
    } else if (name == "cmp") {
      rule.emplace_back(convert_comparison(data));
    } else if (name == "range") {
      rule.emplace_back(
          Match{{{data[NFTA_RANGE_FROM_DATA].get_value(), data[NFTA_RANGE_TO_DATA].get_value()}},
                data[NFTA_RANGE_OP].get_number() == NFT_RANGE_NEQ,
                data[NFTA_RANGE_SREG].get_register()});
    } else if (name == "bitwise") {
      rule.emplace_back(
          Bitwise{data[NFTA_BITWISE_MASK].get_value(), data[NFTA_BITWISE_XOR].get_value(),
                  data[NFTA_BITWISE_SREG].get_register(), data[NFTA_BITWISE_DREG].get_register()});
    } else if (name == "immediate") {
      if (std::optional<Expression> verdict = convert_verdict(table, data[NFTA_IMMEDIATE_DATA])) {
        rule.push_back(*std::move(verdict));
      }
    } else if (name == "match") {
      append_extension_match(rule, data[NFTA_MATCH_NAME].get_text(),
                             data[NFTA_MATCH_REV].get_number(),
                             data[NFTA_MATCH_INFO].get_payload());
    } else if (name == "target") {
      rule.emplace_back(convert_extension_target(data[NFTA_TARGET_NAME].get_text(),
                                                 data[NFTA_TARGET_INFO].get_payload()));
    } else if (name == "counter") {
      rule.emplace_back(Statement::kCount);
    } else if (name == "notrack") {
      rule.emplace_back(Statement::kDisableTracking);
    } else {
      rule.emplace_back(name == "limit" ? Statement::kUnknownMatch : Statement::kEffect);
    }
  }

  nl_sock* socket_;
  Ruleset& ruleset_;
  std::map<TableKey, Table> tables_;
};

}  // namespace

Ruleset NftablesMonitor::read_chains() {
  // After a failure, the socket may still have the rest of a dump.
  NetlinkSocket socket = query_socket_ ? std::move(query_socket_) : nftables::open_rule_socket();
  Ruleset ruleset;
  Reader(socket.get(), ruleset).read_chains();
  query_socket_ = std::move(socket);
  return ruleset;
}

NftablesMonitor::NftablesMonitor() {
  ::nl_socket_disable_seq_check(socket_.get());
  ::nl_socket_set_nonblocking(socket_.get());
  check_netlink_result(::nl_socket_add_membership(socket_.get(), NFNLGRP_NFTABLES),
                       "subscribe to nftables changes");
}

bool NftablesMonitor::consume_changes() {
  bool has_changed = false;
  const auto read_notification = [&](nlmsghdr* header) {
    has_changed |= NFNL_MSG_TYPE(header->nlmsg_type) != NFT_MSG_NEWGEN &&
                   !is_own_table(get_table_name(Attribute(header)));
  };
  int result = 0;
  while (result >= 0) {
    result = receive_messages(socket_.get(), read_notification);
  }
  return has_changed || result != -NLE_AGAIN;
}

}  // namespace overlay::io::firewall
