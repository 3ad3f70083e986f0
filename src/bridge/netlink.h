// The network namespace's devices and forwarding entries. Every function throws std::runtime_error.
// IPv4 addresses are in host byte order.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "io/netlink.h"

namespace overlay::bridge {

/// The payloads of nested netlink attributes, by type.
class Attributes : public std::map<uint16_t, std::string> {
 public:
  /// Returns the payload in the byte order of the message, or 0 if the attribute is absent.
  uint64_t get_integer(uint16_t type) const;
};

struct VxlanSettings {
  uint32_t vni = 0;
  uint32_t udp_port = 0;
  /// 0 if the route selects the source address.
  uint32_t local_address = 0;
};

struct PortVlans {
  /// The VLAN that the port carries untagged in both directions, or 0.
  uint16_t access_vlan = 0;
  bool has_other_vlans = false;
  /// As `bridge vlan tunnelshow`.
  std::map<uint16_t, uint32_t> vnis_by_vlan;

  bool operator==(const PortVlans&) const = default;
};

struct Link {
  int ifindex = 0;
  std::string name;
  /// As in `ip link add type KIND`. Empty for a physical device.
  std::string kind;
  int master_ifindex = 0;
  /// The device below a VLAN or macvlan, or the peer of a veth, if it is in this namespace.
  int parent_ifindex = 0;
  uint64_t mac = 0;
  uint32_t mtu = 0;
  uint32_t max_mtu = 0;
  uint32_t queue_length = 0;
  uint64_t transmit_drop_count = 0;
  uint32_t carrier_change_count = 0;
  bool is_up = false;
  bool has_carrier = false;
  /// Linux announces no change that a BPF link makes.
  bool has_xdp_program = false;
  /// IPv4 addresses of global scope.
  std::vector<uint32_t> addresses;
  /// IPv4 and IPv6 addresses of global scope.
  std::vector<std::string> address_texts;
  std::vector<std::string> alternative_names;
  std::string alias;
  std::string root_qdisc;
  /// The settings of its kind, and those as a port of its master.
  Attributes settings;
  Attributes port_settings;
  std::optional<VxlanSettings> vxlan;
  /// Set only by list_links() and LinkCache, and only on a bridge with an `external` VXLAN device.
  PortVlans vlans;
};

struct FdbEntry {
  enum class Kind : uint8_t { kLearned, kStatic, kBridgeAddress };

  int ifindex = 0;
  /// 0 on a VXLAN device means broadcast, multicast and unknown destinations.
  uint64_t mac = 0;
  /// Set in the table of a VXLAN device, and absent in the table of a bridge.
  std::optional<uint32_t> remote_address;
  Kind kind = Kind::kStatic;
  /// It has its own UDP port, VNI or next hop, or an IPv6 destination.
  bool has_overrides = false;
  /// Of a learned entry: the address has sent frames since a frame last went to it.
  bool is_unanswered = false;
  /// Of a bridge's entry: it is not sticky, so a frame from `mac` on another port moves it there.
  /// Of a VXLAN device's learned entry: it has `extern_learn`, so it moves but does not expire.
  bool is_movable = false;
  /// The attributes beside an IPv4 address by which Linux tells two destinations apart.
  std::map<uint16_t, std::string> destination_attributes;
  /// Of a bridge's entry. Writing 0 affects all VLANs of the port.
  uint16_t vlan = 0;
  /// Of the entry of an `external` VXLAN device.
  uint32_t source_vni = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const FdbEntry&) const = default;
};

/// See the fields of Link.
struct LinkAddresses {
  std::vector<uint32_t> ipv4;
  std::vector<std::string> texts;
};

/// Tells whether any device, address of global scope, qdisc or tc filter has changed.
class LinkMonitor {
 public:
  struct Notifications {
    std::set<int> ifindexes;
    bool has_address_change = false;
    /// Some were lost.
    bool has_overflow = false;

    bool empty() const { return ifindexes.empty() && !has_address_change && !has_overflow; }
  };

  LinkMonitor();
  /// Readable after a change.
  int get_descriptor() const { return nl_socket_get_fd(socket_.get()); }
  /// True if there was a change since the last call.
  bool consume_changes();
  /// Adds those since the last call to `notifications`.
  void read_notifications(Notifications& notifications);

 private:
  io::NetlinkSocket socket_ = io::open_netlink_socket(NETLINK_ROUTE);
};

class Netlink {
 public:
  std::vector<Link> list_links();
  /// By ifindex.
  std::map<int, LinkAddresses> list_addresses();
  /// Leaves the addresses empty.
  std::vector<Link> list_ports(int master_ifindex);
  /// The IDs that this network namespace has for others.
  std::vector<int> list_namespace_ids();
  /// The ID of the namespace that `descriptor` refers to, or -1.
  int find_namespace_id(int descriptor);
  /// The same, but gives the namespace an ID if it has none.
  int assign_namespace_id(int descriptor);
  /// Those of another namespace, if `namespace_id` is set. Leaves the addresses empty.
  std::vector<Link> list_tap_devices(std::optional<int> namespace_id);
  /// Leaves the addresses empty.
  Link get_link(const std::string& name);
  /// Leaves the addresses empty. Returns nothing if the device is gone.
  std::optional<Link> find_link(int ifindex);
  void set_link_up(int ifindex, bool is_up);
  void set_queue_length(int ifindex, uint32_t packet_count);
  void set_mac(int ifindex, uint64_t mac);
  /// The device then has each packet by the time that its transmission returns.
  void remove_qdisc(int ifindex);
  void set_mtu(int ifindex, uint32_t mtu);
  /// Returns the device's last other MTU, even if another process has set it since `link` was read.
  uint32_t exchange_mtu(const Link& link, uint32_t mtu);
  /// Makes a bridge port a permanent multicast router port.
  void set_multicast_router(int ifindex);
  void add_alternative_name(int ifindex, const std::string& name);
  void remove_alternative_name(int ifindex, const std::string& name);
  void add_veth_pair(const std::string& name, const std::string& peer_name);
  void delete_link(int ifindex);
  /// Returns the kinds of the device's qdiscs, such as "htb" and "ingress".
  std::vector<std::string> list_qdiscs(int ifindex);
  /// Returns the number of packets in the device's qdiscs, or nothing if none of them delays
  /// packets that the device would accept.
  std::optional<uint64_t> get_shaper_backlog(int ifindex);
  /// Returns the handles of the device's tc egress filters, and by default its ingress filters.
  std::vector<uint32_t> list_filter_handles(int ifindex, bool includes_ingress = true);

  /// A bridge with `vlan_filtering` has one for each VLAN, unless they are all the same.
  /// With `port_ifindex`, only those that lead to that port and those of its own table.
  std::vector<FdbEntry> list_fdb_entries(int port_ifindex = 0);
  /// The further unicast addresses that devices accept for those above them, in any namespace.
  std::vector<FdbEntry> list_secondary_addresses();
  /// Replaces the entry for a unicast MAC address, or appends a destination for MAC address 0.
  void add_fdb_entry(const FdbEntry& entry);
  void remove_fdb_entry(const FdbEntry& entry);

 private:
  io::NetlinkSocket socket_ = io::open_netlink_socket(NETLINK_ROUTE);
};

}  // namespace overlay::bridge
