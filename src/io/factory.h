// Creates and imports ports and uplinks. All functions return stopped devices, and throw
// std::runtime_error (or its subclass std::system_error) with a message for the operator.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "io/device.h"
#include "io/peer_filter.h"
#include "io/tap/interface.h"
#include "wire/udp_port.h"

namespace overlay::io {

/// Listens on `socket_path`, replacing a stale socket file. `mac` is the source of the RARP frame
/// that announces a migrated guest.
std::unique_ptr<Port> create_vhost_user_port(const std::filesystem::path& socket_path,
                                             wire::MacAddress mac, PeerFilter admit_peer = {});
std::unique_ptr<Port> import_vhost_user_port(ExportedDevice exported, PeerFilter admit_peer = {});

/// Attaches to the TAP device `interface`. A missing device is created, persistent and up.
std::unique_ptr<Port> create_tap_port(const std::string& interface);
std::unique_ptr<Port> create_tap_port(const std::string& interface, tap::OpenDevice device);
std::unique_ptr<Port> import_tap_port(ExportedDevice exported);

/// Kernel UDP sockets.
struct UdpUplinkConfig {
  /// Sends runs of equal-size datagrams with UDP_SEGMENT, and receives with UDP_GRO.
  bool segmentation_offload = true;
  /// The local port of the VXLAN socket. It is set on a host whose kernel VXLAN devices own the
  /// fleet's port, to which packets are always sent. 0: the fleet's port.
  uint16_t vxlan_receive_port = 0;
  /// A classifier may send on the lanes too, if the host shares the VXLAN port.
  bool uses_fast_path = false;

  uint16_t get_vxlan_receive_port() const {
    return vxlan_receive_port != 0 ? vxlan_receive_port : wire::get_vxlan_port();
  }
  /// True if VXLAN reaches the socket only through a classifier.
  bool shares_vxlan_port() const { return get_vxlan_receive_port() != wire::get_vxlan_port(); }
  bool may_have_fast_path() const { return uses_fast_path && shares_vxlan_port(); }
};

/// What an uplink needs in order to build Ethernet, IPv4 and UDP headers itself.
struct EthernetConfig {
  /// Destinations within this prefix of the host's address are on-link. 0 covers all.
  uint8_t prefix_length = 0;
  /// The next hop for other destinations.
  wire::Ipv4Address gateway = 0;
  /// If set, every packet goes to this MAC address and no ARP request is sent.
  std::optional<wire::MacAddress> next_hop_mac;
  /// Fills in the UDP checksum of Geneve packets. RFC 8926 section 4.3 says when zero is allowed.
  bool geneve_checksum = true;
};

/// The host is a vhost-user device, and the network connects as its virtio-net driver.
struct VhostUserUplinkConfig {
  /// One listening socket per queue pair. Worker `w` sends on socket `w % size()`. A packet may
  /// arrive on any socket, but is copied once more unless its index is select_receive_worker().
  std::vector<std::filesystem::path> socket_paths;
  /// The default is 02:00 followed by the host's IPv4 address.
  std::optional<wire::MacAddress> mac;
  EthernetConfig ethernet;
};

/// AF_XDP sockets on every queue of `interface`. Other traffic still reaches the kernel.
struct XdpUplinkConfig {
  std::string interface;
  EthernetConfig ethernet;
};

struct UplinkConfig {
  wire::Ipv4Address address = 0;
  /// The formats of this build. The ports of other formats answer with ICMP port-unreachable.
  wire::FormatSet formats = wire::kAllFormats;
  uint32_t worker_count = 1;
  std::variant<UdpUplinkConfig, VhostUserUplinkConfig, XdpUplinkConfig> device;
};

/// Returns one uplink per worker, by worker index.
std::vector<std::unique_ptr<Uplink>> create_uplinks(const UplinkConfig& config);

/// Takes the exports of all workers, by worker index. If the generation of one has changed, import
/// all again. `config.formats` may differ from the exporter's. A different address, worker count or
/// device type is refused.
std::vector<std::unique_ptr<Uplink>> import_uplinks(const UplinkConfig& config,
                                                    std::vector<ExportedDevice> exported);

}  // namespace overlay::io
