#include "io/ethernet/adapter.h"

#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>

#include "io/interface_request.h"
#include "io/netlink.h"
#include "io/xdp/control_socket.h"
#include "io/xdp/program.h"
#include "io/xdp/socket.h"
#include "wire/headers.h"

namespace overlay::io::ethernet {
namespace {

/// Each queue takes two descriptors in an export.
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
  const uint32_t count = std::max(channels.combined_count + channels.rx_count, 1U);
  if (count > kMaxQueueCount) {
    throw std::runtime_error(
        fmt::format("interface {} has {} receive queues, and the limit is {}: see ethtool -L",
                    request.ifr_name, count, kMaxQueueCount));
  }
  return count;
}

/// An AF_XDP socket takes only packets from its own device's queues, and only such a queue keeps
/// the order of what it sends. A bond, VLAN, bridge or macvlan device has another device's packets.
void refuse_stacked_interface(const std::string& interface) {
  const NetlinkLink link = query_link(interface);
  const char* type = ::rtnl_link_get_type(link.get());
  std::string cause;
  if (type != nullptr && std::string_view(type) != "veth" && std::string_view(type) != "tun") {
    cause = fmt::format("is a {} device", type);
  } else if (const int master_index = ::rtnl_link_get_master(link.get()); master_index != 0) {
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

/// The links are one AF_XDP socket per queue, and then the control socket.
class XdpAdapter final : public Adapter {
 public:
  XdpAdapter(const UplinkConfig& config, ExportReader* reader)
      : interface_(std::get<XdpUplinkConfig>(config.device).interface), formats_(config.formats) {
    const ifreq request = run_interface_request(SIOCGIFHWADDR, make_interface_request(interface_));
    mac = wire::load_mac(reinterpret_cast<const uint8_t*>(request.ifr_hwaddr.sa_data));
    if (reader == nullptr) {
      open_links(request, config.address);
    } else {
      import_links(reader->get_state().ethernet_uplink().xdp_interface(), *reader);
    }
    transmit_link_count = links.size() - 1;
  }

  void activate() override { xdp::set_redirected_formats(port_map_.get(), formats_); }

  DeviceHealth check_health() const override {
    if (get_control_socket().is_bound()) {
      return {};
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

  void export_state(state::EthernetUplink& state, ExportWriter& writer) const override {
    state::XdpInterface& interface = *state.mutable_xdp_interface();
    interface.set_name(interface_);
    interface.set_port_map(writer.add_descriptor(port_map_));
    interface.set_socket_map(writer.add_descriptor(socket_map_));
    interface.set_link(writer.add_descriptor(attachment_));
    for (const auto& link : std::span(links).first(transmit_link_count)) {
      static_cast<const xdp::Socket&>(*link).export_state(*interface.add_sockets(), writer);
    }
    interface.set_control_socket(writer.add_descriptor(get_control_socket().get_socket()));
  }

 private:
  const xdp::ControlSocket& get_control_socket() const {
    return static_cast<const xdp::ControlSocket&>(*links.back());
  }

  void open_links(const ifreq& request, wire::Ipv4Address address) {
    refuse_stacked_interface(interface_);
    constexpr int kMaxMtu = xdp::Socket::kMaxFrameSize - wire::kEthernetHeaderSize;
    if (const int mtu = run_interface_request(SIOCGIFMTU, request).ifr_mtu; mtu > kMaxMtu) {
      throw std::runtime_error(fmt::format("interface {} has MTU {}, and the AF_XDP limit is {}",
                                           interface_, mtu, kMaxMtu));
    }
    const uint32_t interface_index = run_interface_request(SIOCGIFINDEX, request).ifr_ifindex;
    const uint32_t queue_count = count_queues(request);
    socket_map_ = xdp::create_socket_map(queue_count);
    port_map_ = xdp::create_port_map();
    for (uint32_t queue_index = 0; queue_index < queue_count; ++queue_index) {
      auto socket = xdp::Socket::open_socket(interface_index, queue_index);
      xdp::insert_socket(socket_map_.get(), queue_index, socket->get_descriptor());
      links.push_back(std::move(socket));
    }
    links.push_back(
        std::make_unique<xdp::ControlSocket>(xdp::ControlSocket::open_socket(interface_index)));
    xdp::set_redirected_formats(port_map_.get(), formats_);
    attachment_ = xdp::attach_program(interface_index, address, socket_map_.get(), port_map_.get());
  }

  void import_links(const state::XdpInterface& state, ExportReader& reader) {
    if (state.name() != interface_ || state.sockets().empty()) {
      throw std::runtime_error(fmt::format(
          "a handover cannot change the uplink's AF_XDP interface from \"{}\" to \"{}\"",
          state.name(), interface_));
    }
    socket_map_ = reader.take_descriptor(state.socket_map());
    port_map_ = reader.take_descriptor(state.port_map());
    attachment_ = reader.take_descriptor(state.link());
    for (const state::XdpSocket& socket : state.sockets()) {
      links.push_back(xdp::Socket::import_socket(socket, reader));
    }
    links.push_back(
        std::make_unique<xdp::ControlSocket>(reader.take_descriptor(state.control_socket())));
  }

  std::string interface_;
  wire::FormatSet formats_;
  common::FileDescriptor socket_map_;
  common::FileDescriptor port_map_;
  common::FileDescriptor attachment_;
};

}  // namespace

std::unique_ptr<Adapter> make_xdp_adapter(const UplinkConfig& config, ExportReader* reader) {
  return std::make_unique<XdpAdapter>(config, reader);
}

}  // namespace overlay::io::ethernet
