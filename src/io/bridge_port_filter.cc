#include "io/bridge_port_filter.h"

#include <netlink/attr.h>
#include <netlink/msg.h>

#include "io/nftables.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

namespace overlay::io {
namespace {

using namespace nftables;

constexpr const char* kTableName = "overlayd";
constexpr const char* kSetName = "ports";
constexpr const char* kChainName = "forward";
/// NF_BR_FORWARD, whose header conflicts with the C library's.
constexpr uint32_t kForwardHook = 2;
/// The type by which the nft program prints a key as an interface.
constexpr uint32_t kIfindexType = 20;
/// A message has one page.
constexpr size_t kElementsPerMessage = 200;
constexpr int kSocketBufferSize = 1 << 20;

/// The first attribute of every command is the table's name.
nl_msg* add_command(std::vector<Message>& commands, int command, int flags) {
  nl_msg* message = commands.emplace_back(make_command(command, flags, NFPROTO_BRIDGE)).get();
  ::nla_put_string(message, NFTA_TABLE_NAME, kTableName);
  return message;
}

void add_set_commands(std::vector<Message>& commands, const std::set<int>& ifindexes) {
  nl_msg* message = add_command(commands, NFT_MSG_NEWSET, NLM_F_CREATE);
  ::nla_put_string(message, NFTA_SET_NAME, kSetName);
  put_number(message, NFTA_SET_KEY_TYPE, kIfindexType);
  put_number(message, NFTA_SET_KEY_LEN, sizeof(uint32_t));
  put_number(message, NFTA_SET_ID, 1);
  // The nft program's record that the keys are in host byte order.
  struct [[gnu::packed]] {
    uint8_t type = 0;
    uint8_t size = sizeof(uint32_t);
    uint32_t byte_order = 1;
  } const user_data;
  ::nla_put(message, NFTA_SET_USERDATA, sizeof user_data, &user_data);

  ::nla_put_string(add_command(commands, NFT_MSG_DELSETELEM, 0), NFTA_SET_ELEM_LIST_SET, kSetName);
  for (auto ifindex = ifindexes.begin(); ifindex != ifindexes.end();) {
    message = add_command(commands, NFT_MSG_NEWSETELEM, NLM_F_CREATE);
    ::nla_put_string(message, NFTA_SET_ELEM_LIST_SET, kSetName);
    put_nested(message, NFTA_SET_ELEM_LIST_ELEMENTS, [&] {
      for (size_t count = 0; count < kElementsPerMessage && ifindex != ifindexes.end(); ++count) {
        put_nested(message, NFTA_LIST_ELEM, [&] {
          put_nested(message, NFTA_SET_ELEM_KEY,
                     [&] { ::nla_put_u32(message, NFTA_DATA_VALUE, *ifindex++); });
        });
      }
    });
  }
}

/// `oif != @ports iif @ports drop`.
void put_rule_expressions(nl_msg* message) {
  for (const uint32_t key : {NFT_META_OIF, NFT_META_IIF}) {
    put_expression(message, "meta", [&] {
      put_number(message, NFTA_META_KEY, key);
      put_number(message, NFTA_META_DREG, NFT_REG_1);
    });
    put_expression(message, "lookup", [&] {
      ::nla_put_string(message, NFTA_LOOKUP_SET, kSetName);
      put_number(message, NFTA_LOOKUP_SREG, NFT_REG_1);
      put_number(message, NFTA_LOOKUP_FLAGS, key == NFT_META_OIF ? NFT_LOOKUP_F_INV : 0);
    });
  }
  put_expression(message, "immediate", [&] {
    put_number(message, NFTA_IMMEDIATE_DREG, NFT_REG_VERDICT);
    put_nested(message, NFTA_IMMEDIATE_DATA, [&] {
      put_nested(message, NFTA_DATA_VERDICT,
                 [&] { put_number(message, NFTA_VERDICT_CODE, NF_DROP); });
    });
  });
}

void add_chain_commands(std::vector<Message>& commands) {
  nl_msg* message = add_command(commands, NFT_MSG_NEWCHAIN, NLM_F_CREATE);
  ::nla_put_string(message, NFTA_CHAIN_NAME, kChainName);
  ::nla_put_string(message, NFTA_CHAIN_TYPE, "filter");
  put_nested(message, NFTA_CHAIN_HOOK, [&] {
    put_number(message, NFTA_HOOK_HOOKNUM, kForwardHook);
    put_number(message, NFTA_HOOK_PRIORITY, 0);
  });
  ::nla_put_string(add_command(commands, NFT_MSG_DELRULE, 0), NFTA_RULE_CHAIN, kChainName);
  message = add_command(commands, NFT_MSG_NEWRULE, NLM_F_CREATE);
  ::nla_put_string(message, NFTA_RULE_CHAIN, kChainName);
  put_nested(message, NFTA_RULE_EXPRESSIONS, [&] { put_rule_expressions(message); });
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

void BridgePortFilter::set_ports(const std::set<int>& ifindexes) {
  if (ifindexes_ == ifindexes && has_table()) {
    return;
  }
  std::vector<Message> commands;
  add_command(commands, NFT_MSG_NEWTABLE, NLM_F_CREATE);
  add_set_commands(commands, ifindexes);
  add_chain_commands(commands);
  const int result = run_transaction(get_socket(), commands);
  if (result < 0) {
    socket_.reset();
  }
  check_netlink_result(result, "write the nftables table that keeps frames from new bridge ports");
  ifindexes_ = ifindexes;
}

void BridgePortFilter::remove_table() {
  ifindexes_.reset();
  if (has_table()) {
    std::vector<Message> commands;
    add_command(commands, NFT_MSG_DELTABLE, 0);
    check_netlink_result(run_transaction(get_socket(), commands),
                         "delete the nftables table of the bridges' ports");
  }
}

}  // namespace overlay::io
