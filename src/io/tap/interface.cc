#include "io/tap/interface.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <netlink/route/qdisc.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "common/system_error.h"
#include "io/interface_request.h"
#include "io/netlink.h"
#include "wire/offload_header.h"

namespace overlay::io::tap {
namespace {

constexpr std::string_view kAlias = "created by overlayd";
/// Frames that the kernel queues while the worker is busy or a handover is under way.
constexpr unsigned kQueueLength = 8192;

/// The host would send its neighbor discovery into the port.
void disable_ipv6(const std::string& name) {
  const std::filesystem::path path = "/proc/sys/net/ipv6/conf/" + name + "/disable_ipv6";
  if (std::filesystem::exists(path) && !(std::ofstream(path) << 1 << std::flush)) {
    spdlog::warn("cannot set {} to 1, so its port discards the host's frames", path.string());
  }
}

void raise_queue_length(const std::string& name) {
  const NetlinkLink link = query_link(name);
  if (::rtnl_link_get_txqlen(link.get()) < kQueueLength) {
    const NetlinkLink changes(::rtnl_link_alloc(), ::rtnl_link_put);
    ::rtnl_link_set_txqlen(changes.get(), kQueueLength);
    check_netlink_result(
        ::rtnl_link_change(open_netlink_socket(NETLINK_ROUTE).get(), link.get(), changes.get(), 0),
        "set txqueuelen of interface " + name);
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

namespace {

/// Linux discards the packets of a device that is up while it replaces the qdisc.
void remove_qdisc(const std::string& name) {
  const std::unique_ptr<rtnl_qdisc, decltype(&::rtnl_qdisc_put)> qdisc(::rtnl_qdisc_alloc(),
                                                                       ::rtnl_qdisc_put);
  ::rtnl_tc_set_ifindex(TC_CAST(qdisc.get()), static_cast<int>(::if_nametoindex(name.c_str())));
  ::rtnl_tc_set_parent(TC_CAST(qdisc.get()), TC_H_ROOT);
  ::rtnl_tc_set_kind(TC_CAST(qdisc.get()), "noqueue");
  check_netlink_result(::rtnl_qdisc_add(open_netlink_socket(NETLINK_ROUTE).get(), qdisc.get(),
                                        NLM_F_CREATE | NLM_F_REPLACE),
                       "remove the qdisc of interface " + name);
}

OpenDevice attach_to_device(const std::string& name, bool has_qdisc) {
  ifreq request = make_interface_request(name);
  const std::string operation = "attach to TAP device " + name;
  const bool is_new = ::if_nametoindex(name.c_str()) == 0;
  common::FileDescriptor device = common::check_descriptor(
      ::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open /dev/net/tun");
  const auto control_device = [&](unsigned long command, auto argument) {
    common::check_system_call(::ioctl(device.get(), command, argument), operation);
  };
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  control_device(TUNSETIFF, &request);
  const int header_size = sizeof(wire::offload::OffloadHeader);
  control_device(TUNSETVNETHDRSZ, &header_size);
  control_device(TUNSETOFFLOAD, 0UL | TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6 | TUN_F_TSO_ECN);
  if (is_new) {
    if (!has_qdisc) {
      remove_qdisc(name);
    }
    configure_new_interface(name);
    control_device(TUNSETPERSIST, 1UL);
  } else {
    raise_queue_length(name);
  }
  return {std::move(device), is_own_interface(name)};
}

}  // namespace

OpenDevice open_device(const std::string& name) {
  return attach_to_device(name, /*has_qdisc=*/true);
}

OpenDevice open_relay(const std::string& name) {
  return attach_to_device(name, /*has_qdisc=*/false);
}

ino_t get_own_namespace() {
  struct stat status = {};
  common::check_system_call(::stat("/proc/thread-self/ns/net", &status), "find the namespace");
  return status.st_ino;
}

std::string find_local_name(int device) {
  const common::FileDescriptor network =
      common::check_descriptor(::ioctl(device, TUNGETDEVNETNS), "query the TAP device");
  struct stat status = {};
  ifreq request = {};
  common::check_system_call(::fstat(network.get(), &status), "query the TAP device");
  common::check_system_call(::ioctl(device, TUNGETIFF, &request), "query the TAP device");
  return status.st_ino == get_own_namespace() ? request.ifr_name : "";
}

bool is_in_other_namespace(int device) {
  try {
    return find_local_name(device).empty();
  } catch (const std::runtime_error&) {
    return false;  // It has been deleted.
  }
}

bool is_relay_name(std::string_view name) {
  return name.starts_with("ovr") && name.size() == IFNAMSIZ - 1;
}

bool is_own_alias(std::string_view alias) { return alias == kAlias; }

bool is_own_interface(const std::string& name) {
  const NetlinkLink link = query_link(name);
  const char* alias = ::rtnl_link_get_ifalias(link.get());
  return alias != nullptr && is_own_alias(alias);
}

}  // namespace overlay::io::tap
