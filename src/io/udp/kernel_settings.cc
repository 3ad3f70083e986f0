#include "io/udp/kernel_settings.h"

#include <fcntl.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/address.h"
#include "common/file.h"
#include "common/system_error.h"
#include "io/netlink.h"
#include "io/sending_interfaces.h"

namespace overlay::io::udp {
namespace {

/// The kernel's timers can fire an eighth late.
constexpr int kMaxResolutionTimeMs = 900;
/// A next hop that stops answering keeps its MAC address this long, while broadcast requests look
/// for a new one. It far exceeds a lease, after which frames wait in the hold queue.
constexpr int kRefreshTimeMs = 60'000;

/// Only the next request ends a resolution that a partition has blocked, so more of them shorten
/// the wait. But every host of a subnet may be asking for the same dead neighbor.
constexpr uint64_t kSubnetRequestCount = 3 * uint64_t{1024};
constexpr uint64_t kMaxRequestCount = 9;

int read_setting(const std::filesystem::path& path) { return std::stoi(common::read_file(path)); }

/// Moves the setting into the range from `minimum` to `maximum`, and returns its value there.
int clamp_setting(const std::filesystem::path& path, int minimum, int maximum) {
  const int previous_value = read_setting(path);
  const int value = std::clamp(previous_value, minimum, maximum);
  if (value == previous_value) {
    return value;
  }
  try {
    const auto file = common::check_descriptor(::open(path.c_str(), O_WRONLY | O_CLOEXEC), "open");
    common::write_all(file.get(), std::to_string(value), path.string());
    spdlog::info("set {} to {}", path.string(), value);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot set {} to {}: {}; until it is set, packets can be reordered or lost",
                 path.string(), value, error.what());
  }
  return value;
}

/// For a setting that older kernels lack.
void turn_off_setting(const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) {
    clamp_setting(path, 0, 0);
  }
}

void configure_neighbors(const std::filesystem::path& directory) {
  const int request_count =
      read_setting(directory / "mcast_solicit") + read_setting(directory / "app_solicit");
  const int interval_ms = clamp_setting(directory / "retrans_time_ms", 0,
                                        kMaxResolutionTimeMs / std::max(request_count, 1));
  clamp_setting(directory / "mcast_resolicit", kRefreshTimeMs / std::max(interval_ms, 1), INT_MAX);
}

void configure_arp(const std::string& interface, const SendingInterfaces& interfaces) {
  const std::filesystem::path directory = "/proc/sys/net/ipv4/neigh/" + interface;
  const auto subnet = interfaces.subnet_sizes.find(interface);
  // A routed host's on-link peers are not in the interface's subnet, so their number is unknown.
  // An operator who has turned broadcast requests off resolves by other means.
  if (!interfaces.is_routed && subnet != interfaces.subnet_sizes.end() &&
      read_setting(directory / "mcast_solicit") != 0) {
    clamp_setting(
        directory / "mcast_solicit",
        static_cast<int>(std::min(kSubnetRequestCount / subnet->second, kMaxRequestCount)),
        INT_MAX);
  }
  configure_neighbors(directory);
  turn_off_setting(fmt::format("/proc/sys/net/ipv4/conf/{}/arp_evict_nocarrier", interface));
}

void configure_neighbor_discovery(const std::string& interface) {
  const std::filesystem::path directory = "/proc/sys/net/ipv6/neigh/" + interface;
  if (std::filesystem::exists(directory)) {
    configure_neighbors(directory);
    turn_off_setting(fmt::format("/proc/sys/net/ipv6/conf/{}/ndisc_evict_nocarrier", interface));
  }
}

}  // namespace

KernelSettings::KernelSettings(wire::Ipv4Address address) : address_(address) {
  if (address >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET) {
    return;
  }
  monitor_ = subscribe_netlink(NETLINK_ROUTE, RTMGRP_IPV4_IFADDR | RTMGRP_LINK);
  turn_off_setting("/proc/sys/net/core/txq_reselection_ms");
  apply_settings();
}

const std::string& KernelSettings::refresh_settings() {
  if (monitor_ && read_host_notifications(monitor_.get(), ifindexes_)) {
    apply_settings();
  }
  return error_;
}

void KernelSettings::apply_settings() {
  try {
    const SendingInterfaces interfaces = find_sending_interfaces(address_);
    ifindexes_.clear();
    for (const std::string& name : interfaces.names) {
      ifindexes_.insert(static_cast<int>(::if_nametoindex(name.c_str())));
    }
    if (!interfaces.has_address) {
      error_ = "no interface has the host's address " + common::format_ipv4(address_);
      return;
    }
    for (const std::string& name : interfaces.names) {
      configure_arp(name, interfaces);
    }
    if (interfaces.is_routed) {
      std::ranges::for_each(interfaces.names, configure_neighbor_discovery);
    }
    error_.clear();
  } catch (const std::runtime_error& error) {
    error_ = error.what();  // An interface has just been deleted, and a notification follows.
  }
}

}  // namespace overlay::io::udp
