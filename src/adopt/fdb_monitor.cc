#include "adopt/fdb_monitor.h"

#include <linux/neighbour.h>
#include <net/ethernet.h>
#include <netlink/msg.h>

#include "wire/inner_frame.h"

namespace overlay::adopt {

FdbMonitor::FdbMonitor() {
  constexpr std::string_view kOperation = "subscribe to changes of forwarding entries";
  io::check_netlink_result(nl_socket_add_membership(socket_.get(), RTNLGRP_NEIGH), kOperation);
  io::check_netlink_result(nl_socket_set_nonblocking(socket_.get()), kOperation);
}

bool FdbMonitor::consume_changes(const std::set<uint64_t>& macs) {
  bool has_changed = false;
  // Each notification is a datagram of its own, far smaller than this.
  alignas(nlmsghdr) std::array<uint8_t, 4096> buffer;
  while (true) {
    const ssize_t size = recv(get_descriptor(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno != ENOBUFS) {
      return has_changed;
    }
    auto* header = reinterpret_cast<nlmsghdr*>(buffer.data());
    if (size < 0 || nlmsg_ok(header, static_cast<int>(size)) == 0) {
      has_changed |= !macs.empty();
      continue;
    }
    const nlattr* address = nlmsg_find_attr(header, sizeof(ndmsg), NDA_LLADDR);
    has_changed |= static_cast<const ndmsg*>(nlmsg_data(header))->ndm_family == AF_BRIDGE &&
                   address != nullptr && nla_len(address) == ETH_ALEN &&
                   macs.contains(wire::load_mac(static_cast<const uint8_t*>(nla_data(address))));
  }
}

}  // namespace overlay::adopt
