#include "bridge/fast_path/transmit_queues.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/pkt_cls.h>
#include <linux/pkt_sched.h>
#include <linux/sockios.h>
#include <linux/tc_act/tc_skbedit.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include "bridge/bpf_object.h"
#include "bridge/clsact_qdisc.h"
#include "bridge/uplink_offloads.h"
#include "bridge/vxlan_network.h"
#include "io/interface_request.h"
#include "io/nftables.h"

OVERLAY_EMBED_FILE(queue_hash_object, BPF_OBJECT_PATH);

namespace overlay::bridge {
namespace {

constexpr std::chrono::seconds kRetryInterval(60);
/// These select a flow by the packet's hash or socket.
constexpr std::array<std::string_view, 4> kHashingQdiscs = {"fq_codel", "fq", "fq_pie", "cake"};
constexpr size_t kHoldCapacityBytes = size_t{128} << 20;

void put_queue_action(nl_msg* message, uint32_t queue_count) {
  using io::nftables::put_nested;
  put_nested(message, TCA_BPF_ACT, [&] {
    put_nested(message, 1, [&] {
      nla_put_string(message, TCA_ACT_KIND, "skbedit");
      put_nested(message, TCA_ACT_OPTIONS, [&] {
        // The device's other filters still run.
        const tc_skbedit parameters = {.action = TC_ACT_UNSPEC};
        nla_put(message, TCA_SKBEDIT_PARMS, sizeof parameters, &parameters);
        nla_put_u16(message, TCA_SKBEDIT_QUEUE_MAPPING, 0);
        nla_put_u16(message, TCA_SKBEDIT_QUEUE_MAPPING_MAX, queue_count - 1);
        nla_put_u64(message, TCA_SKBEDIT_FLAGS, SKBEDIT_F_TXQ_SKBHASH);
      });
    });
  });
}

}  // namespace

uint32_t get_transmit_queue_count(const Link& link) {
  ethtool_channels channels = {.cmd = ETHTOOL_GCHANNELS};
  ifreq request = io::make_interface_request(link.name);
  request.ifr_data = reinterpret_cast<char*>(&channels);
  try {
    io::run_interface_request(SIOCETHTOOL, request);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::operation_not_supported) {
      throw;
    }
  }
  return std::max(channels.tx_count + channels.combined_count, 1U);
}

std::optional<std::string> TransmitQueues::prepare_device(std::span<const Link> links,
                                                          const Link& device) {
  if (!results_.contains(device.ifindex)) {
    results_[device.ifindex] = add_filters(links, device);
  }
  return results_[device.ifindex];
}

bool TransmitQueues::verify_devices(std::span<const Link> links) {
  queue_counts_.clear();
  const auto previous_results = std::exchange(results_, {});
  for (const auto& [ifindex, result] : previous_results) {
    if (const Link* device = find_link(links, ifindex)) {
      prepare_device(links, *device);
    }
  }
  return results_ != previous_results;
}

bool TransmitQueues::has_failure() const {
  return std::ranges::any_of(results_, [](const auto& entry) { return entry.second.has_value(); });
}

std::optional<uint32_t> TransmitQueues::find_queue_count(int ifindex) const {
  const auto count = queue_counts_.find(ifindex);
  return count != queue_counts_.end() ? std::optional(count->second) : std::nullopt;
}

std::optional<std::string> TransmitQueues::add_filters(std::span<const Link> links,
                                                       const Link& device) {
  for (const Link* link : list_receiving_devices(links, device)) {
    // A TAP device on the bridge that has the host's address leads to no other host.
    if (!link->is_up || link->root_qdisc == "noqueue" || (link->kind == "tun" && link != &device)) {
      continue;
    }
    try {
      prepare_nic(*link);
    } catch (const std::runtime_error& error) {
      return fmt::format("a lane's packets could take different queues of {}: {}", link->name,
                         error.what());
    }
  }
  return std::nullopt;
}

void TransmitQueues::prepare_nic(const Link& link) {
  if (link.root_qdisc == "mqprio" || link.root_qdisc == "taprio") {
    throw std::runtime_error(fmt::format("its {} qdisc selects them", link.root_qdisc));
  }
  const uint32_t queue_count = queue_counts_[link.ifindex] = get_transmit_queue_count(link);
  const std::vector<std::string> qdiscs = netlink_.list_qdiscs(link.ifindex);
  if (queue_count == 1 && std::ranges::find_first_of(qdiscs, kHashingQdiscs) == qdiscs.end()) {
    return;
  }
  const bool has_fq = std::ranges::count(qdiscs, "fq") != 0;
  Nic& nic = nics_[link.ifindex];
  if (nic.queue_count == queue_count && nic.has_orphan_filter == has_fq &&
      find_program(link.ifindex, kQueueSite) &&
      (!has_fq || find_program(link.ifindex, kOrphanSite))) {
    return;
  }
  if (has_packet_hold(steering_)) {
    throw std::runtime_error("it gets its filter after the owner change");
  }
  if (const auto now = std::chrono::steady_clock::now(); now >= nic.retry_time) {
    try {
      add_filter(link, queue_count, has_fq);
      nic = {.queue_count = queue_count, .has_orphan_filter = has_fq};
      return;
    } catch (const std::runtime_error& error) {
      nic = {.retry_time = now + kRetryInterval, .error = error.what()};
    }
  }
  throw std::runtime_error(nic.error);
}

void TransmitQueues::add_filter(const Link& link, uint32_t queue_count, bool has_fq) {
  // That qdisc would accept the filter and run it on ingress.
  if (std::ranges::count(netlink_.list_qdiscs(link.ifindex), "ingress") != 0) {
    throw std::runtime_error("its ingress qdisc excludes egress filters; replace it with clsact");
  }
  const BpfObject object({queue_hash_object_begin, queue_hash_object_end}, {},
                         "load the queue filter");
  const common::FileDescriptor program = object.open_program(std::string(kQueueSite.program_name));
  {
    const Destinations destinations(steering_);
    PacketHold hold(netlink_, steering_, destinations, kHoldCapacityBytes);
    add_clsact_qdisc_without_loss(netlink_, steering_, hold, link.ifindex);
  }
  nl_msg* message = nlmsg_alloc_simple(RTM_NEWTFILTER, NLM_F_CREATE | NLM_F_REPLACE);
  tcmsg header = {.tcm_ifindex = link.ifindex,
                  .tcm_handle = kQueueSite.filter_handle,
                  .tcm_parent = TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_EGRESS),
                  .tcm_info = TC_H_MAKE(kFilterPriority << 16, htons(ETH_P_ALL))};
  nlmsg_append(message, &header, sizeof header, NLMSG_ALIGNTO);
  nla_put_string(message, TCA_KIND, "bpf");
  io::nftables::put_nested(message, TCA_OPTIONS, [&] {
    nla_put_u32(message, TCA_BPF_FD, program.get());
    put_queue_action(message, queue_count);
  });
  // nl_send_sync() frees the message.
  io::check_netlink_result(nl_send_sync(io::open_netlink_socket(NETLINK_ROUTE).get(), message),
                           "add a tc filter with the action skbedit (needs Linux 5.19)");
  if (has_fq) {
    attach_program(object.open_program(std::string(kOrphanSite.program_name)).get(), link.ifindex,
                   kOrphanSite, HookType::kClsact);
  } else {
    detach_program(link.ifindex, kOrphanSite);
  }
}

}  // namespace overlay::bridge
