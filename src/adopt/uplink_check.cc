#include "adopt/uplink_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "bridge/adoption_record.h"
#include "bridge/uplink_offloads.h"
#include "io/probe/echo_prober.h"

namespace overlay::adopt {
namespace {

constexpr auto kEchoTimeout = std::chrono::milliseconds(200);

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
    if (device != nullptr &&
        std::ranges::none_of(
            bridge::list_receiving_devices(links, *device),
            [&](const Link* lower) { return std::ranges::count(uplinks, lower->ifindex) != 0; })) {
      problems.push_back(
          fmt::format("packets of other hosts arrive on {0}, which is no uplink; pass --uplink {0}",
                      device->name));
    }
  }
  return problems;
}

}  // namespace overlay::adopt
