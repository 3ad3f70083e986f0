#include "bridge/clsact_qdisc.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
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

/// Forwards the packets that are sent to `link`, except by tc, to the device `target_ifindex`.
/// Linux removes the rule when the returned socket is closed.
io::NetlinkSocket divert_packets(const Link& link, uint32_t target_ifindex) {
  Batch batch(kTableName);
  batch.add_table(NFPROTO_NETDEV, NFT_TABLE_F_OWNER);
  // A packet that returns skips the hook, so the host's own chains run first.
  batch.add_chain(NFPROTO_NETDEV, kChainName, Hook{NF_NETDEV_EGRESS, INT_MAX, link.name});
  batch.add_rule(NFPROTO_NETDEV, kChainName, [&](nl_msg* rule) {
    put_immediate(rule, view_bytes(uint32_t{kTransmitHoldMark}));
    put_meta_store(rule, NFT_META_MARK);
    put_immediate(rule, view_bytes(target_ifindex));
    put_expression(rule, "fwd", [&] { put_number(rule, NFTA_FWD_SREG_DEV, NFT_REG_1); });
  });
  io::NetlinkSocket socket = open_rule_socket();
  io::check_netlink_result(batch.run_commands(socket.get()),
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
