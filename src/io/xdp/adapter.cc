#include "io/ethernet/adapter.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <spdlog/spdlog.h>

#include <map>

#include "common/system_error.h"
#include "io/interface_request.h"
#include "io/ipsec_policies.h"
#include "io/netlink.h"
#include "io/sending_interfaces.h"
#include "io/xdp/bond.h"
#include "io/xdp/control_socket.h"
#include "io/xdp/fallback_socket.h"
#include "io/xdp/program.h"
#include "io/xdp/socket.h"
#include "wire/headers.h"
#include "wire/udp_port.h"

namespace overlay::io::ethernet {
namespace {

/// Of all members together. Each queue takes two descriptors in an export.
constexpr uint32_t kMaxQueueCount = 32;

uint32_t count_queues(ifreq request) {
  ethtool_channels channels = {.cmd = ETHTOOL_GCHANNELS};
  request.ifr_data = reinterpret_cast<char*>(&channels);
  try {
    run_interface_request(SIOCETHTOOL, request);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::operation_not_supported) {
      throw;
    }
  }
  return std::max(channels.combined_count + channels.rx_count, 1U);
}

/// The XDP program cannot see a tag that the NIC has removed, and would accept every VLAN.
void disable_vlan_stripping(ifreq request) {
  ethtool_value flags = {.cmd = ETHTOOL_GFLAGS};
  request.ifr_data = reinterpret_cast<char*>(&flags);
  run_interface_request(SIOCETHTOOL, request);
  if ((flags.data & ETH_FLAG_RXVLAN) == 0) {
    return;
  }
  flags = {ETHTOOL_SFLAGS, flags.data & ~ETH_FLAG_RXVLAN};
  try {
    run_interface_request(SIOCETHTOOL, request);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot turn off rx-vlan-offload, so tunnel packets of any VLAN are accepted: {}",
                 error.what());
  }
}

std::string get_link_type(const std::string& interface) {
  const NetlinkLink link = query_link(interface);
  const char* type = ::rtnl_link_get_type(link.get());
  return type == nullptr ? "" : type;
}

/// An AF_XDP socket takes only packets from its own device's queues, and only such a queue keeps
/// the order of what it sends. A VLAN, bridge or macvlan device has another device's packets.
void refuse_stacked_interface(const std::string& interface, bool is_bond_member) {
  const std::string type = get_link_type(interface);
  const int master_index = ::rtnl_link_get_master(query_link(interface).get());
  std::string cause;
  if (!type.empty() && type != "veth" && type != "tun" && (type != "bond" || is_bond_member)) {
    cause = fmt::format("is a {} device", type);
  } else if (master_index != 0 && !is_bond_member) {
    std::array<char, IF_NAMESIZE> master_name = {};
    ::if_indextoname(master_index, master_name.data());
    cause = fmt::format("is a member of {}", master_name.data());
  } else {
    return;
  }
  throw std::runtime_error(
      fmt::format("interface {} {}, which the af-xdp uplink does not support: use the udp uplink",
                  interface, cause));
}

void refuse_ipsec_policy() {
  if (IpsecPolicies::read_from_kernel().has_vxlan_port_policy()) {
    throw std::runtime_error(
        "an IPsec policy protects VXLAN's port, and the af-xdp uplink would send in clear text: "
        "use the udp uplink");
  }
}

wire::MacAddress read_interface_mac(const std::string& interface) {
  const ifreq request = run_interface_request(SIOCGIFHWADDR, make_interface_request(interface));
  return wire::load_mac(reinterpret_cast<const uint8_t*>(request.ifr_hwaddr.sa_data));
}

using SocketsByPort = std::map<uint16_t, common::FileDescriptor>;

/// The links are one AF_XDP socket per queue of each device, the control socket and the
/// fallback sockets. The devices are the members of a bond, or else the interface alone.
class XdpAdapter final : public Adapter {
 public:
  /// Imports the links from `reader` if it is not null. `sockets` has fallback sockets, by UDP
  /// port.
  XdpAdapter(const UplinkConfig& config, ExportReader* reader, SocketsByPort sockets)
      : interface_(std::get<XdpUplinkConfig>(config.device).interface),
        address_(config.address),
        formats_(config.formats) {
    mac = read_interface_mac(interface_);
    if (reader == nullptr) {
      refuse_ipsec_policy();
      open_links(config.address);
    } else {
      import_links(reader->get_state().ethernet_uplink().xdp_interface(), *reader);
    }
    control_socket_ = static_cast<const xdp::ControlSocket*>(links.back().get());
    add_fallback_sockets(std::move(sockets));
    select_transmit_links();
    update_transmit_links();
  }

  std::unique_ptr<Adapter> make_replacement(const UplinkConfig& config) const override {
    // A device that has left the namespace and returned, or a bond's member, still has the program.
    for (const Device& device : devices_) {
      xdp::detach_program(device.attachment.get());
    }
    SocketsByPort sockets;
    for (const xdp::FallbackSocket* socket : fallback_sockets_) {
      sockets[socket->get_port()] = common::check_descriptor(
          ::fcntl(socket->get_socket().get(), F_DUPFD_CLOEXEC, 0), "duplicate UDP socket");
    }
    return std::make_unique<XdpAdapter>(config, nullptr, std::move(sockets));
  }

  void activate() override {
    // A switch may flood to a backup member, and the kernel discards those copies.
    for (const Device& device : devices_) {
      xdp::set_redirected_formats(device.port_map.get(), device.is_active ? formats_ : 0);
    }
  }

  void freeze() const override {
    for (const Device& device : devices_) {
      for (const auto& link : std::span(links).subspan(device.first_link, device.queue_count)) {
        static_cast<const xdp::Socket&>(*link).suspend_shares();
      }
    }
  }

  DeviceHealth check_health() const override {
    if (control_socket_->is_bound()) {
      return {bond_error_.empty() ? find_queue_error() : bond_error_};
    }
    DeviceHealth health = {fmt::format("uplink interface {} was deleted", interface_)};
    try {
      // Its MTU and its queues are set by the time that it is up.
      health.needs_reopen = (::rtnl_link_get_flags(query_link(interface_).get()) & IFF_UP) != 0;
    } catch (const std::runtime_error&) {
      // It does not exist again yet.
    }
    return health;
  }

  bool update_transmit_links() override {
    if (!control_socket_->is_bound()) {
      return false;
    }
    if (!is_bond()) {
      try {
        return update_mac();
      } catch (const std::system_error&) {
        return false;  // The interface has been renamed, and keeps working.
      }
    }
    std::vector<xdp::BondMember> members;
    bool has_changed = false;
    try {
      members = xdp::list_bond_members(interface_);
      has_changed = update_mac();
    } catch (const std::runtime_error& error) {
      bond_error_ = error.what();
      return false;
    }
    std::erase_if(members, [](const xdp::BondMember& member) { return !member.is_active; });
    bond_error_ = members.empty() ? fmt::format("bond {} has no active member", interface_) : "";
    for (Device& device : devices_) {
      const bool is_active = std::erase_if(members, [&](const xdp::BondMember& member) {
                               return member.name == device.name;
                             }) != 0;
      has_changed |= std::exchange(device.is_active, is_active) != is_active;
    }
    if (!members.empty()) {
      bond_error_ = fmt::format("{} joined bond {} after the start; restart overlayd",
                                members.front().name, interface_);
    }
    select_transmit_links();
    return has_changed;
  }

  void export_state(state::EthernetUplink& state, ExportWriter& writer) const override {
    state::XdpInterface& interface = *state.mutable_xdp_interface();
    interface.set_name(interface_);
    for (const Device& device : devices_) {
      state::XdpInterface& saved = is_bond() ? *interface.add_members() : interface;
      saved.set_name(device.name);
      saved.set_port_map(writer.add_descriptor(device.port_map));
      saved.set_socket_map(writer.add_descriptor(device.socket_map));
      saved.set_share_map(writer.add_descriptor(device.share_map));
      saved.set_link(writer.add_descriptor(device.attachment));
      for (const auto& link : std::span(links).subspan(device.first_link, device.queue_count)) {
        static_cast<const xdp::Socket&>(*link).export_state(*saved.add_sockets(), writer);
      }
    }
    interface.set_control_socket(writer.add_descriptor(control_socket_->get_socket()));
    for (const xdp::FallbackSocket* socket : fallback_sockets_) {
      (*interface.mutable_fallback_sockets())[socket->get_port()] =
          writer.add_descriptor(socket->get_socket());
    }
  }

 private:
  struct Device {
    std::string name;
    size_t first_link;
    size_t queue_count;
    common::FileDescriptor socket_map;
    common::FileDescriptor port_map;
    common::FileDescriptor share_map;
    common::FileDescriptor attachment = {};
    bool is_active = true;
  };

  bool is_bond() const { return devices_.front().name != interface_; }

  void add_fallback_sockets(SocketsByPort sockets) {
    for (const wire::Format format : wire::kFormats) {
      if (!wire::has_format(formats_, format)) {
        continue;
      }
      try {
        auto socket = std::make_unique<xdp::FallbackSocket>(
            interface_, address_, format, std::move(sockets[wire::get_udp_port(format)]));
        fallback_sockets_.push_back(socket.get());
        links.push_back(std::move(socket));
      } catch (const std::system_error& error) {
        if (error.code() != std::errc::address_in_use) {
          throw;
        }
        is_port_in_use_ = true;
        spdlog::warn("{}: the other socket gets the tunnel packets that arrive as fragments",
                     error.what());
      }
    }
  }

  /// Empty unless a queue has been added whose packets no fallback socket receives.
  std::string find_queue_error() const {
    try {
      for (const Device& device : devices_) {
        if (count_queues(make_interface_request(device.name)) > device.queue_count &&
            (is_port_in_use_ || !find_sending_interfaces(address_).has_address)) {
          return fmt::format("{} got more receive queues after the start; restart overlayd",
                             device.name);
        }
      }
    } catch (const std::system_error&) {
      // The device has been renamed, or is a bond's member that has been deleted.
    }
    return {};
  }

  bool update_mac() {
    const wire::MacAddress interface_mac = read_interface_mac(interface_);
    return std::exchange(mac, interface_mac) != interface_mac;
  }

  /// Consecutive workers get different members.
  void select_transmit_links() {
    transmit_links.clear();
    for (size_t queue_index = 0; queue_index < kMaxQueueCount; ++queue_index) {
      for (const Device& device : devices_) {
        if (device.is_active && queue_index < device.queue_count) {
          transmit_links.push_back(device.first_link + queue_index);
        }
      }
    }
    if (transmit_links.empty()) {
      transmit_links.push_back(0);
    }
  }

  void open_links(wire::Ipv4Address address) {
    refuse_stacked_interface(interface_, false);
    if (get_link_type(interface_) != "bond") {
      open_device(interface_, address, formats_);
    } else {
      for (const xdp::BondMember& member : xdp::list_bond_members(interface_)) {
        refuse_stacked_interface(member.name, true);
        open_device(member.name, address, member.is_active ? formats_ : 0);
      }
    }
    if (devices_.empty()) {
      throw std::runtime_error(fmt::format("bond {} has no member", interface_));
    }
    links.push_back(std::make_unique<xdp::ControlSocket>(xdp::ControlSocket::open_socket(
        run_interface_request(SIOCGIFINDEX, make_interface_request(interface_)).ifr_ifindex)));
  }

  void open_device(const std::string& name, wire::Ipv4Address address, wire::FormatSet formats) {
    const ifreq request = make_interface_request(name);
    constexpr int kMaxMtu = xdp::Socket::kMaxFrameSize - wire::kEthernetHeaderSize;
    if (const int mtu = run_interface_request(SIOCGIFMTU, request).ifr_mtu; mtu > kMaxMtu) {
      throw std::runtime_error(
          fmt::format("interface {} has MTU {}, and the AF_XDP limit is {}", name, mtu, kMaxMtu));
    }
    const uint32_t interface_index = run_interface_request(SIOCGIFINDEX, request).ifr_ifindex;
    const uint32_t queue_count = count_queues(request);
    if (links.size() + queue_count > kMaxQueueCount) {
      throw std::runtime_error(
          fmt::format("interface {} has {} receive queues, and the limit is {}: see ethtool -L",
                      interface_, links.size() + queue_count, kMaxQueueCount));
    }
    disable_vlan_stripping(request);
    Device device = {name,
                     links.size(),
                     queue_count,
                     xdp::create_socket_map(queue_count),
                     xdp::create_port_map(),
                     create_share_map(queue_count)};
    for (uint32_t queue_index = 0; queue_index < queue_count; ++queue_index) {
      auto socket = xdp::Socket::open_socket(interface_index, queue_index);
      xdp::insert_socket(device.socket_map.get(), queue_index, socket->get_descriptor());
      socket->open_share_account(device.share_map.get(), queue_index).start_enforcing();
      links.push_back(std::move(socket));
    }
    xdp::set_redirected_formats(device.port_map.get(), formats);
    device.attachment = xdp::attach_program(interface_index, address, device.socket_map.get(),
                                            device.port_map.get(), device.share_map.get());
    devices_.push_back(std::move(device));
  }

  void import_links(const state::XdpInterface& state, ExportReader& reader) {
    if (state.name() != interface_ || (state.sockets().empty() && state.members().empty())) {
      throw std::runtime_error(fmt::format(
          "a handover cannot change the uplink's AF_XDP interface from \"{}\" to \"{}\"",
          state.name(), interface_));
    }
    if (state.members().empty()) {
      import_device(state, reader);
    }
    for (const state::XdpInterface& member : state.members()) {
      import_device(member, reader);
    }
    links.push_back(
        std::make_unique<xdp::ControlSocket>(reader.take_descriptor(state.control_socket())));
  }

  void import_device(const state::XdpInterface& state, ExportReader& reader) {
    devices_.push_back(
        {state.name(), links.size(), static_cast<size_t>(state.sockets_size()),
         reader.take_descriptor(state.socket_map()), reader.take_descriptor(state.port_map()),
         reader.take_optional_descriptor(state.share_map()), reader.take_descriptor(state.link())});
    for (int queue_index = 0; queue_index < state.sockets_size(); ++queue_index) {
      auto socket = xdp::Socket::import_socket(state.sockets(queue_index), reader);
      if (const common::FileDescriptor& share_map = devices_.back().share_map) {
        socket->open_share_account(share_map.get(), queue_index).accept_handover();
      }
      links.push_back(std::move(socket));
    }
  }

  std::string interface_;
  wire::Ipv4Address address_;
  wire::FormatSet formats_;
  std::vector<Device> devices_;
  /// `links` owns these.
  const xdp::ControlSocket* control_socket_;
  std::vector<const xdp::FallbackSocket*> fallback_sockets_;
  bool is_port_in_use_ = false;
  std::string bond_error_;
};

}  // namespace

std::unique_ptr<Adapter> make_xdp_adapter(const UplinkConfig& config, ExportReader* reader) {
  SocketsByPort sockets;
  if (reader != nullptr) {
    for (const auto& [port, reference] :
         reader->get_state().ethernet_uplink().xdp_interface().fallback_sockets()) {
      sockets[port] = reader->take_descriptor(reference);
    }
  }
  return std::make_unique<XdpAdapter>(config, reader, std::move(sockets));
}

}  // namespace overlay::io::ethernet
