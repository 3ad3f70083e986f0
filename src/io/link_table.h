// The network devices of one namespace, kept current by the kernel's notifications.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "io/netlink.h"

namespace overlay::io {

/// Its functions throw std::runtime_error.
class LinkTable {
 public:
  using Mac = std::array<uint8_t, 6>;

  struct Link {
    std::string name;
    /// Empty for a NIC.
    std::string kind;
    Mac mac = {};
    int master_ifindex = 0;
    /// The device below a VLAN or macvlan device, if it is in this namespace.
    int lower_ifindex = 0;
    /// Of a TAP device with an alternative name of bridge/tap_marks.h.
    std::optional<Mac> vm_mac;
    std::string alias;

    bool operator==(const Link&) const = default;
  };

  /// Link-local IPv6 addresses count as none.
  enum class Addressing : uint8_t { kNone, kRouterAdvertisement, kConfigured };

  LinkTable();

  /// Readable while refresh_links() has notifications to read.
  int get_descriptor() const;
  /// Returns true if the table has changed. The first call fills it.
  bool refresh_links();

  const std::map<int, Link>& get_links() const { return links_; }
  /// Null if the device is gone.
  const Link* find_link(int ifindex) const;
  std::set<int> get_ports(int master_ifindex) const;
  /// The highest of the device and those directly above it.
  Addressing get_addressing(int ifindex) const;

 private:
  void apply_message(nlmsghdr* header);
  int load_links();
  int load_addresses();

  NetlinkSocket monitor_ = open_netlink_socket(NETLINK_ROUTE);
  std::map<int, Link> links_;
  std::map<int, std::set<int>> ports_;
  std::map<int, Addressing> addressing_;
  bool are_links_stale_ = true;
  bool are_addresses_stale_ = true;
  bool has_changed_ = false;
};

}  // namespace overlay::io
