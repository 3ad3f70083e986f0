// The hosts, networks, VMs and flows of a run. Each is identified by its index.
#pragma once

#include <vector>

#include "tests/simulation/scheduler.h"
#include "wire/control_message.h"

namespace overlay::simulation {

using Buffer = std::vector<uint8_t>;

inline constexpr int kMaxHostCount = 4;
inline constexpr int kNoHost = -1;
inline constexpr int kBroadcast = -1;
inline constexpr wire::ControlKey kControlKey = {1, 2, 3};
/// Networks with a policy deny frames from VMs whose first tag is this one.
inline constexpr uint32_t kDeniedTag = 666;

constexpr wire::Ipv4Address get_host_address(int host) { return 0xC0000201 + host; }
constexpr int get_host_index(wire::Ipv4Address address) {
  return static_cast<int>(address - get_host_address(0));
}

struct HostSpec {
  uint32_t worker_count;
  /// Clock ticks per unit of true time.
  double clock_rate;
  /// The longest time between the arrival of work and a worker's next poll.
  Duration max_poll_latency;
  bool sends_port_unreachable;
  /// The host runs kernel VXLAN until it is adopted.
  bool starts_unmanaged;
};

struct NetworkSpec {
  uint32_t vni;
  bool has_policy;
  bool omits_tags_to_fit;
  bool has_loss_repair;
};

struct VmSpec {
  int network;
  wire::MacAddress mac;
  int initial_host;
  /// Every tag list that the VM has had. The last is current, and the first tag never changes.
  std::vector<std::vector<uint32_t>> tag_history;
};

enum class FlowKind : uint8_t { kIpv4, kIpv4Fragmentable, kIpv6, kNotIp };

struct FlowSpec {
  int source_vm;
  /// A VM or kBroadcast.
  int destination_vm;
  FlowKind kind;
  /// The share of frames whose size is near an MTU.
  double large_frame_share;
  /// An IPv4 flow is UDP, and differs from its VMs' other such flows only in its source port.
  bool has_ports = false;
};

struct Fleet {
  Fleet(Random& random, int loss_repair_network_count);

  int get_host_count() const { return static_cast<int>(hosts.size()); }
  uint32_t get_vni(int vm) const { return networks[vms[vm].network].vni; }
  /// The VM's index, or -1.
  int find_vm(uint32_t vni, wire::MacAddress mac) const;
  bool is_denied(int source_vm) const;

  uint32_t underlay_mtu;
  std::vector<HostSpec> hosts;
  std::vector<NetworkSpec> networks;
  std::vector<VmSpec> vms;
  std::vector<FlowSpec> flows;
};

}  // namespace overlay::simulation
