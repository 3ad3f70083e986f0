#include "io/bridge_port_filter.h"

#include <netlink/attr.h>
#include <netlink/msg.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "io/nftables.h"
#include "wire/bytes.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace overlay::io {
namespace {

using namespace nftables;

constexpr const char* kTableName = "overlayd";
constexpr const char* kAttachedSet = "ports";
constexpr const char* kExemptSet = "exempt_ports";
/// The rules fill it with the unattached ports of the attached ports' bridges.
constexpr const char* kNewPortSet = "new_ports";
/// The rules add the new ports of other bridges to it.
constexpr const char* kOtherPortSet = "other_ports";
/// The rules fill it with the unattached ports that have sent from an address in kAbsentMacSet.
constexpr const char* kGuestPortSet = "guest_ports";
/// The same for kGuestMacSet, and the ports that overlayd has not listed yet.
constexpr const char* kNewGuestPortSet = "new_guest_ports";
constexpr const char* kAbsentMacSet = "absent_macs";
constexpr const char* kGuestMacSet = "guest_macs";
constexpr const char* kFurtherMacSet = "further_macs";
constexpr const char* kListedMacSet = "listed_macs";
constexpr const char* kTrunkPortSet = "trunk_ports";
/// The ports that overlayd has put into kOtherPortSet and not into kTrunkPortSet.
constexpr const char* kOtherTapSet = "other_taps";
/// The rules fill it with the unknown ports that have lost a frame to or from kOtherTapSet.
constexpr const char* kProbedPortSet = "probed_ports";
/// The destinations of the frames with which every IP stack announces itself.
constexpr const char* kFloodMacSet = "flood_macs";
constexpr uint64_t kBroadcastMac = 0xffffffffffff;
constexpr uint64_t kMldReportMac = 0x333300000016;

struct Chain {
  const char* name;
  uint32_t hook;
};

/// NF_BR_LOCAL_IN and NF_BR_FORWARD, whose header conflicts with the C library's.
constexpr Chain kInputChain = {"input", 1};
constexpr Chain kForwardChain = {"forward", 2};
/// The types by which the nft program prints a key as an interface or as a MAC address.
constexpr uint32_t kIfindexType = 20;
constexpr uint32_t kMacType = 9;
constexpr uint32_t kMacSize = 6;
/// A message has one page.
constexpr size_t kElementsPerMessage = 200;
constexpr int kSocketBufferSize = 1 << 20;
constexpr int kMonitorBufferSize = 4 << 20;

/// The first attribute of every command is the table's name.
nl_msg* add_command(std::vector<Message>& commands, int command, int flags) {
  nl_msg* message = commands.emplace_back(make_command(command, flags, NFPROTO_BRIDGE)).get();
  ::nla_put_string(message, NFTA_TABLE_NAME, kTableName);
  return message;
}

/// Creates the set if it is missing, and replaces its elements.
template <typename Key>
void add_set_commands(std::vector<Message>& commands, const char* name, const std::set<Key>& keys,
                      uint32_t flags = 0) {
  constexpr bool kIsMac = std::is_same_v<Key, uint64_t>;
  nl_msg* message = add_command(commands, NFT_MSG_NEWSET, NLM_F_CREATE);
  ::nla_put_string(message, NFTA_SET_NAME, name);
  put_number(message, NFTA_SET_FLAGS, flags);
  put_number(message, NFTA_SET_KEY_TYPE, kIsMac ? kMacType : kIfindexType);
  put_number(message, NFTA_SET_KEY_LEN, kIsMac ? kMacSize : sizeof(Key));
  put_number(message, NFTA_SET_ID, commands.size());
  // The nft program's record of the keys' byte order: 1 for the host's, and 2 for big-endian.
  struct [[gnu::packed]] {
    uint8_t type = 0;
    uint8_t size = sizeof(uint32_t);
    uint32_t byte_order = kIsMac ? 2 : 1;
  } const user_data;
  ::nla_put(message, NFTA_SET_USERDATA, sizeof user_data, &user_data);

  const auto put_key = [&](Key key) {
    if constexpr (kIsMac) {
      std::array<uint8_t, kMacSize> bytes{};
      wire::store_mac(bytes.data(), key);
      ::nla_put(message, NFTA_DATA_VALUE, bytes.size(), bytes.data());
    } else {
      ::nla_put_u32(message, NFTA_DATA_VALUE, key);
    }
  };
  ::nla_put_string(add_command(commands, NFT_MSG_DELSETELEM, 0), NFTA_SET_ELEM_LIST_SET, name);
  for (auto key = keys.begin(); key != keys.end();) {
    message = add_command(commands, NFT_MSG_NEWSETELEM, NLM_F_CREATE);
    ::nla_put_string(message, NFTA_SET_ELEM_LIST_SET, name);
    put_nested(message, NFTA_SET_ELEM_LIST_ELEMENTS, [&] {
      for (size_t count = 0; count < kElementsPerMessage && key != keys.end(); ++count) {
        put_nested(message, NFTA_LIST_ELEM,
                   [&] { put_nested(message, NFTA_SET_ELEM_KEY, [&] { put_key(*key++); }); });
      }
    });
  }
}

enum class Field : uint8_t { kInputPort, kOutputPort, kSourceMac, kDestinationMac };
enum class Operation : uint8_t { kIsIn, kIsNotIn, kAddTo };

struct SetExpression {
  Field field;
  Operation operation;
  const char* set_name;
};

void put_set_expression(nl_msg* message, const SetExpression& expression) {
  if (expression.field == Field::kSourceMac || expression.field == Field::kDestinationMac) {
    put_expression(message, "payload", [&] {
      put_number(message, NFTA_PAYLOAD_BASE, NFT_PAYLOAD_LL_HEADER);
      put_number(message, NFTA_PAYLOAD_OFFSET,
                 expression.field == Field::kSourceMac ? kMacSize : 0);
      put_number(message, NFTA_PAYLOAD_LEN, kMacSize);
      put_number(message, NFTA_PAYLOAD_DREG, NFT_REG_1);
    });
  } else {
    put_expression(message, "meta", [&] {
      put_number(message, NFTA_META_KEY,
                 expression.field == Field::kInputPort ? NFT_META_IIF : NFT_META_OIF);
      put_number(message, NFTA_META_DREG, NFT_REG_1);
    });
  }
  if (expression.operation == Operation::kAddTo) {
    put_expression(message, "dynset", [&] {
      ::nla_put_string(message, NFTA_DYNSET_SET_NAME, expression.set_name);
      put_number(message, NFTA_DYNSET_OP, NFT_DYNSET_OP_ADD);
      put_number(message, NFTA_DYNSET_SREG_KEY, NFT_REG_1);
    });
  } else {
    put_expression(message, "lookup", [&] {
      ::nla_put_string(message, NFTA_LOOKUP_SET, expression.set_name);
      put_number(message, NFTA_LOOKUP_SREG, NFT_REG_1);
      put_number(message, NFTA_LOOKUP_FLAGS,
                 expression.operation == Operation::kIsNotIn ? NFT_LOOKUP_F_INV : 0);
    });
  }
}

void add_rule_command(std::vector<Message>& commands, const Chain& chain,
                      std::initializer_list<SetExpression> expressions, int verdict) {
  nl_msg* message = add_command(commands, NFT_MSG_NEWRULE, NLM_F_CREATE | NLM_F_APPEND);
  ::nla_put_string(message, NFTA_RULE_CHAIN, chain.name);
  put_nested(message, NFTA_RULE_EXPRESSIONS, [&] {
    for (const SetExpression& expression : expressions) {
      put_set_expression(message, expression);
    }
    put_expression(message, "immediate", [&] {
      put_number(message, NFTA_IMMEDIATE_DREG, NFT_REG_VERDICT);
      put_nested(message, NFTA_IMMEDIATE_DATA, [&] {
        put_nested(message, NFTA_DATA_VERDICT,
                   [&] { put_number(message, NFTA_VERDICT_CODE, verdict); });
      });
    });
  });
}

/// Creates the chain if it is missing, and removes its rules.
void add_chain_commands(std::vector<Message>& commands, const Chain& chain) {
  nl_msg* message = add_command(commands, NFT_MSG_NEWCHAIN, NLM_F_CREATE);
  ::nla_put_string(message, NFTA_CHAIN_NAME, chain.name);
  ::nla_put_string(message, NFTA_CHAIN_TYPE, "filter");
  put_nested(message, NFTA_CHAIN_HOOK, [&] {
    put_number(message, NFTA_HOOK_HOOKNUM, chain.hook);
    put_number(message, NFTA_HOOK_PRIORITY, 0);
  });
  ::nla_put_string(add_command(commands, NFT_MSG_DELRULE, 0), NFTA_RULE_CHAIN, chain.name);
}

void add_forward_chain_commands(std::vector<Message>& commands) {
  add_chain_commands(commands, kForwardChain);
  const auto add_rule = [&](std::initializer_list<SetExpression> expressions, int verdict) {
    add_rule_command(commands, kForwardChain, expressions, verdict);
  };
  using enum Field;
  using enum Operation;
  const SetExpression is_from_attached = {kInputPort, kIsIn, kAttachedSet};
  const SetExpression is_to_attached = {kOutputPort, kIsIn, kAttachedSet};
  add_rule({is_to_attached, is_from_attached}, NF_ACCEPT);
  // The classifier of the attached port gives this frame to no guest.
  add_rule({is_to_attached, {kInputPort, kAddTo, kNewPortSet}}, NF_ACCEPT);
  add_rule({is_from_attached, {kOutputPort, kAddTo, kNewPortSet}}, NFT_CONTINUE);
  add_rule({{kOutputPort, kIsNotIn, kAttachedSet}, is_from_attached}, NF_DROP);
  add_rule({{kInputPort, kIsIn, kNewPortSet}}, NF_DROP);
  add_rule({{kOutputPort, kIsIn, kNewPortSet}}, NF_DROP);

  const SetExpression is_from_unexempt = {kInputPort, kIsNotIn, kExemptSet};
  const SetExpression is_to_unexempt = {kOutputPort, kIsNotIn, kExemptSet};
  const SetExpression is_from_absent_mac = {kSourceMac, kIsIn, kAbsentMacSet};
  add_rule({is_from_absent_mac, is_from_unexempt, {kInputPort, kAddTo, kGuestPortSet}},
           NFT_CONTINUE);
  add_rule({{kSourceMac, kIsIn, kGuestMacSet},
            {kInputPort, kIsNotIn, kOtherTapSet},
            {kInputPort, kIsNotIn, kTrunkPortSet},
            {kInputPort, kAddTo, kNewGuestPortSet}},
           NFT_CONTINUE);
  for (const SetExpression& is_guest_frame : {is_from_absent_mac,
                                              {kInputPort, kIsIn, kNewGuestPortSet},
                                              {kOutputPort, kIsIn, kNewGuestPortSet},
                                              {kSourceMac, kIsIn, kFurtherMacSet},
                                              {kInputPort, kIsIn, kGuestPortSet},
                                              {kOutputPort, kIsIn, kGuestPortSet}}) {
    add_rule({is_guest_frame, is_from_unexempt, is_to_unexempt}, NF_DROP);
  }

  // A port stays in kOtherPortSet if it moves to an adopted bridge while overlayd is down.
  for (const Field port : {kInputPort, kOutputPort}) {
    add_rule({{kSourceMac, kIsIn, kListedMacSet},
              {port, kIsNotIn, kOtherPortSet},
              {kInputPort, kIsNotIn, kTrunkPortSet},
              {kOutputPort, kIsNotIn, kTrunkPortSet}},
             NF_DROP);
  }
  // A bridge floods to its newest port first. If the TAP device has moved, the later copies of the
  // dropped frame put its sender into kNewPortSet.
  for (const auto& [tap, port] :
       {std::pair(kInputPort, kOutputPort), std::pair(kOutputPort, kInputPort)}) {
    add_rule({{tap, kIsIn, kOtherTapSet},
              {port, kIsNotIn, kOtherPortSet},
              {port, kIsNotIn, kProbedPortSet},
              {port, kAddTo, kProbedPortSet}},
             NF_DROP);
  }
  add_rule({{kOutputPort, kIsIn, kOtherPortSet}, {kInputPort, kAddTo, kOtherPortSet}}, NF_ACCEPT);
  add_rule({{kInputPort, kIsIn, kOtherPortSet}, {kOutputPort, kAddTo, kOtherPortSet}}, NF_ACCEPT);
  add_rule({{kInputPort, kIsNotIn, kOtherPortSet}, {kOutputPort, kIsNotIn, kOtherPortSet}},
           NF_DROP);
}

/// A bridge gives a frame to the host after it has flooded it. An attached port's copy has then put
/// the sender into kNewPortSet.
void add_input_chain_commands(std::vector<Message>& commands) {
  add_chain_commands(commands, kInputChain);
  using enum Field;
  using enum Operation;
  add_rule_command(commands, kInputChain,
                   {{kDestinationMac, kIsIn, kFloodMacSet},
                    {kInputPort, kIsNotIn, kAttachedSet},
                    {kInputPort, kIsNotIn, kNewPortSet},
                    {kInputPort, kAddTo, kOtherPortSet}},
                   NFT_CONTINUE);
}

}  // namespace

nl_sock* BridgePortFilter::get_socket() {
  if (!socket_) {
    socket_ = open_netlink_socket(NETLINK_NETFILTER);
    ::nl_socket_disable_seq_check(socket_.get());
    ::nl_socket_set_buffer_size(socket_.get(), kSocketBufferSize, kSocketBufferSize);
  }
  return socket_.get();
}

bool BridgePortFilter::has_table() {
  std::vector<Message> commands;
  nl_msg* request = add_command(commands, NFT_MSG_GETTABLE, NLM_F_ACK);
  check_netlink_result(::nl_send_auto(get_socket(), request), "query nftables");
  // The first call reads the table or an error, and the second the acknowledgement.
  return ::nl_wait_for_ack(get_socket()) >= 0 && ::nl_wait_for_ack(get_socket()) >= 0;
}

bool BridgePortFilter::read_foreign_changes() {
  if (!monitor_) {
    NetlinkSocket monitor = open_netlink_socket(NETLINK_NETFILTER);
    ::nl_socket_disable_seq_check(monitor.get());
    ::nl_socket_set_nonblocking(monitor.get());
    // An overflow costs only a rewrite.
    ::setsockopt(::nl_socket_get_fd(monitor.get()), SOL_SOCKET, SO_RCVBUFFORCE, &kMonitorBufferSize,
                 sizeof kMonitorBufferSize);
    check_netlink_result(::nl_socket_add_membership(monitor.get(), NFNLGRP_NFTABLES),
                         "subscribe to nftables changes");
    monitor_ = std::move(monitor);
  }
  const uint32_t own_port = ::nl_socket_get_local_port(get_socket());
  bool is_changed = false;
  const auto read_notification = [&](nlmsghdr* header) {
    const nlattr* table = ::nlmsg_find_attr(header, sizeof(nfgenmsg), NFTA_TABLE_NAME);
    is_changed |=
        header->nlmsg_pid != own_port &&
        static_cast<const nfgenmsg*>(::nlmsg_data(header))->nfgen_family == NFPROTO_BRIDGE &&
        table != nullptr && ::nla_strcmp(table, kTableName) == 0;
  };
  int result = 0;
  while (result >= 0) {
    result = receive_messages(monitor_.get(), read_notification);
  }
  return is_changed || result != -NLE_AGAIN;
}

void BridgePortFilter::write_table(const Contents& contents) {
  if (!read_foreign_changes() && contents_ == contents) {
    return;
  }
  const bool is_present = has_table();
  std::vector<Message> commands;
  add_command(commands, NFT_MSG_NEWTABLE, NLM_F_CREATE);
  add_set_commands(commands, kAttachedSet, contents.attached_ifindexes);
  add_set_commands(commands, kExemptSet, contents.exempt_ifindexes);
  add_set_commands(commands, kNewPortSet, std::set<int>(), NFT_SET_EVAL);
  add_set_commands(commands, kOtherPortSet, contents.other_ifindexes, NFT_SET_EVAL);
  if (!contents_ || !std::ranges::includes(contents.absent_macs, contents_->absent_macs) ||
      !is_present) {
    add_set_commands(commands, kGuestPortSet, std::set<int>(), NFT_SET_EVAL);
  }
  add_set_commands(commands, kNewGuestPortSet, std::set<int>(), NFT_SET_EVAL);
  add_set_commands(commands, kAbsentMacSet, contents.absent_macs);
  add_set_commands(commands, kGuestMacSet, contents.guest_macs);
  add_set_commands(commands, kFurtherMacSet, contents.further_macs);
  add_set_commands(commands, kListedMacSet, contents.listed_macs);
  add_set_commands(commands, kTrunkPortSet, contents.trunk_ifindexes);
  std::set<int> tap_ifindexes;
  std::ranges::set_difference(contents.other_ifindexes, contents.trunk_ifindexes,
                              std::inserter(tap_ifindexes, tap_ifindexes.end()));
  add_set_commands(commands, kOtherTapSet, tap_ifindexes);
  add_set_commands(commands, kProbedPortSet, std::set<int>(), NFT_SET_EVAL);
  add_set_commands(commands, kFloodMacSet, std::set{kBroadcastMac, kMldReportMac});
  add_forward_chain_commands(commands);
  add_input_chain_commands(commands);
  const int result = run_transaction(get_socket(), commands);
  if (result < 0) {
    socket_.reset();
    contents_.reset();
  }
  check_netlink_result(result, "write the nftables table that keeps frames from new bridge ports");
  contents_ = contents;
}

void BridgePortFilter::remove_table() {
  contents_.reset();
  monitor_.reset();
  if (has_table()) {
    std::vector<Message> commands;
    add_command(commands, NFT_MSG_DELTABLE, 0);
    check_netlink_result(run_transaction(get_socket(), commands),
                         "delete the nftables table of the bridges' ports");
  }
}

}  // namespace overlay::io
