#include "io/bridge_port_filter.h"

#include <net/if.h>
#include <netinet/in.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <algorithm>
#include <utility>

#include "io/adopted_host_tables.h"
#include "io/bridge_port_sets.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter_bridge.h>

namespace overlay::io {
namespace {

using namespace nftables;
using namespace port_sets;

constexpr int kMonitorBufferSize = 4 << 20;

using Contents = BridgePortFilter::Contents;

/// Calls `visit` with each set of the table that Contents has, and with that member.
void visit_sets(const auto& visit) {
  visit(kAdoptedBridges, &Contents::adopted_bridge_names);
  visit(kAttachedPorts, &Contents::attached_ifindexes);
  visit(kOpenBridges, &Contents::open_bridge_names);
  visit(kOpenPorts, &Contents::open_ifindexes);
  visit(kOpenTaps, &Contents::open_tap_ifindexes);
  visit(kAdmittedPorts, &Contents::admitted_ifindexes);
}

/// Returns the keys of the `values` that are not in `excluded_values`.
template <typename Value>
Keys make_keys(const std::set<Value>& values, const std::set<Value>& excluded_values) {
  std::vector<Value> difference;
  std::ranges::set_difference(values, excluded_values, std::back_inserter(difference));
  Keys keys;
  for (const Value& value : difference) {
    keys.insert(make_key(value));
  }
  return keys;
}

/// The table has `previous`, and what its rules have added.
void write_elements(Batch& batch, const Contents& previous, const Contents& contents) {
  visit_sets([&](const Set& set, auto member) {
    if (set.is_dynamic) {
      replace_elements(batch, set, make_keys(contents.*member, {}));
    } else {
      remove_elements(batch, set, make_keys(previous.*member, contents.*member));
      add_elements(batch, set, make_keys(contents.*member, previous.*member));
    }
  });
  replace_elements(batch, kNewPorts, {});
  replace_elements(batch, kProbedPorts, {});
  // Every IP stack announces itself with a broadcast or an MLD report.
  const Keys flood_macs = {std::string(ETH_ALEN, '\xff'), {0x33, 0x33, 0, 0, 0, 0x16}};
  replace_elements(batch, kFloodMacs, contents.opens_new_bridges ? flood_macs : Keys());
}

enum class Field : uint8_t { kInputPort, kOutputPort, kBridge, kDestinationMac };
enum class Operation : uint8_t { kIsIn, kIsNotIn, kAddTo };
using enum Field;
using enum Operation;

struct SetExpression {
  Field field;
  Operation operation;
  Set set;
};

void put_set_expression(nl_msg* message, const SetExpression& expression) {
  if (expression.field == kDestinationMac) {
    put_payload_load(message, NFT_PAYLOAD_LL_HEADER, 0, ETH_ALEN);
  } else if (expression.field == kBridge) {
    put_meta_load(message, NFT_META_BRI_IIFNAME);
  } else {
    put_device_key_load(message, expression.field == kInputPort ? NFT_META_IIF : NFT_META_OIF);
  }
  if (expression.operation == kAddTo) {
    put_expression(message, "dynset", [&] {
      ::nla_put_string(message, NFTA_DYNSET_SET_NAME, expression.set.name);
      put_number(message, NFTA_DYNSET_OP, NFT_DYNSET_OP_ADD);
      put_number(message, NFTA_DYNSET_SREG_KEY, NFT_REG_1);
    });
  } else {
    put_expression(message, "lookup", [&] {
      ::nla_put_string(message, NFTA_LOOKUP_SET, expression.set.name);
      put_number(message, NFTA_LOOKUP_SREG, NFT_REG_1);
      put_number(message, NFTA_LOOKUP_FLAGS,
                 expression.operation == kIsNotIn ? NFT_LOOKUP_F_INV : 0);
    });
  }
}

void add_set_rule(Batch& batch, const std::string& chain,
                  std::initializer_list<SetExpression> expressions, int verdict) {
  batch.add_rule(NFPROTO_BRIDGE, chain, [&](nl_msg* message) {
    for (const SetExpression& expression : expressions) {
      put_set_expression(message, expression);
    }
    put_verdict(message, verdict);
  });
}

/// The flag is a pattern in bits that the classifier's priorities leave zero.
enum class FlagState : uint8_t { kSet, kClear };
constexpr uint32_t kFlagMask = 0xb0a8'0000;

uint32_t get_flag_bits(FlagState state) { return state == FlagState::kSet ? 0xa0a0'0000 : 0; }

/// Ends the rule unless the bits of the flag have the pattern, or are all zero.
void put_flag_match(nl_msg* message, FlagState state) {
  put_meta_load(message, NFT_META_PRIORITY);
  put_bitwise(message, view_bytes(kFlagMask), view_bytes(uint32_t{0}));
  put_comparison(message, NFT_CMP_EQ, view_bytes(get_flag_bits(state)));
}

void put_flag_store(nl_msg* message, FlagState state) {
  put_meta_load(message, NFT_META_PRIORITY);
  put_bitwise(message, view_bytes(~kFlagMask), view_bytes(get_flag_bits(state)));
  put_meta_store(message, NFT_META_PRIORITY);
}

void put_group_match(nl_msg* message, uint32_t meta_key, uint32_t group) {
  put_meta_load(message, meta_key);
  put_comparison(message, NFT_CMP_EQ, view_bytes(group));
}

/// The flag tells the mirror that this table has judged the frame.
void add_forward_hooks(Batch& batch) {
  const auto add_flag_rule = [&](const char* chain, FlagState old_state, FlagState new_state) {
    batch.add_rule(NFPROTO_BRIDGE, chain, [&](nl_msg* message) {
      put_flag_match(message, old_state);
      put_flag_store(message, new_state);
    });
  };
  batch.add_chain(NFPROTO_BRIDGE, "forward", Hook{NF_BR_FORWARD, 0});
  // Most frames end here. The mirror needs no flag for them, because this rule has no set.
  batch.add_rule(NFPROTO_BRIDGE, "forward", [](nl_msg* message) {
    put_group_match(message, NFT_META_IIFGROUP, kAttachedDeviceGroup);
    put_group_match(message, NFT_META_OIFGROUP, kAttachedDeviceGroup);
    put_verdict(message, NF_ACCEPT);
  });
  add_saved_copy_rule(batch, NFPROTO_BRIDGE, "forward");
  batch.add_rule(NFPROTO_BRIDGE, "forward", [](nl_msg* message) {
    put_flag_match(message, FlagState::kSet);
    put_verdict(message, NF_ACCEPT);
  });
  batch.add_chain(NFPROTO_BRIDGE, kSetFlagChain);
  add_flag_rule(kSetFlagChain, FlagState::kClear, FlagState::kSet);
  batch.add_rule(NFPROTO_BRIDGE, "forward",
                 [](nl_msg* message) { put_verdict(message, NFT_JUMP, kSetFlagChain); });
  batch.add_chain(NFPROTO_BRIDGE, kClearFlagChain, Hook{NF_BR_FORWARD, 2});
  add_flag_rule(kClearFlagChain, FlagState::kSet, FlagState::kClear);
}

/// No attached port is in the default device group. One that is has the ifindex of a deleted port,
/// and the classifier would take its frames for that port's.
void add_reused_ifindex_rules(Batch& batch) {
  for (const auto& port :
       {std::pair(kInputPort, NFT_META_IIFGROUP), std::pair(kOutputPort, NFT_META_OIFGROUP)}) {
    batch.add_rule(NFPROTO_BRIDGE, "forward", [&](nl_msg* message) {
      put_group_match(message, port.second, kDefaultDeviceGroup);
      put_set_expression(message, {port.first, kIsIn, kAttachedPorts});
      put_verdict(message, NF_DROP);
    });
  }
}

void put_vxlan_match(nl_msg* message, uint32_t meta_key) {
  const std::string kind = make_key("vxlan");
  put_meta_load(message, meta_key);
  put_comparison(message, NFT_CMP_EQ, std::as_bytes(std::span(kind)));
}

/// Drops the frames of each VXLAN device that overlayd has not listed. A port that floods to one
/// enters kNewPorts, so that its flood does not open it.
void add_vxlan_device_rules(Batch& batch) {
  for (const bool is_output : {true, false}) {
    batch.add_rule(NFPROTO_BRIDGE, "forward", [&](nl_msg* message) {
      put_vxlan_match(message, is_output ? NFT_META_OIFKIND : NFT_META_IIFKIND);
      put_set_expression(message, {is_output ? kOutputPort : kInputPort, kIsNotIn, kOpenPorts});
      put_set_expression(message, {is_output ? kInputPort : kOutputPort, kAddTo, kNewPorts});
      put_verdict(message, NF_DROP);
    });
  }
  // A flood does not list the device.
  batch.add_rule(NFPROTO_BRIDGE, kInputChain, [](nl_msg* message) {
    put_vxlan_match(message, NFT_META_IIFKIND);
    put_verdict(message, NF_ACCEPT);
  });
}

/// A bridge gives a frame to the host after it has flooded it. An attached port's copy has then put
/// the sender into kNewPorts.
void add_input_rule(Batch& batch) {
  add_set_rule(batch, kInputChain,
               {{kDestinationMac, kIsIn, kFloodMacs},
                {kInputPort, kIsNotIn, kAttachedPorts},
                {kInputPort, kIsNotIn, kNewPorts},
                {kInputPort, kAddTo, kOpenPorts}},
               NFT_CONTINUE);
}

void add_port_rules(Batch& batch, bool can_match_bridge, bool are_vms_known) {
  const auto add_rule = [&](std::initializer_list<SetExpression> expressions, int verdict) {
    add_set_rule(batch, "forward", expressions, verdict);
  };
  const SetExpression is_from_attached = {kInputPort, kIsIn, kAttachedPorts};
  const SetExpression is_to_attached = {kOutputPort, kIsIn, kAttachedPorts};
  add_reused_ifindex_rules(batch);
  add_rule({is_to_attached, is_from_attached}, NF_ACCEPT);
  // The classifier of the attached port gives this frame to no guest.
  add_rule({is_to_attached, {kInputPort, kAddTo, kNewPorts}}, NF_ACCEPT);
  add_rule({is_from_attached, {kOutputPort, kAddTo, kNewPorts}}, NFT_CONTINUE);
  add_rule({{kOutputPort, kIsNotIn, kAttachedPorts}, is_from_attached}, NF_DROP);
  if (!are_vms_known) {
    add_vxlan_device_rules(batch);
  }
  if (can_match_bridge) {
    add_rule({{kBridge, kIsIn, kAdoptedBridges}}, NF_DROP);
    add_rule({{kBridge, kIsIn, kOpenBridges}}, NF_ACCEPT);
  }
  add_rule({{kInputPort, kIsIn, kNewPorts}}, NF_DROP);
  add_rule({{kOutputPort, kIsIn, kNewPorts}}, NF_DROP);
  add_rule({{kInputPort, kIsIn, kAdmittedPorts}, {kOutputPort, kIsIn, kAdmittedPorts}}, NF_ACCEPT);
  constexpr std::array kDirections = {std::pair(kInputPort, kOutputPort),
                                      std::pair(kOutputPort, kInputPort)};
  // A bridge floods to its newest port first. If the TAP device has moved to an adopted bridge, the
  // later copies of the dropped frame put its sender into kNewPorts.
  for (const auto& [tap, port] : kDirections) {
    add_rule({{tap, kIsIn, kOpenTaps},
              {port, kIsNotIn, kOpenPorts},
              {port, kIsNotIn, kProbedPorts},
              {port, kAddTo, kProbedPorts}},
             NF_DROP);
  }
  for (const auto& [open_port, port] : kDirections) {
    add_rule({{open_port, kIsIn, kOpenPorts}, {port, kAddTo, kOpenPorts}}, NF_ACCEPT);
  }
  add_rule({{kInputPort, kIsNotIn, kOpenPorts}, {kOutputPort, kIsNotIn, kOpenPorts}}, NF_DROP);
  add_input_rule(batch);
}

/// Replaces the bridge table with one whose chains have no rule on ports yet.
void reset_bridge_table(Batch& batch, const Contents& contents) {
  reset_adopted_table(batch, NFPROTO_BRIDGE);
  for (const Set& set : {kAdoptedBridges, kAttachedPorts, kNewPorts, kOpenBridges, kOpenPorts,
                         kOpenTaps, kAdmittedPorts, kProbedPorts, kFloodMacs}) {
    add_set(batch, set);
    replace_elements(batch, set, {});
  }
  write_elements(batch, {}, contents);
  add_forward_hooks(batch);
  batch.add_chain(NFPROTO_BRIDGE, kInputChain, Hook{NF_BR_LOCAL_IN, 0});
}

}  // namespace

void BridgePortFilter::Contents::add_elements(const Contents& other) {
  visit_sets([&](const Set&, auto member) {
    (this->*member).insert((other.*member).begin(), (other.*member).end());
  });
}

void BridgePortFilter::Contents::remove_elements(const Contents& other) {
  visit_sets([&](const Set&, auto member) {
    for (const auto& value : other.*member) {
      (this->*member).erase(value);
    }
  });
}

nl_sock* BridgePortFilter::get_socket() {
  if (!socket_) {
    socket_ = open_rule_socket();
  }
  return socket_.get();
}

bool BridgePortFilter::has_table() {
  const Message request = make_command(NFT_MSG_GETTABLE, NLM_F_ACK, NFPROTO_BRIDGE);
  ::nla_put_string(request.get(), NFTA_TABLE_NAME, kAdoptedTableName);
  check_netlink_result(::nl_send_auto(get_socket(), request.get()), "query nftables");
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
    is_changed |= header->nlmsg_pid != own_port && table != nullptr &&
                  ::nla_strcmp(table, kAdoptedTableName) == 0;
  };
  int result = 0;
  while (result >= 0) {
    result = receive_messages(monitor_.get(), read_notification);
  }
  return is_changed || result != -NLE_AGAIN;
}

void BridgePortFilter::replace_tables(const std::function<void(Batch&)>& add_commands) {
  const auto run_commands = [&] {
    Batch batch(kAdoptedTableName);
    add_commands(batch);
    return batch.run_commands(get_socket());
  };
  int result = run_commands();
  if (result == -NLE_OPNOTSUPP && std::exchange(can_match_bridge_, false)) {
    result = run_commands();
  }
  check_netlink_result(result, "write the nftables tables that isolate the bridges");
}

void BridgePortFilter::write_tables(const Contents& contents) {
  if (read_foreign_changes()) {
    contents_.reset();
  }
  if (contents_ == contents) {
    return;
  }
  const std::optional<Contents> previous = std::exchange(contents_, std::nullopt);
  if (previous && previous->fragment_mask_seed == contents.fragment_mask_seed &&
      previous->are_vms_known == contents.are_vms_known) {
    Batch batch(kAdoptedTableName);
    write_elements(batch, *previous, contents);
    // It fails if a flush has come in between.
    if (batch.run_commands(get_socket()) >= 0) {
      contents_ = contents;
      return;
    }
  }
  replace_tables([&](Batch& batch) {
    reset_bridge_table(batch, contents);
    add_port_rules(batch, can_match_bridge_, contents.are_vms_known);
    add_fragment_mask_table(batch, contents.fragment_mask_seed);
  });
  contents_ = contents;
}

void BridgePortFilter::write_boot_table(const Contents& contents, bool has_network_with_rules) {
  contents_.reset();
  replace_tables([&](Batch& batch) {
    reset_bridge_table(batch, contents);
    if (can_match_bridge_) {
      add_set_rule(batch, "forward", {{kBridge, kIsIn, kOpenBridges}}, NF_ACCEPT);
    } else if (!has_network_with_rules) {
      add_set_rule(batch, "forward", {}, NF_ACCEPT);
    }
    add_port_rules(batch, can_match_bridge_, /*are_vms_known=*/false);
  });
}

void BridgePortFilter::remove_tables() {
  contents_.reset();
  monitor_.reset();
  if (has_table()) {
    Batch batch(kAdoptedTableName);
    for (const uint8_t family : kAdoptedTableFamilies) {
      batch.remove_table(family);
    }
    check_netlink_result(batch.run_commands(get_socket()),
                         "delete the nftables tables that isolate the bridges");
  }
}

}  // namespace overlay::io
