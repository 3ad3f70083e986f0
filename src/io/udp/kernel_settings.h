// The kernel's queues are part of every path of the UDP uplink, and outlive a paused or crashed
// process. By default they break the protocol's assumptions in three ways:
//
// - A datagram waits for ARP for 3 s, which exceeds protocol::kMaxPacketLifetime.
// - A partition invalidates the next hop. When a new resolution then fails, the kernel discards its
//   whole queue, including the datagrams that were sent after the partition healed.
// - Recent kernels move a socket to the transmit queue of its current CPU once a second.
#pragma once

#include <set>
#include <string>

#include "common/file_descriptor.h"
#include "wire/bytes.h"

namespace overlay::io::udp {

/// Keeps the settings on the interfaces that send from one address. A setting that cannot be
/// changed, as without CAP_NET_ADMIN, is logged as a warning.
class KernelSettings {
 public:
  explicit KernelSettings(wire::Ipv4Address address);

  /// Applies the settings again if an address or a link has changed. Returns an error while no
  /// interface has the host's address.
  const std::string& refresh_settings();

 private:
  void apply_settings();

  wire::Ipv4Address address_;
  /// Receives the kernel's notifications about IPv4 addresses and links.
  common::FileDescriptor monitor_;
  /// Of the sending interfaces.
  std::set<int> ifindexes_;
  std::string error_;
};

}  // namespace overlay::io::udp
