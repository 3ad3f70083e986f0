// Keeps the frames that a port writes to its TAP device away from the host's own network stack.
//
// An nftables rule on the device's ingress marks every frame as PACKET_OTHERHOST, which IPv4, IPv6
// and ARP discard. Macvlan devices, bridges, tc redirects and packet sockets still pass it on to a
// guest. The rules are in tables that belong to this process, so `nft flush ruleset` leaves them,
// and they last exactly as long as the process can write. See journal/host-stack-isolation.md.
//
// A bridge sets the packet type again, so further rules drop what would pass between the device and
// a bridge's own interface. With connection tracking, a bridge also reassembles IP datagrams in
// queues that all of the host's bridges share, so the device's fragments are exempt from tracking.
// Both apply from the moment at which the device joins a bridge.
//
// The guest's own frames enter that bridge through another port. bridge_policy.h decides on those.
#pragma once

#include <atomic>
#include <memory>

#include "io/tap/isolation_rules.h"

namespace overlay::io::tap {

class StackIsolation {
 public:
  StackIsolation() = default;
  StackIsolation(const StackIsolation&) = delete;
  StackIsolation& operator=(const StackIsolation&) = delete;
  ~StackIsolation();

  /// Follows the TAP descriptor `device` through renames, bridges and namespace moves. In another
  /// namespace the stack is the guest's, and no rule applies. Throws std::runtime_error.
  void isolate_device(int device);
  /// As of the last isolate_device(). Any thread may call it.
  bool is_in_host_namespace() const { return is_in_host_namespace_; }
  /// The same. The source address of what the host's own programs send on the device, or 0 if the
  /// guest has that address too.
  uint64_t get_host_mac() const { return host_mac_; }
  /// As of the last isolate_device(), for its caller. With receive packet steering, a macvlan
  /// device would reassemble fragments on another CPU, at the same time as those of other networks.
  bool needs_reassembly() const { return rules_.needs_reassembly; }

 private:
  class Table;

  struct Rules {
    std::vector<MarkedInput> inputs;
    std::set<PortSetElement> elements;
    bool needs_reassembly = false;
    uint64_t host_mac = 0;
  };

  std::shared_ptr<Table> table_;
  Rules rules_;
  std::atomic<bool> is_in_host_namespace_ = true;
  std::atomic<uint64_t> host_mac_ = 0;
};

}  // namespace overlay::io::tap
