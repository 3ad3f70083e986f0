#include "io/tap/isolation_rules.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include "wire/headers.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter_bridge.h>

namespace overlay::io::tap {
namespace {

using namespace nftables;

/// Precedes a bridge's connection tracking.
constexpr int kBridgePriority = -300;
/// Precedes the reassembly for connection tracking.
constexpr int kInetPriority = -450;
/// NF_ARP_IN.
constexpr uint32_t kArpInputHook = 0;
/// The types by which the nft program prints keys, and the width of one in a concatenation.
constexpr uint32_t kIfindexType = 20;
constexpr uint32_t kMacType = 9;
constexpr uint32_t kTypeBitCount = 6;
/// The packet priority that tells a bridge's ingress hook, which cannot see the port, that a frame
/// is from a LAN port. A frame from a veth or TAP device always arrives with priority 0.
constexpr uint32_t kLanPriority = 0x4f56'0000;

/// Each field fills whole 32-bit registers.
struct SetKey {
  uint32_t device_key;
  LinkTable::Mac mac;
  uint16_t padding = 0;
};

const char* get_set_name(PortSet set) {
  constexpr std::array kNames = {"closed",  "closed-for-mac", "untracked", "unbridged",
                                 "steered", "relays",         "relays"};
  return kNames[static_cast<size_t>(set)];
}

uint8_t get_set_family(PortSet set) {
  if (set == PortSet::kRelayIp) {
    return NFPROTO_INET;
  }
  return set == PortSet::kRelayArp ? NFPROTO_ARP : NFPROTO_BRIDGE;
}

Hook get_input_hook(uint8_t family) {
  return family == NFPROTO_ARP ? Hook{kArpInputHook, 0} : Hook{NF_INET_PRE_ROUTING, kInetPriority};
}

uint32_t get_key_size(PortSet set) {
  return set == PortSet::kClosedForMac ? sizeof(SetKey) : sizeof(SetKey::device_key);
}

void put_lookup(nl_msg* message, PortSet set) {
  put_expression(message, "lookup", [&] {
    ::nla_put_string(message, NFTA_LOOKUP_SET, get_set_name(set));
    put_number(message, NFTA_LOOKUP_SREG, NFT_REG_1);
  });
}

/// `meta pkttype set other`.
void put_packet_type_rule(nl_msg* message) {
  put_immediate(message, view_bytes(uint8_t{PACKET_OTHERHOST}));
  put_meta_store(message, NFT_META_PKTTYPE);
}

/// `meta priority set kLanPriority`.
void put_lan_priority_rule(nl_msg* message) {
  put_immediate(message, view_bytes(kLanPriority));
  put_meta_store(message, NFT_META_PRIORITY);
}

/// `ether daddr 01:80:c2:00:00:00-01:80:c2:00:00:0f drop`.
void put_link_local_rule(nl_msg* message) {
  put_payload_load(message, NFT_PAYLOAD_LL_HEADER, 0, ETH_ALEN);
  put_comparison(message, NFT_CMP_GTE, view_bytes(LinkTable::Mac{0x01, 0x80, 0xc2, 0, 0, 0x00}));
  put_comparison(message, NFT_CMP_LTE, view_bytes(LinkTable::Mac{0x01, 0x80, 0xc2, 0, 0, 0x0f}));
  put_verdict(message, NF_DROP);
}

/// `iif @closed drop` or `iif . ether daddr @closed-for-mac drop`, and their reverses for output.
void put_drop_rule(nl_msg* message, PortSet set, bool is_input) {
  if (set == PortSet::kUnbridged && is_input) {
    put_meta_load(message, NFT_META_PKTTYPE);
    put_comparison(message, NFT_CMP_EQ, view_bytes(uint8_t{PACKET_HOST}));
  }
  put_device_key_load(message, is_input ? NFT_META_IIF : NFT_META_OIF);
  if (set == PortSet::kClosedForMac) {
    put_expression(message, "payload", [&] {
      put_number(message, NFTA_PAYLOAD_DREG, NFT_REG32_01);
      put_number(message, NFTA_PAYLOAD_BASE, NFT_PAYLOAD_LL_HEADER);
      put_number(message, NFTA_PAYLOAD_OFFSET, is_input ? 0 : ETH_ALEN);
      put_number(message, NFTA_PAYLOAD_LEN, ETH_ALEN);
    });
  }
  put_lookup(message, set);
  put_verdict(message, NF_DROP);
}

/// `ip frag-off & 0x3fff != 0` or `exthdr frag exists`, and then `iif @untracked notrack`.
void put_untracked_fragment_rule(nl_msg* message, uint16_t ether_type) {
  put_meta_load(message, NFT_META_PROTOCOL);
  put_comparison(message, NFT_CMP_EQ, view_bytes(htons(ether_type)));
  put_fragment_match(message, ether_type == wire::kEtherTypeIpv4);
  put_device_key_load(message, NFT_META_IIF);
  put_lookup(message, PortSet::kUntracked);
  put_nested(message, NFTA_LIST_ELEM,
             [&] { ::nla_put_string(message, NFTA_EXPR_NAME, "notrack"); });
}

/// Drops the IPv4 fragments for a group address from the ports in PortSet::kSteered.
void put_steered_fragment_rule(nl_msg* message) {
  put_payload_load(message, NFT_PAYLOAD_LL_HEADER, 0, 1);
  put_bitwise(message, view_bytes(uint8_t{1}), view_bytes(uint8_t{0}));
  put_comparison(message, NFT_CMP_NEQ, view_bytes(uint8_t{0}));
  put_meta_load(message, NFT_META_PROTOCOL);
  put_comparison(message, NFT_CMP_EQ, view_bytes(htons(wire::kEtherTypeIpv4)));
  put_fragment_match(message, /*is_ipv4=*/true);
  put_drop_rule(message, PortSet::kSteered, /*is_input=*/true);
}

bool is_link_local(const MarkedInput& input) {
  return input.kind == MarkedInput::Kind::kLinkLocalIp ||
         input.kind == MarkedInput::Kind::kLinkLocalArp;
}

}  // namespace

const std::array<uint8_t, 4> kFamilies = {NFPROTO_NETDEV, NFPROTO_BRIDGE, NFPROTO_INET,
                                          NFPROTO_ARP};

uint8_t get_family(const MarkedInput& input) { return kFamilies[static_cast<size_t>(input.kind)]; }

std::string get_chain_name(const MarkedInput& input) {
  if (is_link_local(input)) {
    return "link-local-groups";
  }
  // An interface name can have characters that the nft program could not read back.
  return fmt::format("{}-{}-{:02x}", input.kind == MarkedInput::Kind::kLanPort ? "lan" : "device",
                     input.ifindex,
                     fmt::join(std::vector<uint8_t>(input.name.begin(), input.name.end()), ""));
}

void RuleBatch::add_set(PortSet set) {
  nl_msg* message = add_command(get_set_family(set), NFT_MSG_NEWSET, NLM_F_CREATE);
  ::nla_put_string(message, NFTA_SET_NAME, get_set_name(set));
  put_number(
      message, NFTA_SET_KEY_TYPE,
      set == PortSet::kClosedForMac ? kIfindexType << kTypeBitCount | kMacType : kIfindexType);
  put_number(message, NFTA_SET_KEY_LEN, get_key_size(set));
  put_number(message, NFTA_SET_ID, get_command_count());
  put_byte_order(message, ByteOrder::kHost);
}

void RuleBatch::add_relay_tables() {
  for (const PortSet set : {PortSet::kRelayIp, PortSet::kRelayArp}) {
    const uint8_t family = get_set_family(set);
    add_table(family, NFT_TABLE_F_OWNER);
    add_set(set);
    add_chain(family, "relays", get_input_hook(family));
    add_rule(family, "relays",
             [&](nl_msg* message) { put_drop_rule(message, set, /*is_input=*/true); });
  }
}

void RuleBatch::add_port_sets() {
  for (const PortSet set : {PortSet::kClosed, PortSet::kClosedForMac, PortSet::kUntracked,
                            PortSet::kUnbridged, PortSet::kSteered}) {
    add_set(set);
  }
  for (const bool is_input : {true, false}) {
    const std::string chain = is_input ? "input" : "output";
    add_chain(NFPROTO_BRIDGE, chain,
              Hook{is_input ? uint32_t{NF_BR_LOCAL_IN} : NF_BR_LOCAL_OUT, kBridgePriority});
    for (const PortSet set : {PortSet::kClosed, PortSet::kClosedForMac, PortSet::kUnbridged}) {
      add_rule(NFPROTO_BRIDGE, chain,
               [&](nl_msg* message) { put_drop_rule(message, set, is_input); });
    }
  }
  add_rule(NFPROTO_BRIDGE, "input", put_steered_fragment_rule);
}

void RuleBatch::add_untracked_fragment_chain() {
  const std::string chain = "fragments";
  add_chain(NFPROTO_BRIDGE, chain, Hook{NF_BR_PRE_ROUTING, kBridgePriority});
  for (const uint16_t ether_type : {wire::kEtherTypeIpv4, wire::kEtherTypeIpv6}) {
    add_rule(NFPROTO_BRIDGE, chain,
             [&](nl_msg* message) { put_untracked_fragment_rule(message, ether_type); });
  }
}

void RuleBatch::add_element_command(int command, int flags, const PortSetElement& element) {
  nl_msg* message = add_command(get_set_family(element.set), command, flags);
  ::nla_put_string(message, NFTA_SET_ELEM_LIST_SET, get_set_name(element.set));
  const SetKey key = {make_device_key(element.ifindex), element.mac};
  put_nested(message, NFTA_SET_ELEM_LIST_ELEMENTS, [&] {
    put_nested(message, NFTA_LIST_ELEM, [&] {
      put_nested(message, NFTA_SET_ELEM_KEY,
                 [&] { ::nla_put(message, NFTA_DATA_VALUE, get_key_size(element.set), &key); });
    });
  });
}

void RuleBatch::add_element(const PortSetElement& element) {
  add_element_command(NFT_MSG_NEWSETELEM, NLM_F_CREATE, element);
}

void RuleBatch::remove_element(const PortSetElement& element) {
  add_element_command(NFT_MSG_DELSETELEM, 0, element);
}

void RuleBatch::add_marking_chain(const MarkedInput& input) {
  const std::string name = get_chain_name(input);
  const uint8_t family = get_family(input);
  if (is_link_local(input)) {
    add_chain(family, name, get_input_hook(family));
    return add_rule(family, name, put_link_local_rule);
  }
  add_chain(family, name,
            family == NFPROTO_BRIDGE ? Hook{NF_BR_LOCAL_IN, kBridgePriority}
                                     : Hook{NF_NETDEV_INGRESS, 0, input.name});
  add_rule(family, name, [&](nl_msg* message) {
    // Since Linux 6.16 a netdev chain also attaches to a later device with the same name.
    put_device_key_load(message, NFT_META_IIF);
    put_comparison(message, NFT_CMP_EQ, view_bytes(make_device_key(input.ifindex)));
    if (input.kind == MarkedInput::Kind::kLanPort) {
      return put_lan_priority_rule(message);
    }
    put_meta_load(message, NFT_META_PRIORITY);
    put_comparison(message, NFT_CMP_NEQ, view_bytes(kLanPriority));
    put_packet_type_rule(message);
  });
}

void RuleBatch::remove_chain(uint8_t family, const std::string& name) {
  ::nla_put_string(add_command(family, NFT_MSG_DELCHAIN, 0), NFTA_CHAIN_NAME, name.c_str());
}

}  // namespace overlay::io::tap
