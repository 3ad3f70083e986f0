#include "io/tap/interface.h"

#include <linux/if.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>

#include "io/netlink.h"

namespace overlay::io::tap {
namespace {

constexpr std::string_view kAlias = "created by overlayd";
/// Frames that the kernel queues while the worker is busy or a handover is under way.
constexpr int kQueueLength = 8192;

/// The host would send its neighbor discovery into the port. A gateway may use any source address,
/// so those frames would count as its guest's, and as the guest's arrival during a move.
void disable_ipv6(const std::string& name) {
  const std::filesystem::path path = "/proc/sys/net/ipv6/conf/" + name + "/disable_ipv6";
  if (std::filesystem::exists(path) && !(std::ofstream(path) << 1 << std::flush)) {
    spdlog::warn("cannot set {} to 1, so a gateway's port passes the host's frames", path.string());
  }
}

}  // namespace

void configure_new_interface(const std::string& name) {
  disable_ipv6(name);
  const NetlinkLink changes(::rtnl_link_alloc(), ::rtnl_link_put);
  ::rtnl_link_set_ifalias(changes.get(), kAlias.data());
  ::rtnl_link_set_txqlen(changes.get(), kQueueLength);
  ::rtnl_link_set_flags(changes.get(), IFF_UP);
  check_netlink_result(::rtnl_link_change(open_netlink_socket(NETLINK_ROUTE).get(),
                                          query_link(name).get(), changes.get(), 0),
                       "configure interface " + name);
}

bool is_own_interface(const std::string& name) {
  const NetlinkLink link = query_link(name);
  const char* alias = ::rtnl_link_get_ifalias(link.get());
  return alias != nullptr && alias == kAlias;
}

}  // namespace overlay::io::tap
