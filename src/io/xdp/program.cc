// The program is assembled here so that building the product needs no BPF compiler.
#include "io/xdp/program.h"

#include <bpf/bpf.h>

#include <vector>

#include "common/system_error.h"
#include "wire/headers.h"

namespace overlay::io::xdp {
namespace {

using wire::swap_big_endian;

enum class Label : uint8_t {
  kStoreRedirection,
  kOtherPort,
  kLaterFragment,
  kStorePass,
  kRedirect,
  kPass
};

class Assembler {
 public:
  void emit(uint8_t code, uint8_t destination, uint8_t source, int16_t offset, int32_t immediate) {
    instructions_.push_back({code, static_cast<uint8_t>(destination & 0xF),
                             static_cast<uint8_t>(source & 0xF), offset, immediate});
  }
  void emit_load(uint8_t size, uint8_t destination, uint8_t base, int16_t offset) {
    emit(BPF_LDX | BPF_MEM | size, destination, base, offset, 0);
  }
  /// `destination` = `source` + `offset`.
  void emit_address(uint8_t destination, uint8_t source, int32_t offset) {
    emit(BPF_ALU64 | BPF_MOV | BPF_X, destination, source, 0, 0);
    emit(BPF_ALU64 | BPF_ADD, destination, 0, 0, offset);
  }
  void emit_map_argument(int map) {
    emit(BPF_LD | BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, map);
    emit(0, 0, 0, 0, 0);
  }
  void emit_call(int32_t function) { emit(BPF_JMP | BPF_CALL, 0, 0, 0, function); }
  /// A jump to a later emit_label().
  void emit_jump(Label label, uint8_t code, uint8_t left, uint8_t right, int32_t immediate) {
    jumps_.emplace_back(label, instructions_.size());
    emit(code, left, right, 0, immediate);
  }
  void emit_label(Label label) {
    for (const auto& [target, index] : jumps_) {
      if (target == label) {
        instructions_[index].off = instructions_.size() - index - 1;
      }
    }
  }
  void emit_pass_if(uint8_t code, uint8_t left, uint8_t right, int32_t immediate) {
    emit_jump(Label::kPass, code, left, right, immediate);
  }

  std::vector<bpf_insn> finish_program() {
    emit_label(Label::kPass);
    emit(BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_0, 0, 0, XDP_PASS);
    emit(BPF_JMP | BPF_EXIT, 0, 0, 0, 0);
    return instructions_;
  }

 private:
  std::vector<bpf_insn> instructions_;
  std::vector<std::pair<Label, size_t>> jumps_;
};

/// Only a datagram's first fragment has the UDP port. So a map, by source address and
/// identification, tells each fragment where an earlier one of its datagram has gone.
struct FragmentRoute {
  uint64_t time_ns;
  uint64_t is_redirected;
};

constexpr uint32_t kFragmentRouteCount = 16384;
constexpr int32_t kRedirectedRouteTimeoutNs = 2'000'000'000;
/// A first fragment follows a later one that has overtaken it to the kernel.
constexpr int32_t kPassedRouteTimeoutNs = 100'000'000;

std::vector<bpf_insn> assemble_program(wire::Ipv4Address address, int socket_map, int port_map,
                                       int route_map) {
  constexpr int16_t kIp = wire::kEthernetHeaderSize;
  constexpr uint8_t kEnd = BPF_REG_3;
  constexpr uint8_t kField = BPF_REG_4;
  constexpr uint8_t kQueue = BPF_REG_6;
  constexpr uint8_t kPacket = BPF_REG_7;
  constexpr uint8_t kFragmentField = BPF_REG_8;
  constexpr uint8_t kNow = BPF_REG_9;
  // Offsets in the stack.
  constexpr int16_t kPortKey = -8;
  constexpr int16_t kRouteKey = -16;
  constexpr int16_t kRoute = -32;
  Assembler program;
  const auto require_field = [&](uint8_t size, int16_t offset, uint32_t expected) {
    program.emit_load(size, kField, kPacket, offset);
    program.emit_pass_if(BPF_JMP32 | BPF_JNE | BPF_K, kField, 0, expected);
  };
  const auto require_size = [&](int32_t size) {
    program.emit_address(kField, kPacket, kIp + size);
    program.emit_pass_if(BPF_JMP | BPF_JGT | BPF_X, kField, kEnd, 0);
  };
  const auto call_with_key = [&](int32_t function, int map, int16_t key) {
    program.emit_map_argument(map);
    program.emit_address(BPF_REG_2, BPF_REG_10, key);
    program.emit_call(function);
  };
  // Continues only if the fragment's datagram has a recent route with `is_redirected`.
  const auto require_route = [&](bool is_redirected, int32_t timeout_ns, Label otherwise) {
    program.emit_load(BPF_W, kField, kPacket, kIp + 12);
    program.emit(BPF_STX | BPF_MEM | BPF_W, BPF_REG_10, kField, kRouteKey, 0);
    program.emit_load(BPF_H, kField, kPacket, kIp + 4);
    program.emit(BPF_STX | BPF_MEM | BPF_W, BPF_REG_10, kField, kRouteKey + 4, 0);
    program.emit_call(BPF_FUNC_ktime_get_ns);
    program.emit_address(kNow, BPF_REG_0, 0);
    call_with_key(BPF_FUNC_map_lookup_elem, route_map, kRouteKey);
    program.emit_jump(otherwise, BPF_JMP | BPF_JEQ | BPF_K, BPF_REG_0, 0, 0);
    program.emit_load(BPF_DW, kField, BPF_REG_0, offsetof(FragmentRoute, is_redirected));
    program.emit_jump(otherwise, BPF_JMP | BPF_JNE | BPF_K, kField, 0, is_redirected ? 1 : 0);
    program.emit_load(BPF_DW, kField, BPF_REG_0, offsetof(FragmentRoute, time_ns));
    program.emit(BPF_ALU64 | BPF_ADD, kField, 0, 0, timeout_ns);
    program.emit_jump(otherwise, BPF_JMP | BPF_JGT | BPF_X, kNow, kField, 0);
  };
  const auto store_route = [&](bool is_redirected) {
    program.emit(BPF_STX | BPF_MEM | BPF_DW, BPF_REG_10, kNow, kRoute, 0);
    program.emit(BPF_ST | BPF_MEM | BPF_DW, BPF_REG_10, 0,
                 kRoute + int16_t{offsetof(FragmentRoute, is_redirected)}, is_redirected ? 1 : 0);
    program.emit_address(BPF_REG_3, BPF_REG_10, kRoute);
    program.emit(BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_4, 0, 0, BPF_ANY);
    call_with_key(BPF_FUNC_map_update_elem, route_map, kRouteKey);
  };
  const auto jump_to = [&](Label label) { program.emit_jump(label, BPF_JMP | BPF_JA, 0, 0, 0); };

  program.emit_load(BPF_W, kQueue, BPF_REG_1, offsetof(xdp_md, rx_queue_index));
  program.emit_load(BPF_W, kPacket, BPF_REG_1, offsetof(xdp_md, data));
  program.emit_load(BPF_W, kEnd, BPF_REG_1, offsetof(xdp_md, data_end));
  require_size(wire::kIpv4HeaderSize);
  require_field(BPF_H, kIp - 2, swap_big_endian(wire::kEtherTypeIpv4));
  require_field(BPF_B, kIp, 0x45);
  require_field(BPF_B, kIp + 9, wire::kProtocolUdp);
  require_field(BPF_W, kIp + 16, swap_big_endian(address));
  program.emit_load(BPF_H, kFragmentField, kPacket, kIp + 6);
  program.emit_jump(Label::kLaterFragment, BPF_JMP | BPF_JSET | BPF_K, kFragmentField, 0,
                    swap_big_endian<uint16_t>(wire::kFragmentOffsetMask));

  require_size(wire::kOuterHeaderSize);
  program.emit_load(BPF_H, kField, kPacket, kIp + wire::kIpv4HeaderSize + 2);
  program.emit(BPF_STX | BPF_MEM | BPF_H, BPF_REG_10, kField, kPortKey, 0);
  call_with_key(BPF_FUNC_map_lookup_elem, port_map, kPortKey);
  program.emit(BPF_ALU64 | BPF_AND | BPF_K, kFragmentField, 0, 0,
               swap_big_endian<uint16_t>(wire::kMoreFragments));
  program.emit_jump(Label::kOtherPort, BPF_JMP | BPF_JEQ | BPF_K, BPF_REG_0, 0, 0);
  program.emit_jump(Label::kRedirect, BPF_JMP | BPF_JEQ | BPF_K, kFragmentField, 0, 0);
  require_route(false, kPassedRouteTimeoutNs, Label::kStoreRedirection);
  jump_to(Label::kPass);
  program.emit_label(Label::kStoreRedirection);
  store_route(true);
  jump_to(Label::kRedirect);

  // The first fragment of the host's own datagram ends the route of an earlier one with its key.
  program.emit_label(Label::kOtherPort);
  program.emit_pass_if(BPF_JMP | BPF_JEQ | BPF_K, kFragmentField, 0, 0);
  require_route(true, kRedirectedRouteTimeoutNs, Label::kPass);
  jump_to(Label::kStorePass);

  program.emit_label(Label::kLaterFragment);
  require_route(true, kRedirectedRouteTimeoutNs, Label::kStorePass);
  jump_to(Label::kRedirect);
  program.emit_label(Label::kStorePass);
  store_route(false);
  jump_to(Label::kPass);

  program.emit_label(Label::kRedirect);
  program.emit_map_argument(socket_map);
  program.emit(BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_2, kQueue, 0, 0);
  program.emit(BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_3, 0, 0, XDP_PASS);
  program.emit_call(BPF_FUNC_redirect_map);
  program.emit(BPF_JMP | BPF_EXIT, 0, 0, 0, 0);
  return program.finish_program();
}

}  // namespace

common::FileDescriptor create_socket_map(uint32_t queue_count) {
  return common::check_descriptor(
      ::bpf_map_create(BPF_MAP_TYPE_XSKMAP, "overlay_sockets", sizeof(uint32_t), sizeof(int),
                       queue_count, nullptr),
      "create the AF_XDP socket map");
}

void insert_socket(int socket_map, uint32_t queue_index, int socket) {
  common::check_system_call(::bpf_map_update_elem(socket_map, &queue_index, &socket, BPF_ANY),
                            "update the AF_XDP socket map");
}

common::FileDescriptor create_port_map() {
  // The capacity leaves room for the formats of later builds, which inherit the map.
  constexpr uint32_t kMaxPortCount = 8;
  return common::check_descriptor(::bpf_map_create(BPF_MAP_TYPE_HASH, "overlay_ports",
                                                   sizeof(uint16_t), 1, kMaxPortCount, nullptr),
                                  "create the AF_XDP port map");
}

void set_redirected_formats(int port_map, wire::FormatSet formats) {
  for (const wire::Format format : wire::kFormats) {
    const uint16_t port = swap_big_endian(wire::kFormatInfo[format].udp_port);
    const uint8_t value = 1;
    if (wire::has_format(formats, format)) {
      common::check_system_call(::bpf_map_update_elem(port_map, &port, &value, BPF_ANY),
                                "update the AF_XDP port map");
    } else {
      ::bpf_map_delete_elem(port_map, &port);
    }
  }
}

common::FileDescriptor attach_program(uint32_t interface_index, wire::Ipv4Address address,
                                      int socket_map, int port_map) {
  const common::FileDescriptor route_map = common::check_descriptor(
      ::bpf_map_create(BPF_MAP_TYPE_LRU_HASH, "overlay_routes", sizeof(uint64_t),
                       sizeof(FragmentRoute), kFragmentRouteCount, nullptr),
      "create the AF_XDP fragment map");
  const std::vector<bpf_insn> instructions =
      assemble_program(address, socket_map, port_map, route_map.get());
  const common::FileDescriptor program =
      common::check_descriptor(::bpf_prog_load(BPF_PROG_TYPE_XDP, "overlay_uplink", "",
                                               instructions.data(), instructions.size(), nullptr),
                               "load the XDP program");
  return common::check_descriptor(
      ::bpf_link_create(program.get(), interface_index, BPF_XDP, nullptr),
      "attach the XDP program");
}

void detach_program(int attachment) {
  common::check_system_call(::bpf_link_detach(attachment), "detach the XDP program");
}

}  // namespace overlay::io::xdp
