// Keeps the frames that a port writes to its TAP device away from the host's own network stack.
//
// An nftables rule on the device's ingress marks every frame as PACKET_OTHERHOST, which IPv4, IPv6
// and ARP discard. Macvlan devices, bridges, tc redirects and packet sockets still pass it on to a
// guest. The rules are in a table that belongs to this process, so `nft flush ruleset` leaves them,
// and they last exactly as long as the process can write. See journal/host-stack-isolation.md.
#pragma once

#include <memory>
#include <string>

namespace overlay::io::tap {

class StackIsolation {
 public:
  StackIsolation() = default;
  StackIsolation(const StackIsolation&) = delete;
  StackIsolation& operator=(const StackIsolation&) = delete;
  ~StackIsolation() { remove_chain(); }

  /// Follows the TAP descriptor `device` through renames and namespace moves. In another namespace
  /// the stack is the guest's, and no rule applies. Throws std::runtime_error.
  void isolate_device(int device);

 private:
  class Table;

  void remove_chain();

  std::shared_ptr<Table> table_;
  std::string chain_;
  std::string interface_;
};

}  // namespace overlay::io::tap
