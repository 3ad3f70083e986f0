#include "io/probe/probe_socket.h"

#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>

#include "common/system_error.h"

namespace overlay::io {
namespace {

/// Holds the requests for, and the replies of, 10,000 peers.
constexpr int kSocketBufferSize = 16 << 20;

sockaddr_in make_socket_address(uint32_t address) {
  return {.sin_family = AF_INET, .sin_addr = {htonl(address)}};
}

}  // namespace

common::FileDescriptor open_probe_socket(int protocol, uint32_t source_address) {
  auto handle = common::check_descriptor(
      socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol), "open a probe socket");
  for (const int option : {SO_SNDBUFFORCE, SO_RCVBUFFORCE}) {
    common::check_system_call(
        setsockopt(handle.get(), SOL_SOCKET, option, &kSocketBufferSize, sizeof kSocketBufferSize),
        "size the probe socket's buffers");
  }
  const sockaddr_in source = make_socket_address(source_address);
  common::check_system_call(
      bind(handle.get(), reinterpret_cast<const sockaddr*>(&source), sizeof source),
      "bind the probe socket");
  return handle;
}

void filter_source_port(const common::FileDescriptor& socket, uint16_t port) {
  std::array<sock_filter, 5> instructions{{
      BPF_STMT(BPF_LDX | BPF_B | BPF_MSH, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_IND, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, port, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT16_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog filter{instructions.size(), instructions.data()};
  common::check_system_call(
      setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter),
      "filter the probe socket");
  // These have arrived before the filter.
  while (recv(socket.get(), nullptr, 0, 0) >= 0) {
  }
}

void send_to_peer(const common::FileDescriptor& socket, uint32_t peer, wire::Bytes payload) {
  const sockaddr_in destination = make_socket_address(peer);
  sendto(socket.get(), payload.data(), payload.size(), 0,
         reinterpret_cast<const sockaddr*>(&destination), sizeof destination);
}

}  // namespace overlay::io
