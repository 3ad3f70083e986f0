#include "bridge/attachment_group.h"

#include <fmt/format.h>
#include <netlink/route/link.h>

#include "io/bridge_port_filter.h"
#include "io/netlink.h"

namespace overlay::bridge {
namespace {

void replace_group(int ifindex, uint32_t old_group, uint32_t new_group) {
  const io::NetlinkSocket socket = io::open_netlink_socket(NETLINK_ROUTE);
  rtnl_link* found = nullptr;
  int result = ::rtnl_link_get_kernel(socket.get(), ifindex, nullptr, &found);
  const io::NetlinkLink link(found, ::rtnl_link_put);
  if (result >= 0 && ::rtnl_link_get_group(link.get()) == old_group) {
    const io::NetlinkLink changes(::rtnl_link_alloc(), ::rtnl_link_put);
    const io::NetlinkLink target(::rtnl_link_alloc(), ::rtnl_link_put);
    ::rtnl_link_set_ifindex(target.get(), ifindex);
    ::rtnl_link_set_group(changes.get(), new_group);
    result = ::rtnl_link_change(socket.get(), target.get(), changes.get(), 0);
  }
  if (result != -NLE_NODEV && result != -NLE_OBJ_NOTFOUND) {
    io::check_netlink_result(
        result, fmt::format("put network device {} into group {}", ifindex, new_group));
  }
}

}  // namespace

void join_attachment_group(int ifindex) {
  replace_group(ifindex, io::kDefaultDeviceGroup, io::kAttachedDeviceGroup);
}

void leave_attachment_group(int ifindex) {
  replace_group(ifindex, io::kAttachedDeviceGroup, io::kDefaultDeviceGroup);
}

}  // namespace overlay::bridge
