#include "io/udp/socket.h"

#include <fmt/format.h>
#include <linux/filter.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "common/address.h"
#include "common/system_error.h"
#include "io/socket_option.h"
#include "wire/format.h"

namespace overlay::io::udp {
namespace {

/// Computes wire::select_receive_worker() in the accumulator, then runs `ending`.
std::vector<sock_filter> make_worker_program(uint32_t worker_count,
                                             std::initializer_list<sock_filter> ending) {
  constexpr auto kIpHeader = static_cast<uint32_t>(SKF_NET_OFF);
  std::vector<sock_filter> program = {
      BPF_STMT(BPF_LDX | BPF_B | BPF_MSH, kIpHeader),  // Header size.
      BPF_STMT(BPF_LD | BPF_H | BPF_IND, kIpHeader),   // Source port.
      BPF_STMT(BPF_ALU | BPF_DIV | BPF_K, wire::kLaneCount),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kIpHeader + 12),  // Source address.
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, worker_count),
  };
  program.insert(program.end(), ending);
  return program;
}

}  // namespace

void set_buffer_size(int socket, int privileged_option, int option, int size) {
  if (::setsockopt(socket, SOL_SOCKET, privileged_option, &size, sizeof(size)) == 0) {
    return;
  }
  static std::once_flag warned;
  std::call_once(warned, [] {
    spdlog::warn(
        "without CAP_NET_ADMIN, net.core.wmem_max and net.core.rmem_max limit the UDP buffers: "
        "a burst or an unreachable neighbor can cause drops");
  });
  set_socket_option(socket, SOL_SOCKET, option, size);
}

common::FileDescriptor create_socket() {
  return common::check_descriptor(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                  "create UDP socket");
}

void bind_socket(int socket, wire::Ipv4Address address, uint16_t port) {
  const sockaddr_in local = make_socket_address(address, port);
  const std::string operation = fmt::format("bind UDP {}:{}", common::format_ipv4(address), port);
  common::check_system_call(
      ::bind(socket, reinterpret_cast<const sockaddr*>(&local), sizeof(local)), operation);
}

common::FileDescriptor open_receive_socket(wire::Ipv4Address address, uint16_t port,
                                           uint32_t worker_index, uint32_t worker_count,
                                           bool segmentation_offload) {
  common::FileDescriptor socket = create_socket();
  set_socket_option(socket.get(), IPPROTO_IP, IP_RECVTOS, 1);
  set_socket_option(socket.get(), IPPROTO_UDP, UDP_GRO, int{segmentation_offload});
  set_buffer_size(socket.get(), SO_RCVBUFFORCE, SO_RCVBUF, kReceiveBufferSize);
  if (worker_count == 1) {
    bind_socket(socket.get(), address, port);
    return socket;
  }
  if (worker_index == 0) {
    // Steering goes by position in the group, so joining another process's group must fail.
    bind_socket(create_socket().get(), address, port);
  }
  // Until the group is complete, the kernel falls back to its own hash. A datagram on the wrong
  // socket would be overtaken by later ones of its path, so each socket accepts only its own.
  attach_socket_filter(
      socket.get(), SO_ATTACH_FILTER,
      make_worker_program(worker_count,
                          {BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, worker_index, 0, 1),
                           BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)}));
  set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  bind_socket(socket.get(), address, port);
  attach_socket_filter(socket.get(), SO_ATTACH_REUSEPORT_CBPF,
                       make_worker_program(worker_count, {BPF_STMT(BPF_RET | BPF_A, 0)}));
  return socket;
}

}  // namespace overlay::io::udp
