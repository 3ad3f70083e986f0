#include "bridge/tap_marks.h"

#include <fmt/format.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>

#include "io/tap/interface.h"

namespace overlay::bridge {
namespace {

constexpr std::string_view kAddressMarkPrefix = "overlay-vni";
constexpr std::string_view kNetworkMarkPrefix = "overlay-net";

// Each of these three is the start of a mark.
std::string format_address_mark(const TapOwner& owner) {
  return fmt::format("{}{}-mac{:012x}-", kAddressMarkPrefix, owner.vni, owner.mac);
}

std::string format_network_mark(const TapOwner& owner) {
  return fmt::format("{}{:016x}-", kNetworkMarkPrefix,
                     XXH3_64bits(owner.network_name.data(), owner.network_name.size()));
}

std::string format_port_mark(const TapOwner& owner) {
  return fmt::format("{}{:08x}-{}-", format_network_mark(owner), owner.host_address,
                     owner.interface);
}

/// Empty if no alternative name starts with `prefix`.
std::string find_mark(const Link& link, std::string_view prefix) {
  const auto mark = std::ranges::find_if(
      link.alternative_names, [&](const std::string& name) { return name.starts_with(prefix); });
  return mark == link.alternative_names.end() ? "" : *mark;
}

bool is_marked_for(const Link& link, const TapOwner& owner) {
  const std::string network_mark = find_mark(link, kNetworkMarkPrefix);
  return !find_mark(link, format_address_mark(owner)).empty() &&
         (network_mark.empty() || network_mark.starts_with(format_network_mark(owner)));
}

}  // namespace

void claim_tap_device(const TapOwner& owner) {
  if (if_nametoindex(owner.interface.c_str()) == 0) {
    return;
  }
  Netlink netlink;
  const Link device = netlink.get_link(owner.interface);
  if (device.kind != "tun") {
    return;
  }
  if (device.master_ifindex != 0) {
    for (const Link& link : netlink.list_ports(device.master_ifindex)) {
      if (link.vxlan) {
        throw std::runtime_error(
            fmt::format("{} is on the bridge of VXLAN device {}; expected port type adopted",
                        device.name, link.name));
      }
    }
  }
  const std::string address_mark = find_mark(device, kAddressMarkPrefix);
  if (!address_mark.empty() && !is_marked_for(device, owner)) {
    throw std::runtime_error(fmt::format(
        "{0} belongs to another VM; if that guest has left it, run `ip link property del dev {0} "
        "altname {1}`",
        device.name, address_mark));
  }
  // The address mark comes last, because it makes the other one binding.
  const std::string suffix = std::to_string(device.ifindex);
  if (const std::string mark = find_mark(device, kNetworkMarkPrefix);
      !mark.starts_with(format_port_mark(owner))) {
    if (!mark.empty()) {
      netlink.remove_alternative_name(device.ifindex, mark);
    }
    netlink.add_alternative_name(device.ifindex, format_port_mark(owner) + suffix);
  }
  if (address_mark.empty()) {
    netlink.add_alternative_name(device.ifindex, format_address_mark(owner) + suffix);
  }
}

bool has_tap_mark(const Link& link) { return !find_mark(link, kAddressMarkPrefix).empty(); }

std::vector<MarkedDevice> list_marked_devices() {
  Netlink netlink;
  std::vector<std::optional<int>> namespace_ids = {std::nullopt};
  std::ranges::copy(netlink.list_namespace_ids(), std::back_inserter(namespace_ids));
  std::vector<MarkedDevice> devices;
  for (const std::optional<int> namespace_id : namespace_ids) {
    for (Link& link : netlink.list_tap_devices(namespace_id)) {
      if (has_tap_mark(link)) {
        devices.push_back({namespace_id, std::move(link)});
      }
    }
  }
  return devices;
}

bool is_device_of(const MarkedDevice& device, const TapOwner& owner) {
  if (!is_marked_for(device.link, owner)) {
    return false;
  }
  if (!device.namespace_id && device.link.name == owner.interface) {
    return true;
  }
  // Without the second mark, a local device of another name may be one that the VM has given up.
  const std::string mark = find_mark(device.link, kNetworkMarkPrefix);
  return mark.empty() ? device.namespace_id.has_value() : mark.starts_with(format_port_mark(owner));
}

void remove_abandoned_devices(uint32_t host_address, std::span<const TapOwner> owners) {
  Netlink netlink;
  for (const Link& link : netlink.list_tap_devices(std::nullopt)) {
    const MarkedDevice device = {std::nullopt, link};
    // Several hosts can share a network namespace.
    const std::string mark = find_mark(link, kNetworkMarkPrefix);
    const bool is_of_this_host = mark.empty() ? !find_mark(link, kAddressMarkPrefix).empty()
                                              : mark.find(fmt::format("-{:08x}-", host_address)) ==
                                                    mark.find('-', kNetworkMarkPrefix.size());
    if (is_of_this_host && !link.has_carrier && io::tap::is_own_interface(link.name) &&
        std::ranges::none_of(owners, [&](const TapOwner& owner) {
          // Without the second mark, it may also be the VM's device under a new name.
          return mark.empty() ? is_marked_for(link, owner) : is_device_of(device, owner);
        })) {
      spdlog::info("deleting {}, whose VM has left this host", link.name);
      netlink.delete_link(link.ifindex);
    }
  }
}

}  // namespace overlay::bridge
