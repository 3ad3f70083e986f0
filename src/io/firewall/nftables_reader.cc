#include "io/firewall/nftables_reader.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <algorithm>
#include <map>

#include "io/firewall/extensions.h"
#include "io/nftables.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_conntrack_tuple_common.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>

namespace overlay::io::firewall {
namespace {

/// A netlink attribute, or the attributes of a message. An absent one is empty.
class Attribute {
 public:
  Attribute() = default;
  explicit Attribute(std::string_view payload) : payload_(payload) {}
  explicit Attribute(const nlattr* attribute)
      : payload_(static_cast<const char*>(::nla_data(attribute)), ::nla_len(attribute)),
        type_(::nla_type(attribute)) {}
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
  bool has_child_above(int max_type) const {
    return std::ranges::any_of(list_children(),
                               [&](const Attribute& child) { return child.type_ > max_type; });
  }
  int get_type() const { return type_; }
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
  int type_ = 0;
};

/// Debian 12's headers lack NFTA_DEVICE_PREFIX.
constexpr int kDevicePrefixAttribute = 2;
/// Linux walks a set from its start for each part of a dump, which takes 6 s for 400,000 elements.
constexpr size_t kMaxSetSize = 8192;

/// The expressions that are understood, each with the last of its attributes that is.
const std::map<std::string, int> kLastAttributes = {{"bitwise", NFTA_BITWISE_DATA},
                                                    {"byteorder", NFTA_BYTEORDER_SIZE},
                                                    {"cmp", NFTA_CMP_DATA},
                                                    {"counter", NFTA_COUNTER_PAD},
                                                    {"ct", NFTA_CT_SREG},
                                                    {"exthdr", NFTA_EXTHDR_SREG},
                                                    {"fib", NFTA_FIB_FLAGS},
                                                    {"hash", NFTA_HASH_TYPE},
                                                    {"immediate", NFTA_IMMEDIATE_DATA},
                                                    {"limit", NFTA_LIMIT_PAD},
                                                    {"lookup", NFTA_LOOKUP_FLAGS},
                                                    {"match", NFTA_MATCH_INFO},
                                                    {"meta", NFTA_META_SREG},
                                                    {"notrack", 0},
                                                    {"numgen", NFTA_NG_OFFSET},
                                                    {"payload", NFTA_PAYLOAD_CSUM_FLAGS},
                                                    {"range", NFTA_RANGE_TO_DATA},
                                                    {"target", NFTA_TARGET_INFO}};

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
    case NFT_META_BRI_IIFNAME:
      return {Field::kInputBridgeName, 0, IFNAMSIZ};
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
    } else if (base == NFT_PAYLOAD_LL_HEADER) {
      load.field = Field::kLinkHeader;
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

/// Returns nothing, which stands for all devices, if an attribute is not understood.
std::vector<DevicePattern> convert_devices(const Attribute& hook) {
  std::vector<DevicePattern> devices;
  for (const Attribute& device : hook[NFTA_HOOK_DEVS].list_children()) {
    devices.push_back({device.get_text(), device.get_type() == kDevicePrefixAttribute});
  }
  if (const Attribute device = hook[NFTA_HOOK_DEV]) {
    devices.push_back({device.get_text()});
  }
  if (hook.has_child_above(NFTA_HOOK_DEVS) ||
      hook[NFTA_HOOK_DEVS].has_child_above(kDevicePrefixAttribute)) {
    devices.clear();
  }
  return devices;
}

bool ends_with_address_load(const Rule& rule, uint32_t destination) {
  const Load* load = rule.empty() ? nullptr : std::get_if<Load>(&rule.back());
  return load != nullptr && load->field == Field::kNetworkHeader &&
         load->destination == destination && load->size == sizeof(in_addr) &&
         (load->offset == offsetof(iphdr, saddr) || load->offset == offsetof(iphdr, daddr));
}

class Reader {
 public:
  /// It replaces `socket` in order to end a dump early.
  Reader(NetlinkSocket& socket, Ruleset& ruleset) : socket_(socket), ruleset_(ruleset) {}

  void read_chains() {
    dump_objects(NFT_MSG_GETTABLE, [&](uint8_t family, const Attribute& table) {
      // The ARP family has no hook for forwarded frames.
      if (family == NFPROTO_ARP || is_own_table(get_table_name(table))) {
        return;
      }
      if (!kFamilies.contains(family)) {
        throw std::runtime_error(
            fmt::format("interpret family {} of table {}", family, get_table_name(table)));
      }
      tables_[{family, get_table_name(table)}].is_dormant =
          (table[NFTA_TABLE_FLAGS].get_number() & NFT_TABLE_F_DORMANT) != 0;
    });
    if (tables_.empty()) {
      return;
    }
    dump_contents(NFT_MSG_GETCHAIN, &Reader::add_chain);
    dump_contents(NFT_MSG_GETSET, &Reader::add_set);
    dump_contents(NFT_MSG_GETRULE, &Reader::store_rule);
    for (auto& [key, table] : tables_) {
      for (auto& [name, set] : table.sets) {
        if (set.is_known && set.has_lookup) {
          read_elements(key, table, name, set);
        }
      }
      for (const std::string& message : table.rule_messages) {
        add_rule(table, Attribute(message));
      }
    }
  }

 private:
  using TableKey = std::pair<uint8_t, std::string>;

  struct Element {
    Range range;
    /// In a verdict map.
    std::optional<Expression> verdict;
    /// In another map.
    std::string data;
  };

  struct Set {
    /// Its elements change by transactions alone, have one range each, and are all in `elements`.
    bool is_known = false;
    bool has_intervals = false;
    /// A lookup runs them, and they can count or limit.
    bool has_expressions = false;
    bool has_lookup = false;
    uint32_t key_size = 0;
    std::vector<Element> elements;
  };

  struct Table {
    /// Its rules still turn connection tracking on.
    bool is_dormant = false;
    std::map<std::string, size_t> chain_indexes;
    std::map<std::string, Set> sets;
    std::vector<std::string> rule_messages;
  };

  void run_dump(const nftables::Message& request,
                const std::function<void(uint8_t, const Attribute&)>& visit) {
    constexpr std::string_view kOperation = "list the nftables rules";
    std::exception_ptr error;
    const int result = run_query(socket_.get(), request, [&](nlmsghdr* header) {
      // No exception may unwind libnl.
      try {
        visit(static_cast<const nfgenmsg*>(::nlmsg_data(header))->nfgen_family, Attribute(header));
      } catch (const std::runtime_error&) {
        error = std::current_exception();
      }
    });
    if (error) {
      std::rethrow_exception(error);
    }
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
    chain.name = name;
    chain.table_name = get_table_name(message);
    chain.family = kFamilies.at(family).first;
    const Attribute hook = message[NFTA_CHAIN_HOOK];
    if (!hook || table.is_dormant) {
      return;
    }
    const uint32_t number = hook[NFTA_HOOK_HOOKNUM].get_number();
    if (number > (family == NFPROTO_NETDEV ? +NF_NETDEV_EGRESS : +NF_INET_INGRESS)) {
      throw std::runtime_error(fmt::format("interpret hook {} of {}", number, chain.description));
    }
    if (family == NFPROTO_NETDEV) {
      chain.hook = number == NF_NETDEV_INGRESS ? Hook::kIngress : Hook::kEgress;
    } else {
      chain.hook = static_cast<Hook>(number);
    }
    chain.priority = static_cast<int>(hook[NFTA_HOOK_PRIORITY].get_number());
    chain.drops_by_default = message[NFTA_CHAIN_POLICY].get_number() != NF_ACCEPT;
    chain.devices = convert_devices(hook);
  }

  // NOLINTNEXTLINE(readability-convert-member-functions-to-static): for dump_contents().
  void add_set(uint8_t /*family*/, Table& table, const Attribute& message) {
    const uint32_t flags = message[NFTA_SET_FLAGS].get_number();
    constexpr uint32_t kKnownFlags =
        NFT_SET_ANONYMOUS | NFT_SET_CONSTANT | NFT_SET_INTERVAL | NFT_SET_MAP | NFT_SET_CONCAT;
    Set& set = table.sets[message[NFTA_SET_NAME].get_text()];
    set.has_intervals = (flags & NFT_SET_INTERVAL) != 0;
    set.has_expressions = message[NFTA_SET_EXPR] || message[NFTA_SET_EXPRESSIONS];
    set.key_size = message[NFTA_SET_KEY_LEN].get_number();
    set.is_known = (flags & ~kKnownFlags) == 0 && !set.has_expressions &&
                   (!set.has_intervals || (flags & NFT_SET_CONCAT) == 0);
  }

  // NOLINTNEXTLINE(readability-convert-member-functions-to-static): for dump_contents().
  void store_rule(uint8_t /*family*/, Table& table, const Attribute& message) {
    table.rule_messages.emplace_back(message.get_payload());
    for (const Attribute& expression : message[NFTA_RULE_EXPRESSIONS].list_children()) {
      const std::string name = expression[NFTA_EXPR_NAME].get_text();
      const Attribute data = expression[NFTA_EXPR_DATA];
      if (name == "lookup") {
        table.sets[data[NFTA_LOOKUP_SET].get_text()].has_lookup = true;
      } else if (name == "dynset") {
        // Linux announces no change that a packet makes, and requires no flag for it.
        table.sets[data[NFTA_DYNSET_SET_NAME].get_text()].is_known = false;
      }
    }
  }

  void read_elements(const TableKey& key, Table& table, const std::string& name, Set& set) {
    const nftables::Message request =
        nftables::make_command(NFT_MSG_GETSETELEM, NLM_F_DUMP, key.first);
    ::nla_put_string(request.get(), NFTA_SET_ELEM_LIST_TABLE, key.second.c_str());
    ::nla_put_string(request.get(), NFTA_SET_ELEM_LIST_SET, name.c_str());
    std::vector<std::string> interval_ends;
    // libnl calls this before each message.
    ::nl_socket_modify_cb(
        socket_.get(), NL_CB_MSG_IN, NL_CB_CUSTOM,
        [](nl_msg*, void* argument) -> int {
          return static_cast<Set*>(argument)->elements.size() > kMaxSetSize ? NL_STOP : NL_OK;
        },
        &set);
    run_dump(request, [&](uint8_t, const Attribute& message) {
      for (const Attribute& element : message[NFTA_SET_ELEM_LIST_ELEMENTS].list_children()) {
        std::string value = element[NFTA_SET_ELEM_KEY].get_value();
        set.has_expressions |= element[NFTA_SET_ELEM_EXPR] || element[NFTA_SET_ELEM_EXPRESSIONS];
        // The element `*` has no key.
        set.is_known &= !value.empty() && !set.has_expressions &&
                        !element.has_child_above(NFTA_SET_ELEM_USERDATA);
        if ((element[NFTA_SET_ELEM_FLAGS].get_number() & NFT_SET_ELEM_INTERVAL_END) != 0) {
          interval_ends.push_back(std::move(value));
        } else {
          set.elements.push_back({{value, value},
                                  convert_verdict(table, element[NFTA_SET_ELEM_DATA]),
                                  element[NFTA_SET_ELEM_DATA].get_value()});
        }
      }
    });
    ::nl_socket_modify_cb(socket_.get(), NL_CB_MSG_IN, NL_CB_DEFAULT, nullptr, nullptr);
    if (set.elements.size() > kMaxSetSize) {
      set.is_known = false;
      socket_ = nftables::open_rule_socket();
    }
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

  void add_rule(Table& table, const Attribute& message) {
    const auto chain = table.chain_indexes.find(message[NFTA_RULE_CHAIN].get_text());
    if (chain == table.chain_indexes.end()) {
      return;
    }
    std::vector<Rule>& rules = ruleset_[chain->second].rules;
    Rule rule;
    for (const Attribute& expression : message[NFTA_RULE_EXPRESSIONS].list_children()) {
      const std::string name = expression[NFTA_EXPR_NAME].get_text();
      const Attribute data = expression[NFTA_EXPR_DATA];
      ruleset_[chain->second].uses_tracking |= name == "ct" || name == "connlimit";
      if (const auto last = kLastAttributes.find(name);
          last == kLastAttributes.end() || data.has_child_above(last->second)) {
        rule.emplace_back(name == "reject" ? Statement::kReject : Statement::kEffect);
      } else if (name != "lookup") {
        append_expression(rule, table, name, data);
      } else if (!append_lookup(rule, table, data, rules)) {
        return;
      }
    }
    rules.push_back(std::move(rule));
  }

  /// A verdict map ends `rule`, and becomes one of `rules` for each element. Then returns false.
  bool append_lookup(Rule& rule, const Table& table, const Attribute& data,
                     std::vector<Rule>& rules) {
    const Set& set = table.sets.at(data[NFTA_LOOKUP_SET].get_text());
    const Attribute destination = data[NFTA_LOOKUP_DREG];
    const bool is_verdict_map = destination && destination.get_number() == NFT_REG_VERDICT;
    Match match = {.is_inverted = (data[NFTA_LOOKUP_FLAGS].get_number() & NFT_LOOKUP_F_INV) != 0,
                   .source = data[NFTA_LOOKUP_SREG].get_register()};
    if (!set.is_known && is_verdict_map) {
      rule.emplace_back(Statement::kEffect);
    } else if (set.has_expressions) {
      rule.insert(rule.end(), {Statement::kUnknownMatch, Statement::kCount});
    } else if (!set.is_known && set.key_size == sizeof(in_addr) &&
               ends_with_address_load(rule, match.source)) {
      rule.emplace_back(Load{Field::kAddressLookups, address_lookup_count_++, 1, kScratchRegister});
      rule.emplace_back(
          Match{{{make_bytes(true), make_bytes(true)}}, match.is_inverted, kScratchRegister});
    } else if (!set.is_known) {
      rule.emplace_back(Statement::kUnknownMatch);
    } else if (is_verdict_map) {
      for (const Element& element : set.elements) {
        if (element.verdict) {
          match.ranges = {element.range};
          Rule& branch = rules.emplace_back(rule);
          branch.insert(branch.end(), {match, *element.verdict});
        }
      }
      return false;
    } else {
      Mapping mapping = {.source = match.source, .destination = destination.get_register()};
      for (const Element& element : set.elements) {
        match.ranges.push_back(element.range);
        if (destination) {
          mapping.values.emplace_back(element.range, element.data);
        }
      }
      rule.emplace_back(std::move(match));
      if (destination) {
        rule.emplace_back(std::move(mapping));
      }
      return true;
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
    } else if (name == "ct" && data[NFTA_CT_KEY].get_number() == NFT_CT_ZONE &&
               data[NFTA_CT_DIRECTION].get_payload() != make_bytes(uint8_t{IP_CT_DIR_REPLY})) {
      rule.emplace_back(ZoneStore{data[NFTA_CT_SREG].get_register()});
    } else if (name == "immediate" && data[NFTA_IMMEDIATE_DREG].get_number() != NFT_REG_VERDICT) {
      rule.emplace_back(Constant{data[NFTA_IMMEDIATE_DATA].get_value(),
                                 data[NFTA_IMMEDIATE_DREG].get_register()});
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

  NetlinkSocket& socket_;
  Ruleset& ruleset_;
  uint32_t address_lookup_count_ = 0;
  std::map<TableKey, Table> tables_;
};

}  // namespace

Ruleset NftablesMonitor::read_chains() {
  // After a failure, the socket may still have the rest of a dump.
  NetlinkSocket socket = query_socket_ ? std::move(query_socket_) : nftables::open_rule_socket();
  Ruleset ruleset;
  Reader(socket, ruleset).read_chains();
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
