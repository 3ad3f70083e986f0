#include "adopt/preconditions.h"

#include <fmt/format.h>
#include <linux/if_bridge.h>
#include <linux/if_link.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "adopt/fdb_sync.h"
#include "adopt/refusal_error.h"
#include "adopt/underlay_check.h"
#include "adopt/vxlan_settings.h"
#include "bridge/fragment_risks.h"
#include "bridge/port_identity.h"
#include "bridge/port_marks.h"
#include "bridge/port_vlans.h"
#include "bridge/stacked_devices.h"
#include "bridge/tunnel_settings.h"
#include "bridge/tunnel_table.h"
#include "common/address.h"
#include "io/firewall/nftables_reader.h"
#include "wire/udp_port.h"

namespace overlay::adopt {
namespace {

using common::format_mac;

/// The inner Ethernet header and the outer IPv4, UDP and VXLAN headers.
constexpr uint32_t kVxlanOverhead = 50;
constexpr const char* kGroupMaskProblem =
    "group_fwd_mask: frames for the link-local groups would be dropped";
constexpr uint64_t kLocallyAdministeredBit = uint64_t{2} << 40;

/// True if the host's agent will report `port` once its guest sends a frame.
bool is_silent_port(const HostView& view, std::span<const Link> links, const VxlanNetwork& network,
                    const Link& port) {
  return view.reporting_addresses.contains(view.address) &&
         !bridge::list_guest_taps(links, port).empty() &&
         std::ranges::none_of(network.fdb_entries, [&](const FdbEntry& entry) {
           return entry.ifindex == port.ifindex &&
                  std::ranges::count(links, entry.mac, &Link::mac) == 0;
         });
}

std::vector<std::string> list_fragment_problems(std::span<const VxlanNetwork> networks) {
  std::vector<bridge::NetworkPort> ports;
  for (const VxlanNetwork& network : networks) {
    ports.push_back({network.vni, &network.bridge, &network.vxlan_device});
    for (const Link& port : network.guest_ports) {
      ports.push_back({network.vni, &network.bridge, &port});
    }
  }
  return bridge::find_fragment_risks(io::firewall::NftablesMonitor().read_chains(),
                                     /*has_bridge_netfilter=*/false, ports)
      .problems;
}

/// The bridge and its ports keep forwarding, so their other settings keep their effect.
class NetworkCheck {
 public:
  NetworkCheck(const TakeOverContext& context, const VxlanNetwork& network,
               std::vector<std::string>& problems)
      : context_(context),
        network_(network),
        view_(context.view.get_network(network.vni)),
        problems_(problems) {}

  void check_bridge() {
    const Link& bridge = network_.bridge;
    for (const std::string& address : bridge.address_texts) {
      add_problem(
          "bridge {} has the address {}, which no VM could reach: a routed bridge is not supported",
          bridge.name, address);
    }
    for (const auto& [type, description] :
         {std::pair{IFLA_BR_STP_STATE,
                    "stp_state: its BPDUs would not reach other hosts, so it would miss loops"},
          {IFLA_BR_GROUP_FWD_MASK, kGroupMaskProblem}}) {
      if (bridge.settings.get_integer(type) != 0) {
        add_problem("bridge {} has {}", bridge.name, description);
      }
    }
    for (const Link& link : context_.links) {
      if (link.parent_ifindex == bridge.ifindex && link.kind != "veth") {
        for (const std::string& address : link.address_texts) {
          add_problem("device {} above bridge {} has the address {}, which no VM could reach",
                      link.name, bridge.name, address);
        }
      }
      if (link.master_ifindex == bridge.ifindex &&
          link.port_settings.get_integer(IFLA_BRPORT_GROUP_FWD_MASK) != 0) {
        add_problem("port {} of bridge {} has {}", link.name, bridge.name, kGroupMaskProblem);
      }
    }
  }

  /// With one VNI, a bridge may filter VLANs if all its ports are in the default one, as under
  /// Incus.
  void check_vlans(const std::map<int, bridge::PortVlans>& vlans_by_port) {
    const Link& bridge = network_.bridge;
    if (network_.vlan != 0) {
      return check_shared_bridge();
    }
    if (bridge.settings.get_integer(IFLA_BR_VLAN_FILTERING) == 0) {
      return;
    }
    const auto port = std::ranges::find_if(context_.links, [&](const Link& link) {
      const auto found = vlans_by_port.find(link.ifindex);
      return link.master_ifindex == bridge.ifindex &&
             (found == vlans_by_port.end() || found->second.access_vlan == 0 ||
              found->second != bridge::PortVlans{bridge::get_default_vlan(bridge)});
    });
    if (port != context_.links.end()) {
      add_problem(
          "bridge {} has vlan_filtering, and its port {} has other VLANs than the untagged default "
          "one: overlayd would take them all as one network",
          bridge.name, port->name);
    }
  }

  void check_upper_devices(std::span<const FdbEntry> secondary_addresses) {
    const Link& bridge = network_.bridge;
    for (const Link& link : context_.links) {
      // check_bridge() names the others.
      if (link.address_texts.empty()) {
        std::ranges::move(bridge::list_upper_guest_problems(bridge, {&link, 1}),
                          std::back_inserter(problems_));
      }
    }
    for (const FdbEntry& entry : secondary_addresses) {
      if (entry.ifindex == bridge.ifindex &&
          std::ranges::none_of(context_.links, [&](const Link& link) {
            return link.parent_ifindex == bridge.ifindex && link.mac == entry.mac;
          })) {
        add_problem(
            "a device of another namespace above bridge {} has the address {}, which is not "
            "supported; use a port of the bridge",
            bridge.name, format_mac(entry.mac));
      }
    }
  }

  /// `host_dscp` is the one that overlayd would send.
  void check_tunnel(uint8_t host_dscp) {
    const Link& tunnel = network_.vxlan_device;
    std::vector<UnsupportedSetting> settings = list_unsupported_settings(tunnel.settings);
    std::erase_if(settings, [&](const UnsupportedSetting& setting) {
      return setting.name == "tos inherit" && context_.has_dscp_classes;
    });
    if (network_.local_address != 0 && network_.local_address != context_.view.address) {
      settings.push_back({"local " + common::format_ipv4(network_.local_address),
                          "overlayd would use the host's address in the inventory, and get no "
                          "packets for this one"});
    }
    if (const uint8_t dscp = bridge::get_tunnel_dscp(tunnel); dscp != host_dscp) {
      settings.push_back({fmt::format("tos {:#x}", dscp << 2),
                          "another device has another, and a host has only one, so packets would "
                          "lose their class in the underlay"});
    }
    // No forwarding entries are written for remote VMs, so their frames may be flooded.
    if (tunnel.port_settings.get_integer(IFLA_BRPORT_UNICAST_FLOOD) == 0) {
      settings.push_back(
          {"flood off", "frames for a VM that the bridge has not learned would be lost"});
    }
    if (bridge::has_root_qdisc(tunnel)) {
      settings.push_back({"the qdisc " + tunnel.root_qdisc, "frames would bypass it"});
    }
    if (std::ranges::any_of(
            context_.netlink.list_filter_handles(tunnel.ifindex),
            [](uint32_t handle) { return handle != bridge::kEgressSite.filter_handle; })) {
      settings.push_back({"a tc filter", "frames for other hosts would bypass an egress filter"});
    }
    for (const auto& [name, consequence] : settings) {
      add_problem("VXLAN device {} has {}: {}", tunnel.name, name, consequence);
    }
    const uint32_t required_mtu = std::min(
        tunnel.mtu + kVxlanOverhead, get_address_holder(context_.links, context_.view.address).mtu);
    if (context_.underlay_mtu < required_mtu) {
      add_problem(
          "VXLAN device {} sends packets of up to {} bytes, but overlayd's underlay_mtu is {}",
          tunnel.name, required_mtu, context_.underlay_mtu);
    }
  }

  void check_guest_ports() {
    const std::map<int, uint64_t> macs = view_.identify_ports(network_, view_.has_tag_rules);
    for (const Link& port : network_.guest_ports) {
      const auto mac = macs.find(port.ifindex);
      if (mac == macs.end()) {
        if (!is_silent_port(context_.view, context_.links, network_, port)) {
          add_problem("port {} of bridge {} matches no adopted VM of VNI {} in the inventory",
                      port.name, network_.bridge.name, network_.vni);
        }
        continue;
      }
      const LocalVm& vm = *std::ranges::find(view_.local_vms, mac->second, &LocalVm::mac);
      const auto is_derived_from = [&](uint64_t vm_mac) {
        return bridge::get_port_address(vm_mac) == port.mac;
      };
      if (bridge::has_derived_address(port) && !bridge::is_assigned_address(port, vm.mac) &&
          std::ranges::none_of(vm.extra_macs, is_derived_from)) {
        add_problem("port {} has the address {}, so its guest has an address that VM {} lacks",
                    port.name, format_mac(port.mac), vm.name);
      }
      for (const FdbEntry& entry : network_.fdb_entries) {
        const bool is_allowed = entry.mac == vm.mac || vm.extra_macs.contains(entry.mac) ||
                                (vm.is_gateway && !view_.listed_macs.contains(entry.mac));
        // A firewall bridge that snoops sends IGMP reports from one of the host's own addresses.
        if (entry.ifindex == port.ifindex && !is_allowed &&
            std::ranges::count(context_.links, entry.mac, &Link::mac) == 0 &&
            !context_.ignored_macs.contains(entry.mac)) {
          add_problem("port {} uses MAC address {}, which is not in the extra_macs of VM {}",
                      port.name, format_mac(entry.mac), vm.name);
        }
      }
    }
  }

  void check_remote_entries() {
    const Link& tunnel = network_.vxlan_device;
    if (tunnel.settings.get_integer(IFLA_VXLAN_LEARNING) == 0 &&
        tunnel.port_settings.get_integer(IFLA_BRPORT_LEARNING) != 0 &&
        std::ranges::any_of(network_.fdb_entries, [](const FdbEntry& entry) {
          return entry.remote_address && entry.is_movable;
        })) {
      add_problem(
          "a routing daemon writes the entries of {0}, but its bridge learns on that port: the "
          "guests' entries would be sticky, and no VM could migrate to an unmanaged host; run "
          "`bridge link set dev {0} learning off`",
          tunnel.name);
    }
    std::map<uint64_t, bool> is_unanswered_by_mac;
    // Only the VXLAN device's entry tells the host.
    std::map<uint64_t, uint32_t> host_by_mac;
    for (const FdbEntry& entry : network_.fdb_entries) {
      if (entry.has_overrides) {
        add_problem("{} forwards {} with its own UDP port, VNI, next hop or IPv6 address",
                    tunnel.name, format_mac(entry.mac));
      }
      if (entry.ifindex == tunnel.ifindex && entry.mac != 0 && !network_.guest_ports.empty() &&
          !view_.listed_macs.contains(entry.mac) && view_.gateway_hosts.empty() &&
          !context_.ignored_macs.contains(entry.mac) && !is_host_mac(context_.view, entry.mac)) {
        is_unanswered_by_mac[entry.mac] |= entry.is_unanswered;
        host_by_mac[entry.mac] |= entry.remote_address.value_or(0);
      }
    }
    for (const auto& [mac, is_unanswered] : is_unanswered_by_mac) {
      // The inventory has every guest of such a host, so this is a bridge or a deleted VM.
      const HostView& host = context_.view;
      if (host_by_mac[mac] != 0 ? host.reporting_addresses.contains(host_by_mac[mac]) ||
                                      host.managed_addresses.contains(host_by_mac[mac])
                                : host.reporting_addresses == host.fleet_addresses) {
        continue;
      }
      // This is how the bridge of a host that has not run `sync` looks.
      if (is_unanswered && (mac & kLocallyAdministeredBit) != 0) {
        spdlog::warn("{} will drop the frames of {}, which no VM has and no guest has answered",
                     tunnel.name, format_mac(mac));
        continue;
      }
      add_problem(
          "{0} leads to MAC address {1}, which no VM of VNI {2} has; add it to the inventory, or "
          "pass --ignore-mac {1} if it is that of another host's bridge",
          tunnel.name, format_mac(mac), network_.vni);
    }
  }

 private:
  void check_shared_bridge() {
    const Link& bridge = network_.bridge;
    for (const auto& [name, type] : {std::pair("iptables", IFLA_BR_NF_CALL_IPTABLES),
                                     {"ip6tables", IFLA_BR_NF_CALL_IP6TABLES}}) {
      int is_enabled = 0;
      std::ifstream(fmt::format("/proc/sys/net/bridge/bridge-nf-call-{}", name)) >> is_enabled;
      if (is_enabled != 0 || bridge.settings.get_integer(type) != 0) {
        add_problem(
            "br_netfilter passes the frames of bridge {0} to {1}, so connection tracking can give "
            "one VLAN another's fragments; turn off net.bridge.bridge-nf-call-{1}",
            bridge.name, name);
      }
    }
    for (const Link& link : context_.links) {
      if (link.parent_ifindex == bridge.ifindex && link.master_ifindex != 0) {
        add_problem(
            "device {} above bridge {} has a master, as for routing, and would get no frames",
            link.name, bridge.name);
      }
    }
    if (network_.vxlan_device.settings.get_integer(IFLA_VXLAN_PROXY) != 0) {
      add_problem("VXLAN device {} has both external and proxy: its ARP replies would be dropped",
                  network_.vxlan_device.name);
    }
  }

  template <typename... Arguments>
  void add_problem(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    problems_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const TakeOverContext& context_;
  const VxlanNetwork& network_;
  const NetworkView& view_;
  std::vector<std::string>& problems_;
};

}  // namespace

std::vector<VxlanNetwork> read_vxlan_networks(Netlink& netlink, std::span<const Link> links) {
  if (const auto problems = bridge::list_layout_problems(links); !problems.empty()) {
    throw RefusalError(fmt::to_string(fmt::join(problems, "\n  ")));
  }
  return bridge::find_vxlan_networks(links, netlink.list_fdb_entries());
}

std::vector<VxlanNetwork> read_usable_networks(Netlink& netlink, std::span<const Link> links) {
  std::vector<VxlanNetwork> networks =
      bridge::find_vxlan_networks(links, netlink.list_fdb_entries());
  std::erase_if(networks, [](const VxlanNetwork& network) {
    std::vector<Link> members = network.guest_ports;
    members.insert(members.end(), {network.bridge, network.vxlan_device});
    return !bridge::list_layout_problems(members).empty();
  });
  return networks;
}

std::vector<std::string> list_other_port_problems(std::span<const Link> links) {
  std::vector<std::string> problems;
  for (const Link& link : links) {
    if (link.vxlan && link.vxlan->udp_port != wire::get_vxlan_port() && link.master_ifindex != 0) {
      problems.push_back(
          fmt::format("VXLAN device {} has dstport {}, and the fleet uses {}: the kernel would "
                      "keep carrying its frames, past the tag rules",
                      link.name, link.vxlan->udp_port, wire::get_vxlan_port()));
    }
  }
  return problems;
}

std::vector<std::string> list_vm_port_problems(const HostView& view, std::span<const Link> links) {
  const std::vector<VxlanNetwork> networks = bridge::find_vxlan_networks(links, {});
  std::vector<Link> tunnels;
  std::ranges::copy_if(links, std::back_inserter(tunnels), [&](const Link& link) {
    return std::ranges::any_of(bridge::list_tunnel_vnis(link), [&](uint32_t vni) {
      return std::ranges::count(networks, vni, &VxlanNetwork::vni) == 0 &&
             std::ranges::any_of(view.get_network(vni).local_vms, &LocalVm::is_adopted);
    });
  });
  return list_other_port_problems(tunnels);
}

std::vector<std::string> list_take_over_problems(const TakeOverContext& context,
                                                 std::span<const VxlanNetwork> networks) {
  // A device on another UDP port is left alone unless it carries one of the inventory's networks.
  std::vector<Link> inventory_tunnels;
  std::ranges::copy_if(context.links, std::back_inserter(inventory_tunnels), [&](const Link& link) {
    return std::ranges::any_of(bridge::list_tunnel_vnis(link), [&](uint32_t vni) {
      return context.view.networks_by_vni.contains(vni);
    });
  });
  std::vector<std::string> problems =
      list_other_port_problems(networks.empty() ? context.links : inventory_tunnels);
  std::ranges::move(bridge::list_unmapped_port_problems(context.links),
                    std::back_inserter(problems));
  const std::map<int, bridge::PortVlans> vlans_by_port = bridge::list_port_vlans();
  std::set<int> checked_bridges;
  const uint8_t host_dscp = bridge::select_outer_settings(networks).dscp;
  const std::vector<FdbEntry> secondary_addresses = context.netlink.list_secondary_addresses();
  for (const VxlanNetwork& network : networks) {
    NetworkCheck check(context, network, problems);
    if (checked_bridges.insert(network.bridge.ifindex).second) {
      check.check_bridge();
      check.check_vlans(vlans_by_port);
      check.check_upper_devices(secondary_addresses);
      std::ranges::move(bridge::list_stacked_port_problems(network.bridge, context.links),
                        std::back_inserter(problems));
      check.check_tunnel(host_dscp);
    }
    check.check_guest_ports();
    check.check_remote_entries();
  }
  std::ranges::move(list_fragment_problems(networks), std::back_inserter(problems));
  std::ranges::move(list_ipsec_problems(context.view), std::back_inserter(problems));
  std::ranges::move(list_arrival_problems(context.view, networks), std::back_inserter(problems));
  for (const std::string& name : context.view.moving_vms) {
    problems.push_back(fmt::format("the move of VM {} has not finished", name));
  }
  for (const FdbChange& removal : plan_fdb_changes(context.view, networks).foreign_removals) {
    problems.push_back(fmt::format("{} forwards {} to {}, which is not a host in the inventory",
                                   removal.device_name, format_mac(removal.entry.mac),
                                   common::format_ipv4(removal.entry.remote_address.value_or(0))));
  }
  return problems;
}

void mark_silent_ports(Netlink& netlink, const HostView& view, std::span<const Link> links,
                       std::span<const VxlanNetwork> networks) {
  for (const VxlanNetwork& network : networks) {
    const NetworkView& network_view = view.get_network(network.vni);
    const auto macs = network_view.identify_ports(network, /*needs_strong_evidence=*/false);
    for (const Link& port : network.guest_ports) {
      if (port.has_carrier && !macs.contains(port.ifindex) &&
          is_silent_port(view, links, network, port) &&
          read_port_mark(port, bridge::PortMark::kGuestAddress) == 0) {
        write_port_mark(netlink, port, bridge::PortMark::kGuestAddress,
                        bridge::make_placeholder_address(port));
      }
    }
  }
}

std::vector<std::string> list_hand_back_problems(const HostView& view,
                                                 std::span<const VxlanNetwork> networks) {
  // A stopped VM has no port, and the cloud may have deleted its network's devices with it.
  std::vector<Link> other_ports = Netlink().list_links();
  std::set<int> served_ifindexes;
  for (const VxlanNetwork& network : networks) {
    for (const Link& port : network.guest_ports) {
      served_ifindexes.insert(port.ifindex);
    }
  }
  std::erase_if(other_ports, [&](const Link& link) {
    return link.master_ifindex == 0 || served_ifindexes.contains(link.ifindex);
  });
  const auto has_port = [&](const LocalVm& vm) {
    return std::ranges::any_of(other_ports, [&](const Link& port) {
      return port.name == vm.interface || bridge::is_assigned_address(port, vm.mac);
    });
  };
  std::vector<std::string> problems;
  for (const auto& [vni, network_view] : view.networks_by_vni) {
    const auto network = std::ranges::find(networks, vni, &VxlanNetwork::vni);
    for (const LocalVm& vm : network_view.local_vms) {
      if (!vm.is_adopted) {
        problems.push_back(fmt::format("the port type of VM {} is not adopted", vm.name));
      } else if (network == networks.end() && has_port(vm)) {
        problems.push_back(fmt::format("no VXLAN device has VNI {} of VM {}", vni, vm.name));
      }
    }
  }
  return problems;
}

}  // namespace overlay::adopt
