#include "bridge/port_identity.h"

#include <fmt/format.h>
#include <linux/netdevice.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <tuple>

#include "bridge/port_marks.h"
#include "common/address.h"

namespace overlay::bridge {
namespace {

constexpr int kFirstByteShift = 40;
constexpr uint64_t kPortFirstByte = 0xfe;
/// For a guest whose own address starts with kPortFirstByte.
constexpr uint64_t kAlternativeFirstByte = 0xfa;

enum Rank : uint8_t { kName, kSource, kCurrent, kNameAndSource, kPortAddress };

std::optional<Rank> rank_evidence(const PortEvidence& port, uint64_t mac, const InterfaceByMac& vms,
                                  bool has_tag_rules) {
  if (const uint64_t marked_mac = read_port_mark(*port.link, PortMark::kGuestAddress)) {
    // A placeholder stands only for a port to which no other entry points.
    const bool is_superseded =
        marked_mac == make_placeholder_address(*port.link) &&
        std::ranges::any_of(vms, [&](const auto& vm) {
          return vm.first != marked_mac &&
                 (vm.second == port.link->name || get_port_address(vm.first) == port.link->mac);
        });
    if (!is_superseded || marked_mac == mac) {
      return marked_mac == mac && !is_superseded ? std::optional(kPortAddress) : std::nullopt;
    }
  }
  const auto address_match_count = std::ranges::count_if(
      vms, [&](const auto& vm) { return get_port_address(vm.first) == port.link->mac; });
  const bool has_address = get_port_address(mac) == port.link->mac;
  // Two addresses that differ only in their first byte need more evidence.
  if (has_address && address_match_count == 1) {
    return kPortAddress;
  }
  if (!has_address && address_match_count != 0) {
    return std::nullopt;
  }
  const bool has_name = vms.at(mac) == port.link->name;
  if (!port.source_macs.contains(mac)) {
    const bool indicates_other_vm =
        !port.source_macs.empty() || port.link->mac >> kFirstByteShift == kPortFirstByte;
    return has_name && !indicates_other_vm && !has_tag_rules ? std::optional(kName) : std::nullopt;
  }
  if (has_name) {
    return kNameAndSource;
  }
  if (port.current_mac == mac) {
    return kCurrent;
  }
  return has_tag_rules ? std::nullopt : std::optional(kSource);
}

}  // namespace

uint64_t get_port_address(uint64_t guest_mac) {
  const uint64_t first_byte =
      guest_mac >> kFirstByteShift == kPortFirstByte ? kAlternativeFirstByte : kPortFirstByte;
  return first_byte << kFirstByteShift | (guest_mac & ((uint64_t{1} << kFirstByteShift) - 1));
}

bool has_derived_address(const Link& port) {
  int assign_type = NET_ADDR_SET;
  std::ifstream("/sys/class/net/" + port.name + "/addr_assign_type") >> assign_type;
  // Xen gives every port this address.
  constexpr uint64_t kConstantAddress = 0xfeffffffffff;
  return port.mac >> 40 == 0xfe && port.mac != kConstantAddress && assign_type != NET_ADDR_RANDOM;
}

bool is_assigned_address(const Link& port, uint64_t guest_mac) {
  const uint64_t marked_mac = read_port_mark(port, PortMark::kGuestAddress);
  return marked_mac != 0 ? marked_mac == guest_mac : get_port_address(guest_mac) == port.mac;
}

std::map<int, uint64_t> identify_ports(std::span<const PortEvidence> ports,
                                       const InterfaceByMac& vms, bool has_tag_rules) {
  // A port whose guest runs wins, then the stronger evidence, then the port that has the VM.
  std::vector<std::tuple<bool, Rank, bool, int, uint64_t>> candidates;
  for (const PortEvidence& port : ports) {
    for (const auto& [mac, interface] : vms) {
      if (mac != port.current_mac && interface != port.link->name &&
          get_port_address(mac) != port.link->mac && !is_assigned_address(*port.link, mac) &&
          !port.source_macs.contains(mac)) {
        continue;
      }
      if (const std::optional<Rank> rank = rank_evidence(port, mac, vms, has_tag_rules)) {
        candidates.emplace_back(port.link->has_carrier, *rank, port.current_mac == mac,
                                port.link->ifindex, mac);
      }
    }
  }
  std::ranges::sort(candidates, std::greater());
  std::map<int, uint64_t> mac_by_ifindex;
  std::set<uint64_t> identified_macs;
  for (const auto& [has_carrier, rank, is_current, ifindex, mac] : candidates) {
    if (!mac_by_ifindex.contains(ifindex) && identified_macs.insert(mac).second) {
      mac_by_ifindex[ifindex] = mac;
    }
  }
  return mac_by_ifindex;
}

std::string explain_missing_identity(const PortEvidence& port, const InterfaceByMac& vms,
                                     const std::map<int, uint64_t>& mac_by_ifindex, uint32_t vni) {
  const uint64_t marked_mac = read_port_mark(*port.link, PortMark::kGuestAddress);
  for (const auto& [mac, interface] : vms) {
    const bool has_name = interface == port.link->name;
    if (marked_mac != 0 ? marked_mac != mac
                        : !has_name && !port.source_macs.contains(mac) &&
                              get_port_address(mac) != port.link->mac) {
      continue;
    }
    const std::string vm = "the VM with address " + common::format_mac(mac);
    if (std::ranges::count(mac_by_ifindex, mac, &std::pair<const int, uint64_t>::second) != 0) {
      return vm + " has another port";
    }
    const std::string port_address = common::format_mac(get_port_address(mac));
    if (has_name) {
      return fmt::format(
          "it has the interface name of {}, but its guest has not sent from that address; wait "
          "for that, or give the port the address {}",
          vm, port_address);
    }
    return fmt::format(
        "its guest may be {}, but needs more evidence; set that VM's interface to {}, or give the "
        "port the address {}",
        vm, port.link->name, port_address);
  }
  return fmt::format("it matches no adopted VM of VNI {} on this host", vni);
}

std::vector<PortEvidence> collect_evidence(std::span<const Link> guest_ports,
                                           std::span<const FdbEntry> fdb_entries) {
  std::vector<PortEvidence> ports;
  for (const Link& link : guest_ports) {
    PortEvidence& port = ports.emplace_back(PortEvidence{.link = &link});
    for (const FdbEntry& entry : fdb_entries) {
      if (entry.ifindex == link.ifindex && entry.is_movable) {
        port.source_macs.insert(entry.mac);
      }
    }
  }
  return ports;
}

}  // namespace overlay::bridge
