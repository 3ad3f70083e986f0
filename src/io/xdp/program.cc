// The program is assembled here so that building the product needs no BPF compiler.
#include "io/xdp/program.h"

#include <bpf/bpf.h>

#include <vector>

#include "common/system_error.h"
#include "wire/headers.h"

namespace overlay::io::xdp {
namespace {

using wire::swap_big_endian;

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
  /// A conditional jump to the end, which passes the packet to the kernel.
  void emit_pass_if(uint8_t code, uint8_t left, uint8_t right, int32_t immediate) {
    pass_jumps_.push_back(instructions_.size());
    emit(code, left, right, 0, immediate);
  }

  std::vector<bpf_insn> finish_program() {
    for (const size_t index : pass_jumps_) {
      instructions_[index].off = instructions_.size() - index - 1;
    }
    emit(BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_0, 0, 0, XDP_PASS);
    emit(BPF_JMP | BPF_EXIT, 0, 0, 0, 0);
    return instructions_;
  }

 private:
  std::vector<bpf_insn> instructions_;
  std::vector<size_t> pass_jumps_;
};

std::vector<bpf_insn> assemble_program(wire::Ipv4Address address, int socket_map, int port_map) {
  constexpr int16_t kIp = wire::kEthernetHeaderSize;
  constexpr uint8_t kPacket = BPF_REG_2;
  constexpr uint8_t kEnd = BPF_REG_3;
  constexpr uint8_t kField = BPF_REG_4;
  constexpr uint8_t kQueue = BPF_REG_6;
  Assembler program;
  const auto require_field = [&](uint8_t size, int16_t offset, uint32_t expected) {
    program.emit_load(size, kField, kPacket, offset);
    program.emit_pass_if(BPF_JMP32 | BPF_JNE | BPF_K, kField, 0, expected);
  };

  program.emit_load(BPF_W, kQueue, BPF_REG_1, offsetof(xdp_md, rx_queue_index));
  program.emit_load(BPF_W, kPacket, BPF_REG_1, offsetof(xdp_md, data));
  program.emit_load(BPF_W, kEnd, BPF_REG_1, offsetof(xdp_md, data_end));
  program.emit_address(kField, kPacket, kIp + wire::kOuterHeaderSize);
  program.emit_pass_if(BPF_JMP | BPF_JGT | BPF_X, kField, kEnd, 0);

  require_field(BPF_H, kIp - 2, swap_big_endian(wire::kEtherTypeIpv4));
  require_field(BPF_B, kIp, 0x45);
  require_field(BPF_B, kIp + 9, wire::kProtocolUdp);
  require_field(BPF_W, kIp + 16, swap_big_endian(address));
  program.emit_load(BPF_H, kField, kPacket, kIp + 6);
  program.emit_pass_if(BPF_JMP | BPF_JSET | BPF_K, kField, 0,
                       swap_big_endian<uint16_t>(wire::kMoreFragments | wire::kFragmentOffsetMask));

  // The key is the destination port, copied to the stack.
  program.emit_load(BPF_H, kField, kPacket, kIp + wire::kIpv4HeaderSize + 2);
  program.emit(BPF_STX | BPF_MEM | BPF_H, BPF_REG_10, kField, -8, 0);
  program.emit_map_argument(port_map);
  program.emit_address(BPF_REG_2, BPF_REG_10, -8);
  program.emit(BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_map_lookup_elem);
  program.emit_pass_if(BPF_JMP | BPF_JEQ | BPF_K, BPF_REG_0, 0, 0);

  program.emit_map_argument(socket_map);
  program.emit(BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_2, kQueue, 0, 0);
  program.emit(BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_3, 0, 0, XDP_PASS);
  program.emit(BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_redirect_map);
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
  const std::vector<bpf_insn> instructions = assemble_program(address, socket_map, port_map);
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
