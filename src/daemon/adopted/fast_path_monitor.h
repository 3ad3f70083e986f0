// Runs bridge::FastPath on the control thread, after every change of the firewall, the IPsec
// policies or the routes, and at intervals.
#pragma once

#include "bridge/fast_path/fast_path.h"
#include "daemon/adopted/stale_tunnel_entries.h"
#include "daemon/event_loop.h"
#include "daemon/membership/table_set.h"

namespace overlay::daemon {

class FastPathMonitor {
 public:
  /// Gets bridge::FastPath::get_route_mtus() after each update.
  using MtuHandler = std::function<void(const std::map<wire::Ipv4Address, uint32_t>&)>;

  /// The caller keeps `links` current. Throws std::runtime_error.
  FastPathMonitor(EventLoop& loop, bridge::Steering& steering, bridge::Netlink& netlink,
                  const bridge::LinkIndex& links, const bridge::FastPath::Settings& settings,
                  MtuHandler on_route_mtus);

  bridge::FastPath& get_fast_path() { return fast_path_; }
  const bridge::FastPath& get_fast_path() const { return fast_path_; }
  /// Takes the peers from `tables`, and updates the paths.
  void follow_tables(const TableSet& tables);

 private:
  void update_paths();
  void poll_kernel();

  const bridge::Steering& steering_;
  bridge::Netlink& netlink_;
  const bridge::LinkIndex& links_;
  StaleTunnelEntries stale_entries_;
  bridge::FastPath fast_path_;
  MtuHandler on_route_mtus_;
  std::optional<uint64_t> revision_;
  std::vector<io::Poller::Watch> watches_;
  EventLoop::Timer poll_timer_;
  EventLoop::Timer route_timer_;
};

}  // namespace overlay::daemon
