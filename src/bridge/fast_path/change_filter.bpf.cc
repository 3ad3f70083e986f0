// Filters of netlink sockets. Linux runs them in the process that changes a device or a rule,
// before its request returns, so the shortcuts end even if overlayd reads the notification much
// later.
#include <linux/if_bridge.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>

#include "bridge/fast_path/change_filter_maps.h"
#include "bridge/fast_path/eligibility.h"

using namespace overlay::bridge;
using namespace overlay::bridge::bpf;

extern "C" {
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, ChangeTimes, 1, BPF_F_MMAPABLE>
    change_map;
}

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace {

constexpr int kKeepMessage = -1;
constexpr int kDiscardMessage = 0;

void record_change(uint64_t ChangeTimes::*field) {
  ChangeTimes* times = find_value(change_map, 0);
  FastPathModes* modes = find_value(mode_map, 0);
  if (times == nullptr || modes == nullptr) {
    return;
  }
  // overlayd writes `bypass_end_ns` and then reads the time, so one of the two sees the other.
  __sync_lock_test_and_set(&(times->*field), get_time_ns());
  if (field == &ChangeTimes::host_rules_ns) {
    __sync_lock_test_and_set(&modes->bypass_end_ns, kHostRulesUnread);
  } else if (const uint64_t end_ns = *static_cast<volatile uint64_t*>(&modes->bypass_end_ns);
             end_ns != kHostRulesUnread) {
    __sync_val_compare_and_swap(&modes->bypass_end_ns, end_ns, 0);
  }
}

template <size_t kSize>
bool has_prefix(const char* text, const char (&prefix)[kSize]) {
  bool is_equal = true;
#pragma unroll
  for (size_t index = 0; index < kSize - 1; ++index) {
    is_equal &= text[index] == prefix[index];
  }
  return is_equal;
}

/// The name of a table is the first attribute of every message about it or its contents.
struct TableMessage {
  nlmsghdr header;
  nfgenmsg family;
  nlattr attribute;
};

}  // namespace
#pragma clang attribute pop

/// Returns NFPROTO_UNSPEC if the message at `offset` concerns no other table than one that overlayd
/// changes while it runs. Otherwise returns its family.
extern "C" [[gnu::noinline]] int overlay_read_family(__sk_buff* skb, uint32_t offset) {
  TableMessage message;
  char name[sizeof "overlayd"];
  load_bytes(skb, offset, &message, sizeof message);
  load_bytes(skb, offset + sizeof message, name, sizeof name);
  const bool is_own = message.attribute.nla_type == NFTA_TABLE_NAME &&
                      has_prefix(name, "overlayd") &&
                      (name[sizeof name - 1] == 0 || name[sizeof name - 1] == '-');
  return is_own || NFNL_MSG_TYPE(message.header.nlmsg_type) == NFT_MSG_NEWGEN
             ? NFPROTO_UNSPEC
             : message.family.nfgen_family;
}

/// Discards the notifications of overlayd's own transactions, which could overflow the socket.
extern "C" [[gnu::section("socket")]] int overlay_rules(__sk_buff* skb) {
  // Linux joins messages up to NLMSG_GOODSIZE, which is at most 8 KiB.
  constexpr int kMaxMessageCount = 256;
  uint32_t offset = 0;
  uint32_t family_bits = 0;
#pragma nounroll
  for (int count = 0; count < kMaxMessageCount && offset < skb->len; ++count) {
    uint32_t size;
    load_bytes(skb, offset, &size, sizeof size);
    family_bits |= 1U << (overlay_read_family(skb, offset) & 31);
    offset += NLMSG_ALIGN(size);
  }
  family_bits &= ~(1U << NFPROTO_UNSPEC);
  constexpr uint32_t kBridgeFamilyBits =
      1U << NFPROTO_BRIDGE | 1U << NFPROTO_IPV6 | 1U << NFPROTO_ARP;
  if (offset < skb->len || (family_bits & ~kBridgeFamilyBits) != 0) {
    record_change(&ChangeTimes::host_rules_ns);
  } else if (family_bits != 0) {
    record_change(&ChangeTimes::bridge_rules_ns);
  } else {
    return kDiscardMessage;
  }
  return kKeepMessage;
}

extern "C" [[gnu::section("socket")]] int overlay_ipsec(__sk_buff* /*skb*/) {
  record_change(&ChangeTimes::host_rules_ns);
  return kKeepMessage;
}

/// Returns the offset of the payload of the first attribute `type` from `offset` on, or 0.
extern "C" [[gnu::noinline]] uint32_t overlay_find_attribute(__sk_buff* skb, uint32_t offset,
                                                             uint32_t type) {
  constexpr int kMaxAttributeCount = 64;
#pragma nounroll
  for (int count = 0; count < kMaxAttributeCount; ++count) {
    nlattr attribute;
    if (load_bytes(skb, offset, &attribute, sizeof attribute) != 0) {
      break;
    }
    if ((attribute.nla_type & NLA_TYPE_MASK) == type) {
      return offset + sizeof attribute;
    }
    offset += NLA_ALIGN(attribute.nla_len);
  }
  return 0;
}

/// Returns 1 for a bridge's report of a port whose state and flags allow the bypass. Its timers
/// cause such reports without any change.
extern "C" [[gnu::noinline]] int overlay_is_plain_port(__sk_buff* skb) {
  struct {
    nlmsghdr header;
    ifinfomsg link;
  } message;
  load_bytes(skb, 0, &message, sizeof message);
  // AF_BRIDGE, whose header is the C library's.
  constexpr uint8_t kBridgeFamily = 7;
  if (message.header.nlmsg_type != RTM_NEWLINK || message.link.ifi_family != kBridgeFamily) {
    return 0;
  }
  const uint32_t settings_offset = overlay_find_attribute(skb, sizeof message, IFLA_PROTINFO);
  const auto has_value = [&](uint32_t type, uint8_t expected_value) __attribute__((always_inline)) {
    const uint32_t offset = overlay_find_attribute(skb, settings_offset, type);
    uint8_t value;
    return offset != 0 && load_bytes(skb, offset, &value, 1) == 0 && value == expected_value;
  };
  return settings_offset != 0 && has_value(IFLA_BRPORT_STATE, BR_STATE_FORWARDING) &&
         has_value(IFLA_BRPORT_UNICAST_FLOOD, 1) && has_value(IFLA_BRPORT_LOCKED, 0) &&
         has_value(IFLA_BRPORT_ISOLATED, 0) && has_value(IFLA_BRPORT_NEIGH_SUPPRESS, 0) &&
         has_value(IFLA_BRPORT_PROXYARP, 0) && has_value(IFLA_BRPORT_PROXYARP_WIFI, 0);
}

/// For RTNLGRP_LINK and RTNLGRP_TC. Another socket gets the messages.
extern "C" [[gnu::section("socket")]] int overlay_devices(__sk_buff* skb) {
  static_assert(offsetof(ifinfomsg, ifi_index) == offsetof(tcmsg, tcm_ifindex));
  if (overlay_is_plain_port(skb) != 0) {
    return kDiscardMessage;
  }
  uint32_t ifindex;
  load_bytes(skb, sizeof(nlmsghdr) + offsetof(ifinfomsg, ifi_index), &ifindex, sizeof ifindex);
  const SteeringDevice* device = find_value(device_map, ifindex);
  // A filter of a block that any devices may share has no ifindex.
  if (device == nullptr
          ? ifindex == TCM_IFINDEX_MAGIC_BLOCK
          : device->role == kRoleUplink || device->role == kRoleTunnel ||
                device->role == kRoleBridge ||
                (device->role == kRoleGuest && read_port_mode(device->slot) == kBypassPath)) {
    record_change(&ChangeTimes::device_ns);
  }
  return kDiscardMessage;
}
