// An IPsec policy for VXLAN's port does not match Geneve, nor a lane that has a raw socket. The
// guard drops such packets, probes included, so a lane stays on a path that the policy protects.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "datapath/uplink.h"
#include "io/ipsec_policies.h"
#include "io/poller.h"
#include "io/udp/sender.h"

namespace overlay::io::udp {

class IpsecGuard {
 public:
  IpsecGuard(wire::Ipv4Address address, const LaneSockets& sockets);

  void start(Poller& poller);
  void stop() { watch_ = {}; }

  /// Returns the packets that may be sent. They are valid until the next call.
  std::span<const datapath::OutboundPacket> filter_packets(
      std::span<const datapath::OutboundPacket> packets) {
    return is_active_ ? remove_exposed_packets(packets) : packets;
  }
  uint64_t get_drop_count() const { return drop_count_; }
  /// Names the policy that is missing. Empty unless a packet was dropped under the present
  /// policies.
  const std::string& get_error() const { return error_; }

 private:
  void read_policies();
  std::span<const datapath::OutboundPacket> remove_exposed_packets(
      std::span<const datapath::OutboundPacket> packets);
  bool is_exposed(const datapath::OutboundPacket& packet);

  wire::Ipv4Address address_;
  const LaneSockets& sockets_;
  /// Invalid if the kernel has no IPsec, or this process may not read the policies.
  common::FileDescriptor monitor_;
  Poller::Watch watch_;
  IpsecPolicies policies_;
  bool is_active_ = false;
  /// By destination, lane and format.
  absl::flat_hash_map<std::tuple<wire::Ipv4Address, uint8_t, wire::Format>, bool> verdicts_;
  std::vector<datapath::OutboundPacket> allowed_packets_;
  uint64_t drop_count_ = 0;
  std::string error_;
};

}  // namespace overlay::io::udp
