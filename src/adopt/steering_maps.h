// The maps that steering.bpf.c shares with overlay-adopt. This header is both C and C++.
#pragma once

#include <linux/types.h>

enum {
  /// The layout of these maps. They stay in the kernel while overlay-adopt is upgraded.
  kSteeringVersion = 1,
  kVxlanUdpPort = 4789,
  /// A held packet carries the tag of its device as a VLAN ID.
  kSteeringTagCount = 4095,
  kMaxUplinkCount = 16,
  /// Bit 0 of SteeringState::gate.
  kGateClosed = 1,
  /// Added to SteeringState::gate for each held packet.
  kGateIncrement = 2,
};

/// The forwarder that gets the host's tenant traffic.
enum SteeringOwner { kOwnerKernel, kOwnerDaemon };

enum SteeringRole { kRoleUplink, kRoleGuest, kRoleRelay, kRoleHoldQueue };

struct SteeringDevice {
  __u32 role;
  /// The relay of a guest device, or the guest device of a relay.
  __u32 peer_ifindex;
  __u32 tag;
};

struct SteeringState {
  __u32 version;
  __u32 owner;
  /// kGateClosed, plus the count of held packets. One word, so that a compare-and-swap opens the
  /// gate only if no packet was held since the last one was released.
  __u64 gate;
  /// CLOCK_MONOTONIC time after which a closed gate passes packets: its process has died.
  __u64 gate_deadline_ns;
  /// For the processes that share the gate. The classifier does not use these three.
  __u64 released_count;
  __u64 close_time_ns;
  __u64 open_time_ns;
  __u32 hold_queue_ifindex;
  __be32 host_address;
  /// The UDP port on which overlayd receives VXLAN.
  __be16 receive_port;
  /// An IngressHook.
  __u8 ingress_hook;
  /// The uplinks on which a command has turned GRO off, so that its successor can restore it.
  __u32 suspended_gro_ifindexes[kMaxUplinkCount];
};
