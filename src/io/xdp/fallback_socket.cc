#include "io/xdp/fallback_socket.h"

#include "io/interface_request.h"
#include "io/socket_option.h"
#include "io/udp/socket.h"
#include "wire/headers.h"
#include "wire/udp_port.h"

namespace overlay::io::xdp {
namespace {

common::FileDescriptor prepare_socket(const std::string& interface, wire::Ipv4Address address,
                                      uint16_t port, common::FileDescriptor socket) {
  const bool is_new = !socket;
  if (is_new) {
    socket = udp::create_socket();
  }
  set_socket_option(socket.get(), SOL_SOCKET, SO_BINDTODEVICE,
                    make_interface_request(interface).ifr_ifrn.ifrn_name);
  if (is_new) {
    set_socket_option(socket.get(), IPPROTO_IP, IP_RECVTOS, 1);
    // AF_XDP also works before the kernel has the address.
    set_socket_option(socket.get(), IPPROTO_IP, IP_FREEBIND, 1);
    udp::set_buffer_size(socket.get(), SO_RCVBUFFORCE, SO_RCVBUF, udp::kReceiveBufferSize);
    udp::bind_socket(socket.get(), address, port);
  }
  return socket;
}

}  // namespace

FallbackSocket::FallbackSocket(const std::string& interface, wire::Ipv4Address address,
                               wire::Format format, common::FileDescriptor socket)
    : address_(address),
      port_(wire::get_udp_port(format)),
      receiver_(prepare_socket(interface, address, port_, std::move(socket)), format) {}

void FallbackSocket::start(Poller& poller, DeviceCallbacks callbacks) {
  watch_ = poller.watch_descriptor(get_socket().get(), Poller::Trigger::kLevel,
                                   [this, on_readable = std::move(callbacks.on_readable)] {
                                     is_readable_ = true;
                                     on_readable();
                                   });
}

size_t FallbackSocket::receive(std::span<wire::Bytes> frames) {
  if (!is_readable_) [[likely]] {
    return 0;
  }
  std::array<datapath::InboundPacket, datapath::kBatchSize> packets;
  const size_t count = receiver_.receive_unbuffered(std::span(packets).first(frames.size()));
  is_readable_ = count != 0;
  for (const datapath::InboundPacket& packet : std::span(packets).first(count)) {
    const auto total_size = static_cast<uint16_t>(wire::kOuterHeaderSize + packet.payload.size());
    uint8_t* output = frames_.append_frame(wire::kEthernetHeaderSize + total_size);
    output = wire::write_ethernet_header(output, 0, 0, wire::kEtherTypeIpv4);
    output = wire::write_ipv4_header(
        output, {packet.source, address_, wire::kProtocolUdp, total_size, packet.ecn});
    copy_bytes(wire::write_udp_header(output, packet.source_port, port_, packet.payload.size()),
               packet.payload);
  }
  for (size_t index = 0; index < count; ++index) {
    frames[index] = frames_.get_frame(index);
  }
  return count;
}

uint64_t FallbackSocket::mark_backlog() {
  const uint32_t token = receiver_.mark_backlog();
  is_readable_ |= !is_backlog_read(token);  // Only a read can find that the socket is empty.
  return token;
}

}  // namespace overlay::io::xdp
