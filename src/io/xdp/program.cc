#include "io/xdp/program.h"

#include <bpf/bpf.h>

#include <map>

#include "common/system_error.h"
#include "io/bpf/object.h"
#include "wire/udp_port.h"

OVERLAY_EMBED_FILE(xdp_program_object, BPF_OBJECT_PATH);

namespace overlay::io::xdp {

using wire::swap_big_endian;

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
    const uint16_t port = swap_big_endian(wire::get_udp_port(format));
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
                                      int socket_map, int port_map, int share_map) {
  const std::map<std::string, int> maps = {
      {"socket_map", socket_map}, {"port_map", port_map}, {"share_map", share_map}};
  const bpf::Object object(
      {xdp_program_object_begin, xdp_program_object_end},
      [&](const std::string& name) {
        return maps.contains(name) ? common::duplicate_descriptor(maps.at(name))
                                   : common::FileDescriptor();
      },
      "load the XDP program");
  const uint32_t key = 0;
  const uint32_t value = swap_big_endian(address);
  common::check_system_call(
      ::bpf_map_update_elem(object.open_map("address_map").get(), &key, &value, BPF_ANY),
      "set the address of the XDP program");
  const common::FileDescriptor program = object.open_program("overlay_uplink");
  return common::check_descriptor(
      ::bpf_link_create(program.get(), interface_index, BPF_XDP, nullptr),
      "attach the XDP program");
}

void detach_program(int attachment) {
  common::check_system_call(::bpf_link_detach(attachment), "detach the XDP program");
}

}  // namespace overlay::io::xdp
