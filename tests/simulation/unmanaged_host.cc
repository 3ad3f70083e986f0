#include "tests/simulation/unmanaged_host.h"

#include <set>

#include "tests/simulation/world.h"
#include "wire/headers.h"
#include "wire/inner_frame.h"

namespace overlay::simulation {

constexpr uint16_t kEphemeralPort = 49152;

std::vector<int> UnmanagedHost::find_destinations(uint32_t vni, wire::Bytes frame) const {
  const wire::MacAddress destination = wire::load_mac(&frame[0]);
  std::vector<int> vms;
  for (int vm = 0; vm < std::ssize(world_.fleet.vms); ++vm) {
    const wire::MacAddress mac = world_.fleet.vms[vm].mac;
    if (world_.fleet.get_vni(vm) == vni && mac != wire::load_mac(&frame[6]) &&
        (destination == mac || destination == wire::kBroadcastMac)) {
      vms.push_back(vm);
    }
  }
  return vms;
}

void UnmanagedHost::forward_guest_frames(int vm) {
  const uint32_t vni = world_.fleet.get_vni(vm);
  for (const Buffer& frame : std::exchange(world_.guests[vm]->transmit_queue, {})) {
    const FrameId id = read_frame_id(frame);
    world_.delivery_checker.on_frame_taken(host_, id);
    // The kernel derives the source port from the flow.
    const uint16_t source_port = kEphemeralPort + wire::classify_flow(frame).hash % 4096;
    Packet packet = {host_, kNoHost, source_port, wire::kVxlan, Buffer(wire::kMaxTunnelHeaderSize),
                     id};
    packet.payload.resize(wire::kVxlanCodec.encode_header(vni, {}, packet.payload.data()));
    packet.payload.insert(packet.payload.end(), frame.begin(), frame.end());
    std::set<int> hosts;
    for (int destination : find_destinations(vni, frame)) {
      hosts.insert(world_.guests[destination]->get_host());
    }
    for (int host : hosts) {
      packet.destination = host;
      if (host == host_) {
        receive_packet(packet);
      } else if (packet.get_outer_size() > world_.fleet.underlay_mtu) {
        world_.delivery_checker.excuse_packet(packet, "excused: refused by an unmanaged host");
      } else {
        world_.underlay.send_packet(packet);
      }
    }
  }
}

void UnmanagedHost::receive_packet(const Packet& packet) {
  wire::TunnelHeader header = {};
  wire::kVxlanCodec.decode_header(packet.payload, header);
  for (int vm : find_destinations(header.vni, header.frame)) {
    if (world_.guests[vm]->get_host() == host_) {
      world_.delivery_checker.on_guest_received(vm, header.frame);
    }
  }
}

}  // namespace overlay::simulation
