#include "bridge/fast_path/filter_monitor.h"

#include <algorithm>
#include <fstream>
#include <system_error>

#include "bridge/stacked_devices.h"
#include "io/firewall/evaluation.h"

namespace overlay::bridge {
namespace {

/// The files exist while br_netfilter is loaded.
bool has_bridge_netfilter() {
  return std::ranges::any_of(std::array{"/proc/sys/net/bridge/bridge-nf-call-iptables",
                                        "/proc/sys/net/bridge/bridge-nf-call-ip6tables"},
                             [](const char* path) {
                               int value = 0;
                               return std::ifstream(path) >> value && value != 0;
                             });
}

}  // namespace

FilterMonitor::FilterMonitor() {
  try {
    ipsec_monitor_ = io::subscribe_netlink(NETLINK_XFRM, 1U << (XFRMNLGRP_POLICY - 1));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::protocol_not_supported) {
      throw;
    }
  }
}

bool FilterMonitor::read_announced_changes() {
  needs_nftables_ |= nftables_monitor_.consume_changes();
  needs_ipsec_ |= ipsec_monitor_ && io::discard_notifications(ipsec_monitor_.get());
  const bool has_changed = needs_nftables_ || needs_ipsec_;
  if (needs_nftables_) {
    nftables_chains_ = nftables_monitor_.read_chains();
    merge_rulesets();
  }
  if (needs_ipsec_) {
    filters_.ipsec = io::IpsecPolicies::read_from_kernel();
  }
  needs_nftables_ = needs_ipsec_ = false;
  return has_changed;
}

bool FilterMonitor::poll_unannounced_changes() {
  io::firewall::LegacyTables tables = io::firewall::LegacyTables::read_from_kernel();
  std::vector<io::firewall::OtherHook> hooks = hook_reader_.list_hooks();
  const bool had_bridge_netfilter =
      std::exchange(filters_.has_bridge_netfilter, has_bridge_netfilter());
  if (tables != legacy_tables_ || hooks != other_hooks_) {
    legacy_tables_ = std::move(tables);
    other_hooks_ = std::move(hooks);
    merge_rulesets();
    return true;
  }
  return had_bridge_netfilter != filters_.has_bridge_netfilter;
}

bool FilterMonitor::follow_link(int ifindex, const Link* link) {
  if (link == nullptr) {
    device_names_.erase(ifindex);
  } else if (const std::string name = std::exchange(device_names_[ifindex], link->name);
             name != link->name) {
    needs_nftables_ |= !name.empty() &&
                       std::ranges::any_of(nftables_chains_, [](const io::firewall::Chain& chain) {
                         return !chain.devices.empty();
                       });
  }
  return link != nullptr && is_stacked_device(*link)
             ? filters_.lower_by_upper_ifindex.emplace(ifindex, link->parent_ifindex).second
             : filters_.lower_by_upper_ifindex.erase(ifindex) != 0;
}

bool FilterMonitor::read_device_filters(Netlink& netlink, std::span<const int> ifindexes,
                                        HookType hook_type) {
  bool has_changed = false;
  for (const int ifindex : ifindexes) {
    const auto count_filters = [&](bool includes_ingress) {
      return std::ranges::count_if(
          netlink.list_filter_handles(ifindex, includes_ingress),
          [](uint32_t handle) { return handle != kIngressSite.filter_handle; });
    };
    const auto filter_count = count_filters(true);
    auto egress_count = filter_count != 0 ? count_filters(false) : 0;
    // An `ingress` qdisc lists its filters for both directions.
    if (egress_count != 0 && egress_count * 2 == filter_count &&
        std::ranges::count(netlink.list_qdiscs(ifindex), "ingress") != 0) {
      egress_count = 0;
    }
    const TcxProgramCounts programs = tcx_program_counts_[ifindex] = count_tcx_programs(ifindex);
    const size_t own_program_count = hook_type == HookType::kTcx ? 1 : 0;
    const auto record_state = [&](std::set<int>& filtered_ifindexes, bool is_filtered) {
      has_changed |= is_filtered ? filtered_ifindexes.insert(ifindex).second
                                 : filtered_ifindexes.erase(ifindex) != 0;
    };
    record_state(filters_.devices.egress_ifindexes,
                 egress_count != 0 || programs.egress > own_program_count);
    record_state(filters_.devices.ingress_ifindexes,
                 filter_count > egress_count || programs.ingress > own_program_count);
  }
  return has_changed;
}

void FilterMonitor::forget_device(int ifindex) {
  tcx_program_counts_.erase(ifindex);
  filters_.devices.egress_ifindexes.erase(ifindex);
  filters_.devices.ingress_ifindexes.erase(ifindex);
}

std::optional<TcxProgramCounts> FilterMonitor::find_tcx_program_counts(int ifindex) const {
  const auto counts = tcx_program_counts_.find(ifindex);
  return counts != tcx_program_counts_.end() ? std::optional(counts->second) : std::nullopt;
}

void FilterMonitor::merge_rulesets() {
  filters_.firewall = nftables_chains_;
  legacy_tables_.append_chains(filters_.firewall);
  for (const io::firewall::OtherHook& hook : other_hooks_) {
    filters_.firewall.push_back(make_opaque_chain(hook.description, hook.family, hook.hook));
  }
  filters_.mark_tests = list_mark_tests(filters_.firewall);
}

}  // namespace overlay::bridge
