// Attaches the programs of socket_redirect.bpf.cc to this network namespace, for as long as the
// object exists. Two objects may exist at once, as during a handover. Every function throws
// std::runtime_error.
#pragma once

#include <vector>

#include "bridge/steering.h"

namespace overlay::bridge {

class SocketRedirect {
 public:
  /// `socket` is any of the UDP sockets on which overlayd receives VXLAN.
  SocketRedirect(Steering& steering, int socket);

  /// True if the constructor would have the same effect with these arguments.
  bool has_arguments(const Steering& steering, int socket) const;

  /// Unique among the objects of one boot, and never 0.
  uint64_t get_id() const;
  /// The redirect works for as long as these are open.
  std::vector<common::FileDescriptor> duplicate_descriptors() const;

  /// Readable once list_unclassified_devices() has a new result.
  int get_descriptor() const { return raw_socket_.get(); }
  void discard_notifications() const;
  /// Returns the ifindex of each device on which a packet for overlayd has missed the classifier.
  std::vector<int> list_unclassified_devices() const;

 private:
  /// Linux queues a clone of each packet on a new raw socket until that has its filter. A VXLAN
  /// device delivers a cloned packet through the CPU's backlog, and the others through its GRO
  /// cell. So while the kernel has the traffic, the received packets are held during this call.
  void open_raw_socket(wire::Ipv4Address host_address);

  uint32_t state_map_id_;
  uint64_t socket_cookie_;
  common::FileDescriptor filter_program_;
  /// Linux empties a socket map that no process has open.
  common::FileDescriptor socket_map_;
  common::FileDescriptor lookup_link_;
  common::FileDescriptor raw_socket_;
};

}  // namespace overlay::bridge
