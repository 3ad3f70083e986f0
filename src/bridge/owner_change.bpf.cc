// On the egress of the uplinks during a hand-back. A VXLAN device copies a broadcast for each peer,
// so only here can each copy wait for its own peer.
#include "bridge/classifier/owner_change.h"

using namespace overlay::bridge;
using namespace overlay::bridge::bpf;

extern "C" [[gnu::section("tc")]] int overlay_copies(__sk_buff* skb) {
  if (skb->tc_index != kHandBackIndex) {
    return kContinue;
  }
  skb->tc_index = 0;
  alignas(8) uint8_t ip[kIpv4HeaderSize];
  const SteeringDevice* uplink = find_value(device_map, skb->ifindex);
  if (uplink == nullptr || load_bytes(skb, kEthernetHeaderSize, ip, sizeof ip) != 0) {
    return kContinue;
  }
  const auto address = load_big_endian<Ipv4Address>(ip + 16);
  const uint32_t* entry =
      find_value(destination_map, make_peer_key(address >> 28 == 0xe ? kAllPeers : address));
  const uint32_t index = entry != nullptr ? *entry : kUnknownDestination;
  volatile Destination* destination = find_value(gate_map, index);
  return destination != nullptr &&
                 hold_if_closed(skb, destination->gate, index, kToUplinkEgressFlag | uplink->slot)
             ? kDrop
             : kContinue;
}
