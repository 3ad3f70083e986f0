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
#include <spdlog/spdlog.h>

#include "bridge/bpf_object.h"
#include "bridge/clsact_qdisc.h"
#include "bridge/fast_path/lane_packets.h"
#include "bridge/uplink_offloads.h"
#include "bridge/vxlan_network.h"
#include "io/interface_request.h"
#include "io/nftables.h"

OVERLAY_EMBED_FILE(queue_hash_object, BPF_OBJECT_PATH);

namespace overlay::bridge {
namespace {

constexpr std::chrono::seconds kRetryInterval(60);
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
  // overlayd's own packets need the filter too, also toward a peer that is on the slow path.
  for (const SteeringSlot& slot :
       steering_.get_slots().subspan(kFirstUplinkSlot, kFirstGuestSlot - kFirstUplinkSlot)) {
    const Link* uplink = find_link(links, static_cast<int>(slot.ifindex));
    if (uplink != nullptr && !results_.contains(uplink->ifindex)) {
      if (const std::optional<std::string> error = add_lane_filter(*uplink)) {
        spdlog::debug("{}", *error);
      }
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
  if (std::optional<std::string> error = add_lane_filter(device)) {
    return error;
  }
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

std::optional<std::string> TransmitQueues::add_lane_filter(const Link& link) {
  try {
    const auto hook_type = static_cast<HookType>(steering_.get_state().hook_type);
    if (hook_type == HookType::kClsact &&
        std::ranges::count(netlink_.list_qdiscs(link.ifindex), "clsact") == 0) {
      change_device(link, [&] { add_qdisc(link); });
    }
    if (!lane_program_) {
      lane_program_ = load_lane_program(steering_, link.ifindex);
    }
    attach_program(lane_program_.get(), link.ifindex, kLaneSite, hook_type);
  } catch (const std::runtime_error& error) {
    return fmt::format("{} lacks the filter {}: {}", link.name, kLaneSite.program_name,
                       error.what());
  }
  return std::nullopt;
}

void TransmitQueues::prepare_nic(const Link& link) {
  if (link.root_qdisc == "mqprio" || link.root_qdisc == "taprio") {
    throw std::runtime_error(fmt::format("its {} qdisc selects them", link.root_qdisc));
  }
  const uint32_t queue_count = queue_counts_[link.ifindex] = get_transmit_queue_count(link);
  const bool has_fq = std::ranges::count(netlink_.list_qdiscs(link.ifindex), "fq") != 0;
  if (queue_count == 1 && !has_fq) {
    return;
  }
  Nic& nic = nics_[link.ifindex];
  if (nic.queue_count == queue_count && nic.has_orphan_filter == has_fq &&
      find_program(link.ifindex, kQueueSite) &&
      (!has_fq || find_program(link.ifindex, kOrphanSite))) {
    return;
  }
  change_device(link, [&] { add_filter(link, queue_count, has_fq); });
  nic = {.queue_count = queue_count, .has_orphan_filter = has_fq};
}

void TransmitQueues::change_device(const Link& link, absl::FunctionRef<void()> change) {
  if (has_packet_hold(steering_)) {
    throw std::runtime_error("it gets its filter after the owner change");
  }
  Nic& nic = nics_[link.ifindex];
  if (const auto now = std::chrono::steady_clock::now(); now >= nic.retry_time) {
    try {
      change();
      return;
    } catch (const std::runtime_error& error) {
      nic = {.retry_time = now + kRetryInterval, .error = error.what()};
    }
  }
  throw std::runtime_error(nic.error);
}

void TransmitQueues::add_qdisc(const Link& link) {
  // That qdisc would accept the filter and run it on ingress.
  if (std::ranges::count(netlink_.list_qdiscs(link.ifindex), "ingress") != 0) {
    throw std::runtime_error("its ingress qdisc excludes egress filters; replace it with clsact");
  }
  const Destinations destinations(steering_);
  PacketHold hold(netlink_, steering_, destinations, kHoldCapacityBytes);
  add_clsact_qdisc_without_loss(netlink_, steering_, hold, link.ifindex);
}

void TransmitQueues::add_filter(const Link& link, uint32_t queue_count, bool has_fq) {
  const BpfObject object({queue_hash_object_begin, queue_hash_object_end}, {},
                         "load the queue filter");
  const common::FileDescriptor program = object.open_program(std::string(kQueueSite.program_name));
  add_qdisc(link);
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
