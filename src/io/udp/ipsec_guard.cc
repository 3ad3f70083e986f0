#include "io/udp/ipsec_guard.h"

#include <fmt/format.h>
#include <linux/netlink.h>
#include <spdlog/spdlog.h>

#include "common/address.h"
#include "io/netlink.h"
#include "wire/udp_port.h"

namespace overlay::io::udp {

IpsecGuard::IpsecGuard(wire::Ipv4Address address, const LaneSockets& sockets)
    : address_(address), sockets_(sockets) {
  try {
    monitor_ = subscribe_netlink(NETLINK_XFRM, 1U << (XFRMNLGRP_POLICY - 1));
    policies_ = IpsecPolicies::read_from_kernel();
    is_active_ = policies_.has_vxlan_port_policy();
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::protocol_not_supported) {
      spdlog::warn("cannot read the IPsec policies, so Geneve may bypass one for port {}: {}",
                   wire::get_vxlan_port(), error.what());
    }
  }
}

void IpsecGuard::start(Poller& poller) {
  if (monitor_) {
    watch_ = poller.watch_descriptor(monitor_.get(), Poller::Trigger::kLevel,
                                     [this] { read_policies(); });
  }
}

void IpsecGuard::read_policies() {
  discard_notifications(monitor_.get());
  try {
    policies_ = IpsecPolicies::read_from_kernel();
  } catch (const std::runtime_error& error) {
    spdlog::error("keeping the previous IPsec policies: {}", error.what());
  }
  is_active_ = policies_.has_vxlan_port_policy();
  verdicts_.clear();
  error_.clear();
}

std::span<const datapath::OutboundPacket> IpsecGuard::remove_exposed_packets(
    std::span<const datapath::OutboundPacket> packets) {
  allowed_packets_.clear();
  std::ranges::copy_if(packets, std::back_inserter(allowed_packets_),
                       [this](const auto& packet) { return !is_exposed(packet); });
  drop_count_ += packets.size() - allowed_packets_.size();
  return allowed_packets_;
}

bool IpsecGuard::is_exposed(const datapath::OutboundPacket& packet) {
  const auto [verdict, is_new] =
      verdicts_.try_emplace({packet.destination, packet.lane, packet.format});
  if (is_new) {
    const LaneSocket& lane = sockets_[packet.lane];
    const uint16_t port = wire::get_udp_port(packet.format);
    verdict->second = policies_.would_expose(
        lane.is_raw() ? UdpFlow{address_, packet.destination, 0, 0}
                      : UdpFlow{address_, packet.destination, lane.port, port});
    if (verdict->second && error_.empty()) {
      error_ = fmt::format(
          "an IPsec policy protects UDP port {} of {}, but not the packets from port {} to port "
          "{}, so they are dropped; {}",
          wire::get_vxlan_port(), common::format_ipv4(packet.destination), lane.port, port,
          lane.is_raw() ? "free that source port and restart overlayd"
                        : "add a policy for them on both hosts");
    }
  }
  return verdict->second;
}

}  // namespace overlay::io::udp
