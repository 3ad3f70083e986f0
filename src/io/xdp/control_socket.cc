#include "io/xdp/control_socket.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>

#include "io/socket_option.h"
#include "wire/headers.h"

namespace overlay::io::xdp {
namespace {

void attach_filter(int socket) {
  constexpr uint32_t kIp = wire::kEthernetHeaderSize;
  constexpr auto kMetadata = static_cast<uint32_t>(SKF_AD_OFF);
  constexpr uint32_t kVlanIdMask = 0x0FFF;
  attach_socket_filter(socket, SO_ATTACH_FILTER,
                       {
                           // The kernel has moved any VLAN tag into the metadata. VLAN 0 is
                           // untagged traffic with a priority.
                           BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kMetadata + SKF_AD_VLAN_TAG_PRESENT),
                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 2, 0),
                           BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kMetadata + SKF_AD_VLAN_TAG),
                           BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, kVlanIdMask, 11, 0),
                           BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kMetadata + SKF_AD_PKTTYPE),
                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OTHERHOST, 9, 0),
                           BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kIp - 2),
                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, wire::kEtherTypeArp, 6, 0),
                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, wire::kEtherTypeIpv4, 0, 6),
                           BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIp + 9),
                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, wire::kProtocolIcmp, 0, 4),
                           BPF_STMT(BPF_LDX | BPF_B | BPF_MSH, kIp),
                           BPF_STMT(BPF_LD | BPF_B | BPF_IND, kIp),
                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, wire::kIcmpUnreachable, 0, 1),
                           BPF_STMT(BPF_RET | BPF_K, UINT16_MAX),
                           BPF_STMT(BPF_RET | BPF_K, 0),
                       });
}

}  // namespace

ControlSocket::ControlSocket(common::FileDescriptor socket) : socket_(std::move(socket)) {
  attach_filter(socket_.get());  // An imported socket has the filter of another release.
}

common::FileDescriptor ControlSocket::open_socket(uint32_t interface_index) {
  common::FileDescriptor socket = common::check_descriptor(
      ::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "create packet socket");
  attach_filter(socket.get());
  set_socket_option(socket.get(), SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
  const sockaddr_ll address = {AF_PACKET, wire::swap_big_endian<uint16_t>(ETH_P_ALL),
                               static_cast<int>(interface_index)};
  common::check_system_call(
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      "bind packet socket");
  return socket;
}

bool ControlSocket::is_bound() const {
  sockaddr_ll address = {};
  socklen_t size = sizeof(address);
  ::getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return address.sll_ifindex > 0;
}

void ControlSocket::start(Poller& poller, DeviceCallbacks callbacks) {
  watch_ = poller.watch_descriptor(socket_.get(), Poller::Trigger::kLevel,
                                   [this, on_readable = std::move(callbacks.on_readable)] {
                                     is_readable_ = true;
                                     on_readable();
                                   });
}

size_t ControlSocket::receive(std::span<wire::Bytes> frames) {
  const ssize_t size = is_readable_ ? ::recv(socket_.get(), frame_.data(), frame_.size(), 0) : -1;
  is_readable_ = size >= static_cast<ssize_t>(wire::kEthernetHeaderSize);
  if (!is_readable_) {
    return 0;
  }
  frames[0] = std::span(frame_).first(size);
  return 1;
}

}  // namespace overlay::io::xdp
