#include "io/udp/source_filter.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "io/socket_option.h"
#include "wire/headers.h"

namespace overlay::io::udp {
namespace {

// A UDP socket's filter counts from the UDP header.
constexpr uint32_t kHostOffset = static_cast<uint32_t>(SKF_NET_OFF) + 12;
constexpr uint32_t kVniOffset = wire::kUdpHeaderSize + 4;
constexpr uint32_t kSourceMacOffset = wire::kUdpHeaderSize + 8 + 6;

std::vector<sock_filter> make_source_program(std::span<const datapath::BlockedSource> sources) {
  std::vector<sock_filter> program;
  for (const auto& [host, vni, mac] : sources) {
    // A mismatch jumps to the next source.
    const uint8_t mac_size = mac != 0 ? 4 : 0;
    program.insert(
        program.end(),
        {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kHostOffset),
         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, host, 0, static_cast<uint8_t>(4 + mac_size)),
         BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kVniOffset), BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 8),
         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, vni, 0, static_cast<uint8_t>(1 + mac_size))});
    if (mac != 0) {
      program.insert(program.end(),
                     {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kSourceMacOffset),
                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<uint32_t>(mac >> 32), 0, 3),
                      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kSourceMacOffset + 2),
                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<uint32_t>(mac), 0, 1)});
    }
    program.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  }
  program.push_back(BPF_STMT(BPF_RET | BPF_K, UINT32_MAX));
  return program;
}

}  // namespace

void set_source_filter(int socket, std::span<const datapath::BlockedSource> sources) {
  if (!sources.empty()) {
    try {
      attach_socket_filter(socket, SO_ATTACH_FILTER, make_source_program(sources));
      return;
    } catch (const std::system_error& error) {
      static std::once_flag warned;
      std::call_once(warned, [&] { spdlog::warn("cannot filter a flood: {}", error.what()); });
    }
  }
  // This fails only if no filter is attached.
  const int unused = 0;
  ::setsockopt(socket, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof(unused));
}

}  // namespace overlay::io::udp
