#include "bridge/device_check.h"

#include <algorithm>

#include "bridge/fast_path/transmit_queues.h"
#include "bridge/link_cache.h"

namespace overlay::bridge {
namespace {

bool has_same_link(Netlink& netlink, const Link& expected, DeviceCheckResult& result) {
  const bool is_segmenter = expected.name == kSegmenterInputName;
  // Linux announces every change of a device that is up, except that of its XDP program.
  const bool is_announced = expected.is_up && !is_segmenter;
  if (is_announced && !expected.vxlan) {
    return true;
  }
  const std::optional<Link> link = netlink.find_link(expected.ifindex);
  if (link && is_segmenter) {
    result.segmenter_drop_count = link->transmit_drop_count;
  }
  return link && (is_announced || has_same_state(*link, expected)) &&
         link->has_xdp_program == expected.has_xdp_program;
}

bool has_static_entries(Netlink& netlink, const ExpectedDevice& device) {
  if (device.static_macs.empty()) {
    return true;
  }
  std::set<uint64_t> missing_macs(device.static_macs.begin(), device.static_macs.end());
  for (const FdbEntry& entry : netlink.list_fdb_entries(device.link.ifindex)) {
    if (entry.kind == FdbEntry::Kind::kStatic) {
      missing_macs.erase(entry.mac);
    }
  }
  return missing_macs.empty();
}

bool has_programs(const ExpectedDevice& device) {
  const int ifindex = device.link.ifindex;
  return std::ranges::all_of(device.sites,
                             [&](const ProgramSite& site) {
                               return static_cast<bool>(find_program(ifindex, site));
                             }) &&
         (!device.tcx_program_counts || device.tcx_program_counts == count_tcx_programs(ifindex));
}

}  // namespace

DeviceCheckResult check_devices(Netlink& netlink, std::span<const ExpectedDevice> devices) {
  DeviceCheckResult result;
  for (const ExpectedDevice& device : devices) {
    bool is_unchanged = false;
    try {
      is_unchanged = has_same_link(netlink, device.link, result) && has_programs(device) &&
                     has_static_entries(netlink, device) &&
                     (!device.transmit_queue_count ||
                      device.transmit_queue_count == get_transmit_queue_count(device.link));
    } catch (const std::runtime_error&) {
      // The caller reads the device again, and reports a failure that lasts.
    }
    if (!is_unchanged) {
      result.changed_ifindexes.push_back(device.link.ifindex);
    }
  }
  return result;
}

}  // namespace overlay::bridge
