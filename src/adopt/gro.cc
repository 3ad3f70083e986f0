#include "adopt/gro.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <stdexcept>

#include "common/system_error.h"

namespace overlay::adopt {
namespace {

/// Returns the setting after `command`, or 0 if the device no longer exists.
uint32_t run_ethtool_command(uint32_t ifindex, ethtool_value command) {
  ifreq request{};
  if (if_indextoname(ifindex, request.ifr_name) == nullptr) {
    return 0;
  }
  request.ifr_data = reinterpret_cast<char*>(&command);
  const auto handle =
      common::check_descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket");
  common::check_system_call(ioctl(handle.get(), SIOCETHTOOL, &request),
                            std::string("configure GRO on ") + request.ifr_name);
  return command.data;
}

}  // namespace

void suspend_gro(std::span<const Link> uplinks, SteeringState& state) {
  const std::span slots(state.suspended_gro_ifindexes);
  for (const Link& uplink : uplinks) {
    if (run_ethtool_command(uplink.ifindex, {.cmd = ETHTOOL_GGRO}) == 0) {
      continue;
    }
    const auto slot = std::ranges::find(slots, 0U);
    if (slot == slots.end()) {
      throw std::runtime_error("a host can have at most " + std::to_string(slots.size()) +
                               " uplinks");
    }
    *slot = uplink.ifindex;
    run_ethtool_command(uplink.ifindex, {.cmd = ETHTOOL_SGRO, .data = 0});
  }
}

void restore_gro(SteeringState& state) {
  for (uint32_t& ifindex : state.suspended_gro_ifindexes) {
    if (ifindex != 0) {
      run_ethtool_command(ifindex, {.cmd = ETHTOOL_SGRO, .data = 1});
      ifindex = 0;
    }
  }
}

}  // namespace overlay::adopt
