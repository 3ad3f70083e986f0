// Finds what a change of owner would not preserve. Each list has one sentence for each problem.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "adopt/host_view.h"

namespace overlay::adopt {

/// Throws RefusalError for a layout that overlayd cannot replace, even by force.
std::vector<VxlanNetwork> read_vxlan_networks(Netlink& netlink, std::span<const Link> links);

/// Leaves out the networks that have such a layout.
std::vector<VxlanNetwork> read_usable_networks(Netlink& netlink, std::span<const Link> links);

/// Those of list_other_port_problems() that are the only VXLAN device of a local VM.
std::vector<std::string> list_vm_port_problems(const HostView& view, std::span<const Link> links);

/// The bridges whose VXLAN device uses another UDP port than the fleet's.
std::vector<std::string> list_other_port_problems(std::span<const Link> links);

struct TakeOverContext {
  Netlink& netlink;
  const HostView& view;
  std::span<const Link> links;
  /// These two are of overlayd.
  uint32_t underlay_mtu;
  bool has_dscp_classes = false;
  std::set<uint64_t> ignored_macs;
};

/// What the kernel does and overlayd would not.
std::vector<std::string> list_take_over_problems(const TakeOverContext& context,
                                                 std::span<const VxlanNetwork> networks);
/// What overlayd forwards and the kernel would not.
std::vector<std::string> list_hand_back_problems(const HostView& view,
                                                 std::span<const VxlanNetwork> networks);

/// Gives each port whose guest has an unknown address a placeholder, which the agent then reports.
void mark_silent_ports(Netlink& netlink, const HostView& view, std::span<const Link> links,
                       std::span<const VxlanNetwork> networks);

}  // namespace overlay::adopt
