#include "bridge/other_bridges.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "bridge/port_identity.h"
#include "bridge/tap_marks.h"

namespace overlay::bridge {
namespace {

void open_bridge(const VxlanNetwork& bridge, io::BridgePortFilter::Contents& contents) {
  contents.open_bridge_names.insert(bridge.bridge.name);
  for (const Link& port : bridge.guest_ports) {
    contents.open_ifindexes.insert(port.ifindex);
    if (port.kind == "tun") {
      contents.open_tap_ifindexes.insert(port.ifindex);
    }
  }
}

SteeringDevice make_entry(const Link& port) {
  return {.role = kRoleOtherPort, .tunnel_ifindex = static_cast<uint32_t>(port.master_ifindex)};
}

}  // namespace

bool is_host_bridge(const VxlanNetwork& bridge) {
  return bridge.bridge.alias == kHostBridgeAlias || !bridge.bridge.address_texts.empty() ||
         std::ranges::any_of(bridge.guest_ports, [](const Link& port) {
           return port.kind != "tun" && port.kind != "veth" && port.kind != "dummy";
         });
}

bool is_linked_to_bridge(const Link& port, std::span<const Link> links) {
  const Link* peer = port.kind == "veth" ? find_link(links, port.parent_ifindex) : nullptr;
  return peer != nullptr && peer->master_ifindex != 0;
}

bool leads_to_other_network(const VxlanNetwork& bridge, std::span<const Link> links) {
  return std::ranges::any_of(bridge.guest_ports, [&](const Link& port) {
    return has_tap_mark(port) || is_linked_to_bridge(port, links);
  });
}

std::vector<std::string> OtherBridges::admit_ports(std::span<const Link> links,
                                                   const std::set<int>& ifindexes,
                                                   const SeparatedVms& vms,
                                                   io::BridgePortFilter::Contents& contents) {
  // The classifier's map keeps the known ports for the next process.
  std::map<int, SteeringDevice> devices;
  for (const int ifindex : ifindexes) {
    if (const std::optional<SteeringDevice> device = steering_.find_device(ifindex)) {
      devices[ifindex] = *device;
    }
  }
  std::set<int> known_ifindexes;
  std::vector<std::string> problems;
  for (const Link& link : links) {
    if (link.kind != "bridge" || contents.adopted_bridge_names.contains(link.name)) {
      continue;
    }
    const VxlanNetwork bridge = read_bridge(link, 0, links);
    const bool is_exempt = is_host_bridge(bridge) || leads_to_other_network(bridge, links);
    if (is_exempt || !vms.exist) {
      open_bridge(bridge, contents);
    }
    if (is_exempt) {
      continue;
    }
    size_t unknown_port_count = 0;
    for (const Link& port : bridge.guest_ports) {
      const auto entry = devices.find(port.ifindex);
      // The next guest of a port without a carrier may be another one.
      if (!port.has_carrier) {
        continue;
      }
      if (entry != devices.end() && entry->second == make_entry(port)) {
        known_ifindexes.insert(port.ifindex);
      } else if (!vms.absent_vni || imported_names_.contains(link.name)) {
        if (are_vms_known_ && entry == devices.end()) {
          steering_.record_device(port.ifindex, make_entry(port));
          known_ifindexes.insert(port.ifindex);
        }
      } else if (!has_derived_address(port) && unknown_port_count++ != 0) {
        problems.push_back(fmt::format(
            "port {} is blocked: its bridge {} has no VXLAN device, and its guest may be a VM of "
            "VNI {}, which has rules; if the bridge is for other guests, give it the alias {}",
            port.name, link.name, *vms.absent_vni, kHostBridgeAlias));
        continue;
      }
      contents.admitted_ifindexes.insert(port.ifindex);
    }
  }
  for (const auto& [ifindex, device] : devices) {
    if (device.role == kRoleOtherPort && !known_ifindexes.contains(ifindex)) {
      steering_.forget_device(ifindex);
    }
  }
  return problems;
}

void OtherBridges::finish_round() {
  if (are_vms_known_) {
    imported_names_.clear();
  }
}

}  // namespace overlay::bridge
