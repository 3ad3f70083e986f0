#include "adopt/fdb_monitor.h"

#include <linux/neighbour.h>
#include <net/ethernet.h>
#include <netlink/msg.h>

#include <algorithm>

#include "wire/inner_frame.h"

namespace overlay::adopt {

bool FdbChanges::includes_any_mac(const std::set<uint64_t>& watched_macs) const {
  return std::ranges::any_of(watched_macs,
                             [&](uint64_t mac) { return is_incomplete || macs.contains(mac); });
}

bool FdbChanges::includes_any_port(const std::set<int>& watched_ifindexes) const {
  return std::ranges::any_of(
      watched_ifindexes, [&](int ifindex) { return is_incomplete || ifindexes.contains(ifindex); });
}

FdbMonitor::FdbMonitor() {
  constexpr std::string_view kOperation = "subscribe to changes of forwarding entries";
  io::check_netlink_result(nl_socket_add_membership(socket_.get(), RTNLGRP_NEIGH), kOperation);
  io::check_netlink_result(nl_socket_set_nonblocking(socket_.get()), kOperation);
}

FdbChanges FdbMonitor::consume_changes() {
  FdbChanges changes;
  // Each notification is a datagram of its own, far smaller than this.
  alignas(nlmsghdr) std::array<uint8_t, 4096> buffer;
  while (true) {
    const ssize_t size = recv(get_descriptor(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno != ENOBUFS) {
      return changes;
    }
    auto* header = reinterpret_cast<nlmsghdr*>(buffer.data());
    if (size < 0 || nlmsg_ok(header, static_cast<int>(size)) == 0) {
      changes.is_incomplete = true;
      continue;
    }
    const nlattr* address = nlmsg_find_attr(header, sizeof(ndmsg), NDA_LLADDR);
    const auto* entry = static_cast<const ndmsg*>(nlmsg_data(header));
    if (entry->ndm_family == AF_BRIDGE && address != nullptr && nla_len(address) == ETH_ALEN) {
      changes.macs.insert(wire::load_mac(static_cast<const uint8_t*>(nla_data(address))));
      changes.ifindexes.insert(entry->ndm_ifindex);
    }
  }
}

}  // namespace overlay::adopt
