#include "daemon/adopted/fast_path_monitor.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

constexpr protocol::Duration kPollInterval = 250ms;
/// With a large table of iptables-legacy, the interval is this many times the duration of a poll.
constexpr int kPollIntervalFactor = 20;

std::vector<wire::Ipv4Address> list_peers(const TableSet& tables, wire::Ipv4Address own_address) {
  absl::flat_hash_set<wire::Ipv4Address> addresses;
  for (const auto& [key, vm] : tables.get_vms()) {
    addresses.insert({vm.host_address(), vm.next_host_address()});
  }
  addresses.erase(0);
  addresses.erase(own_address);
  std::vector<wire::Ipv4Address> peers(addresses.begin(), addresses.end());
  std::ranges::sort(peers);
  return peers;
}

}  // namespace

FastPathMonitor::FastPathMonitor(EventLoop& loop, bridge::Steering& steering,
                                 bridge::Netlink& netlink, const bridge::LinkIndex& links,
                                 const bridge::FastPath::Settings& settings,
                                 MtuHandler on_route_mtus)
    : steering_(steering),
      netlink_(netlink),
      links_(links),
      fast_path_(steering, netlink, settings),
      on_route_mtus_(std::move(on_route_mtus)),
      poll_timer_(loop, [this] { poll_kernel(); }),
      route_timer_(loop, [this] { update_paths(); }) {
  for (const int descriptor : fast_path_.list_descriptors()) {
    watches_.push_back(loop.watch_descriptor(descriptor, [this] { update_paths(); }));
  }
  poll_timer_.start({});
}

void FastPathMonitor::follow_tables(const TableSet& tables) {
  try {
    if (steering_.get_owner() == bridge::kOwnerDaemon && fast_path_.get_settings().is_enabled) {
      stale_entries_.remove_entries(netlink_, links_, tables);
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot remove the static entries of moved VMs: {}", error.what());
  }
  if (std::exchange(revision_, tables.get_revision()) != tables.get_revision()) {
    fast_path_.set_peers(list_peers(tables, fast_path_.get_settings().host.address));
  }
  update_paths();
}

void FastPathMonitor::update_paths() {
  fast_path_.update_paths(links_);
  on_route_mtus_(fast_path_.get_route_mtus());
  if (fast_path_.has_unread_routes()) {
    route_timer_.start(1ms);
  }
}

void FastPathMonitor::poll_kernel() {
  const protocol::Time start_time = get_monotonic_time();
  fast_path_.request_poll();
  update_paths();
  const protocol::Time now = get_monotonic_time();
  const auto interval =
      std::clamp<protocol::Duration>((now - start_time) * kPollIntervalFactor, kPollInterval, 1s);
  fast_path_.extend_bypass(now + interval + kPollInterval);
  poll_timer_.start(interval);
}

}  // namespace overlay::daemon
