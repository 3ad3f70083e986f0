// The nftables commands of StackIsolation and PersistentIsolation.
#pragma once

#include "io/nftables.h"
#include "io/tap/bridge_policy.h"

namespace overlay::io::tap {

/// The sets of devices. All but the last two are in a bridge table.
enum class PortSet : uint8_t {
  /// Nothing passes between the port and its bridge's own interface.
  kClosed,
  /// The same for the frames with the element's MAC address.
  kClosedForMac,
  /// Fragments from the port are exempt from connection tracking.
  kUntracked,
  /// For a device that may join a bridge at any time. As kClosed, but on input only for the frames
  /// that the bridge has marked as the host's, so that a macvlan device above it loses none.
  kUnbridged,
  /// Multicast IPv4 fragments from the port do not reach the macvlan devices above its bridge.
  kSteered,
  /// No IP or ARP packet from the device reaches the host. Unlike a netdev chain, they name none.
  kRelayIp,
  kRelayArp,
};

struct PortSetElement {
  PortSet set;
  int ifindex;
  LinkTable::Mac mac = {};

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const PortSetElement&) const = default;
};

/// The NFPROTO_* family of the table for each MarkedInput::Kind.
extern const std::array<uint8_t, 4> kFamilies;

uint8_t get_family(const MarkedInput& input);
std::string get_chain_name(const MarkedInput& input);

class RuleBatch : public nftables::Batch {
 public:
  using Batch::Batch;

  /// With the rules that drop by them.
  void add_port_sets();
  void add_relay_tables();
  void add_untracked_fragment_chain();
  void add_element(const PortSetElement& element);
  void remove_element(const PortSetElement& element);
  void add_marking_chain(const MarkedInput& input);
  void remove_chain(uint8_t family, const std::string& name);

 private:
  void add_set(PortSet set);
  void add_element_command(int command, int flags, const PortSetElement& element);
};

}  // namespace overlay::io::tap
