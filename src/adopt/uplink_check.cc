#include "adopt/uplink_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "bridge/adoption_record.h"
#include "io/probe/echo_prober.h"

namespace overlay::adopt {
namespace {

constexpr auto kEchoTimeout = std::chrono::milliseconds(200);

/// True if the packets that IP receives on `device` can have passed `uplink`: it is that device, or
/// lies below it as the port of a bond, bridge or VRF, or as the parent of a VLAN or macvlan.
bool is_at_or_below(std::span<const Link> links, int uplink, const Link& device) {
  if (device.ifindex == uplink) {
    return true;
  }
  return std::ranges::any_of(links, [&](const Link& lower) {
    const bool is_parent = device.kind != "veth" && lower.ifindex == device.parent_ifindex;
    return (lower.master_ifindex == device.ifindex || is_parent) &&
           is_at_or_below(links, uplink, lower);
  });
}

}  // namespace

std::vector<std::string> list_uplink_problems(const HostView& view, std::span<const Link> links,
                                              std::span<const int> uplinks) {
  std::vector<std::string> problems;
  for (const int ifindex : uplinks) {
    const Link& link = *bridge::find_link(links, ifindex);
    if (!bridge::can_receive_packets(link, links)) {
      problems.push_back(fmt::format(
          "uplink {} receives no packets; name each device that receives VXLAN with --uplink",
          link.name));
    } else if (link.mac == 0) {
      problems.push_back(fmt::format("uplink {} is not an Ethernet device", link.name));
    }
  }
  io::EchoProber prober(view.address);
  prober.probe_peers(view.list_peers(), kEchoTimeout);
  for (const int ifindex : prober.get_arrival_ifindexes()) {
    const Link* device = bridge::find_link(links, ifindex);
    if (device != nullptr && std::ranges::none_of(uplinks, [&](int uplink) {
          return is_at_or_below(links, uplink, *device);
        })) {
      problems.push_back(
          fmt::format("packets of other hosts arrive on {0}, which is no uplink; pass --uplink {0}",
                      device->name));
    }
  }
  return problems;
}

}  // namespace overlay::adopt
