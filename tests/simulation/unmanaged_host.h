// A Linux kernel VXLAN host with static forwarding entries. It has no agent, so it ignores control
// messages. No VM moves while one exists.
#pragma once

#include "tests/simulation/packet.h"

namespace overlay::simulation {

struct World;

class UnmanagedHost {
 public:
  UnmanagedHost(World& world, int host) : world_(world), host_(host) {}

  void forward_guest_frames(int vm);
  void receive_packet(const Packet& packet);

 private:
  /// The VMs on the network, other than the source, that the frame is addressed to.
  std::vector<int> find_destinations(uint32_t vni, wire::Bytes frame) const;

  World& world_;
  int host_;
};

}  // namespace overlay::simulation
