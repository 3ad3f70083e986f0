#include "bridge/clsact_qdisc.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <netlink/attr.h>
#include <netlink/route/qdisc.h>

#include <algorithm>
#include <climits>
#include <thread>

#include "bridge/vxlan_network.h"
#include "io/nftables.h"

// These conflict with the C library's headers unless they come after them.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

namespace overlay::bridge {
namespace {

using namespace std::chrono_literals;
using namespace io::nftables;

constexpr const char* kTableName = "overlay_adopt";
constexpr const char* kChainName = "egress";
/// Bounds the wait for a shaper's backlog.
constexpr auto kDrainTimeout = 2s;
constexpr auto kDrainPollInterval = 200us;

void put_immediate(nl_msg* message, uint32_t value) {
  put_expression(message, "immediate", [&] {
    put_number(message, NFTA_IMMEDIATE_DREG, NFT_REG_1);
    put_nested(message, NFTA_IMMEDIATE_DATA,
               [&] { ::nla_put_u32(message, NFTA_DATA_VALUE, value); });
  });
}

/// Forwards the packets that are sent to `link`, except by tc, to the device `target_ifindex`.
/// Linux removes the rule when the returned socket is closed.
io::NetlinkSocket divert_packets(const Link& link, uint32_t target_ifindex) {
  std::vector<Message> commands;
  // The first attribute of every command is the table's name.
  const auto append_command = [&](int command) {
    commands.push_back(make_command(command, NLM_F_CREATE, NFPROTO_NETDEV));
    ::nla_put_string(commands.back().get(), NFTA_TABLE_NAME, kTableName);
    return commands.back().get();
  };
  put_number(append_command(NFT_MSG_NEWTABLE), NFTA_TABLE_FLAGS, NFT_TABLE_F_OWNER);

  nl_msg* chain = append_command(NFT_MSG_NEWCHAIN);
  ::nla_put_string(chain, NFTA_CHAIN_NAME, kChainName);
  put_nested(chain, NFTA_CHAIN_HOOK, [&] {
    put_number(chain, NFTA_HOOK_HOOKNUM, NF_NETDEV_EGRESS);
    // A packet that returns skips the hook, so the host's own chains run first.
    put_number(chain, NFTA_HOOK_PRIORITY, INT_MAX);
    ::nla_put_string(chain, NFTA_HOOK_DEV, link.name.c_str());
  });

  nl_msg* rule = append_command(NFT_MSG_NEWRULE);
  ::nla_put_string(rule, NFTA_RULE_CHAIN, kChainName);
  put_nested(rule, NFTA_RULE_EXPRESSIONS, [&] {
    put_immediate(rule, kTransmitHoldMark);
    put_expression(rule, "meta", [&] {
      put_number(rule, NFTA_META_KEY, NFT_META_MARK);
      put_number(rule, NFTA_META_SREG, NFT_REG_1);
    });
    put_immediate(rule, target_ifindex);
    put_expression(rule, "fwd", [&] { put_number(rule, NFTA_FWD_SREG_DEV, NFT_REG_1); });
  });

  io::NetlinkSocket socket = io::open_netlink_socket(NETLINK_NETFILTER);
  ::nl_socket_disable_seq_check(socket.get());
  io::check_netlink_result(run_transaction(socket.get(), commands),
                           "add an nftables egress rule (needs Linux 5.16)");
  return socket;
}

bool has_queued_packets(nl_sock* socket, int ifindex) {
  nl_cache* cache = nullptr;
  io::check_netlink_result(rtnl_qdisc_alloc_cache(socket, &cache), "list qdiscs");
  const std::unique_ptr<nl_cache, decltype(&nl_cache_free)> cache_owner(cache, nl_cache_free);
  const std::unique_ptr<rtnl_qdisc, decltype(&rtnl_qdisc_put)> root(
      rtnl_qdisc_get_by_parent(cache, ifindex, TC_H_ROOT), rtnl_qdisc_put);
  return root && rtnl_tc_get_stat(TC_CAST(root.get()), RTNL_TC_QLEN) != 0;
}

void wait_for_empty_qdisc(const Link& link) {
  const io::NetlinkSocket socket = io::open_netlink_socket(NETLINK_ROUTE);
  const auto deadline = std::chrono::steady_clock::now() + kDrainTimeout;
  // The first interval lets a packet that passed the classifier before the gate closed arrive.
  do {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(
          fmt::format("its qdisc still has packets after {} s", kDrainTimeout.count()));
    }
    std::this_thread::sleep_for(kDrainPollInterval);
  } while (has_queued_packets(socket.get(), link.ifindex));
}

}  // namespace

void add_clsact_qdisc_without_loss(Netlink& netlink, Steering& steering, PacketHold& hold,
                                   int ifindex) {
  const std::vector<Link> links = netlink.list_links();
  const Link* link = find_link(links, ifindex);
  if (link == nullptr || !link->is_up ||
      std::ranges::any_of(netlink.list_qdiscs(ifindex), [](const std::string& kind) {
        return kind == "clsact" || kind == "ingress";
      })) {
    return;
  }
  try {
    // The peer of the segmenter's input has the egress program.
    const int target_ifindex = netlink.get_link(kSegmenterInputName).parent_ifindex;
    steering.attach_device(hold.get_ifindex(), {.role = kRoleHoldQueue,
                                                .tunnel_ifindex = static_cast<uint32_t>(ifindex)});
    const io::NetlinkSocket rule_owner = divert_packets(*link, target_ifindex);
    const absl::Cleanup release = [&] { hold.open_gate(kHostHoldIndex); };
    hold.close_gate(kHostHoldIndex);
    wait_for_empty_qdisc(*link);
    add_clsact_qdisc(ifindex);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{} would lose packets while it gets its clsact qdisc: {}",
                                         link->name, error.what()));
  }
}

}  // namespace overlay::bridge
