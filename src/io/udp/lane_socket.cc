#include "io/udp/lane_socket.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "io/socket_option.h"
#include "io/udp/socket.h"

namespace overlay::io::udp {
namespace {

/// Datagrams that wait for ARP are charged to the sending socket, up to 208 KiB per dead neighbor
/// (net.ipv4.neigh.default.unres_qlen_bytes). The kernel doubles this limit, so 5,000 dead
/// neighbors cannot stall a live one. It reserves no memory.
constexpr int kSendBufferSize = 512 << 20;

void configure_socket(int socket) {
  set_socket_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  // On a sender, this reports a full queue of the interface as ENOBUFS.
  set_socket_option(socket, IPPROTO_IP, IP_RECVERR, 1);
  // Unread datagrams would take the buffer space of ICMP errors.
  attach_socket_filter(socket, SO_ATTACH_FILTER, {BPF_STMT(BPF_RET | BPF_K, 0)});
}

/// Invalid if the port is in use.
common::FileDescriptor open_error_receiver(wire::Ipv4Address address, uint16_t port) {
  common::FileDescriptor socket = create_socket();
  configure_socket(socket.get());
  try {
    bind_socket(socket.get(), address, port);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::address_in_use) {
      throw;
    }
    return {};
  }
  return socket;
}

common::FileDescriptor open_udp_sender(wire::Ipv4Address address, const LaneSocket& lane) {
  common::FileDescriptor socket = create_socket();
  set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  // A socket can join the port only while every socket on it allows that.
  set_socket_option(lane.error_receiver.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  const absl::Cleanup close_port = [&] {
    const int is_allowed = 0;
    ::setsockopt(lane.error_receiver.get(), SOL_SOCKET, SO_REUSEADDR, &is_allowed, sizeof(int));
  };
  bind_socket(socket.get(), address, lane.port);
  return socket;
}

common::FileDescriptor open_raw_sender(wire::Ipv4Address address, uint16_t port) {
  common::FileDescriptor socket = common::check_descriptor(
      ::socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_UDP),
      fmt::format("another socket has UDP port {}, and a raw socket needs CAP_NET_RAW", port));
  // Otherwise each send locks the socket, which after any change of the routing table replaces its
  // cached route and forgets its queue.
  set_socket_option(socket.get(), IPPROTO_IP, IP_HDRINCL, 1);
  bind_socket(socket.get(), address, 0);
  spdlog::warn("another socket has UDP port {}: its lane sends through a slower raw socket", port);
  return socket;
}

}  // namespace

void open_lane_socket(wire::Ipv4Address address, LaneSocket& lane) {
  if (lane.sender) {
    return;
  }
  if (!lane.error_receiver) {
    lane.error_receiver = open_error_receiver(address, lane.port);
  }
  lane.sender =
      lane.is_raw() ? open_raw_sender(address, lane.port) : open_udp_sender(address, lane);
  const int socket = lane.sender.get();
  configure_socket(socket);
  set_buffer_size(socket, SO_SNDBUFFORCE, SO_SNDBUF, kSendBufferSize);
  // Nothing reads the errors that a refused send queues.
  set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, 0);
  const sockaddr_in self = make_socket_address(address, lane.port);
  common::check_system_call(
      ::connect(socket, reinterpret_cast<const sockaddr*>(&self), sizeof(self)),
      "connect lane socket");
}

}  // namespace overlay::io::udp
