// Checks for what the kernel's VXLAN tolerates in the underlay and overlayd does not. Each function
// returns one sentence for each problem.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "adopt/host_view.h"

namespace overlay::adopt {

/// Returns the address from which the network's VXLAN device sends, or 0 if nothing tells.
uint32_t find_source_address(const VxlanNetwork& network, std::span<const Link> links);

std::vector<std::string> list_ipsec_problems(const HostView& view);

/// Samples the arriving VXLAN packets of `networks` for 250 ms. overlayd accepts only those from
/// another host's address in the inventory to this host's.
std::vector<std::string> list_arrival_problems(const HostView& view,
                                               std::span<const VxlanNetwork> networks);

/// The sender's side of that condition, which needs no traffic.
std::vector<std::string> list_source_address_problems(const HostView& view,
                                                      std::span<const VxlanNetwork> networks);

}  // namespace overlay::adopt
