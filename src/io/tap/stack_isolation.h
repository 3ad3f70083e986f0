// Keeps the frames that a port writes to its TAP device away from the host's own network stack.
//
// An nftables rule on the device's ingress marks every frame as PACKET_OTHERHOST, which IPv4, IPv6
// and ARP discard. Macvlan devices, bridges, tc redirects and packet sockets still pass it on to a
// guest. The rules are in a table that belongs to this process, so `nft flush ruleset` leaves them,
// and they last exactly as long as the process can write. See journal/host-stack-isolation.md.
//
// A bridge sets the packet type again, so two more rules drop what would pass between the device
// and a bridge's own interface. If the host has no address on that bridge, it exists only for the
// guest, and gets the first rule too: the guest's frames enter it through another port. The two
// rules then drop only frames with the bridge's own address, so that a macvlan device above it
// works.
//
// With connection tracking, a bridge reassembles IP datagrams in queues that all of the host's
// bridges share. So the fragments from the device, and from every port of a bridge that exists only
// for the guest, are exempt from tracking.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace overlay::io::tap {

class StackIsolation {
 public:
  StackIsolation() = default;
  StackIsolation(const StackIsolation&) = delete;
  StackIsolation& operator=(const StackIsolation&) = delete;
  ~StackIsolation() { remove_chains(); }

  /// Follows the TAP descriptor `device` through renames, bridges and namespace moves. In another
  /// namespace the stack is the guest's, and no rule applies. Throws std::runtime_error.
  void isolate_device(int device);
  /// As of the last isolate_device(). Any thread may call it.
  bool is_in_host_namespace() const { return is_in_host_namespace_; }

 private:
  class Table;
  using Mac = std::array<uint8_t, 6>;

  struct Chain {
    uint8_t family;
    std::string name;
  };

  struct Placement {
    std::string interface;
    bool is_bridged = false;
    std::string guest_bridge;
    std::optional<Mac> guest_bridge_mac = std::nullopt;
    /// By ifindex, so that a port that is created again gets a new chain.
    std::map<int, std::string> untracked_ports = {};

    bool operator==(const Placement&) const = default;
  };

  void remove_chains();

  std::shared_ptr<Table> table_;
  std::vector<Chain> chains_;
  Placement placement_;
  std::atomic<bool> is_in_host_namespace_ = true;
};

}  // namespace overlay::io::tap
