#include "tests/simulation/fleet.h"

namespace overlay::simulation {
namespace {

constexpr wire::MacAddress kFirstMac = 0x020000000001;

std::vector<uint32_t> draw_tags(Random& random, uint32_t first_tag) {
  std::vector<uint32_t> tags(random.draw_choice({0, 1, 1, 12, 15, 15}), first_tag);
  for (size_t index = 1; index < tags.size(); ++index) {
    tags[index] = random.draw_integer(1000, 2000);
  }
  return tags;
}

}  // namespace

Fleet::Fleet(Random& random, int loss_repair_network_count)
    : underlay_mtu(random.draw_choice({1600, 1600, 1600, 1500, 2000})) {
  const int host_count = random.draw_integer(2, kMaxHostCount);
  const bool has_unmanaged_host = random.draw_chance(0.15);
  for (int host = 0; host < host_count; ++host) {
    hosts.push_back({.worker_count = random.draw_choice({1U, 1U, 1U, 2U}),
                     .clock_rate = random.draw_choice({0.9901, 1.0, 1.0099}),
                     .max_poll_latency = random.draw_duration(5us, 2ms),
                     .sends_port_unreachable = random.draw_chance(0.7),
                     .starts_unmanaged = has_unmanaged_host && host == 0});
  }
  // Both networks span the fleet and use the same MAC addresses, on different hosts.
  for (int network = 0; network < 2; ++network) {
    networks.push_back({.vni = 100U + network,
                        .has_policy = !has_unmanaged_host && random.draw_chance(0.3),
                        .omits_tags_to_fit = random.draw_chance(0.2),
                        .has_loss_repair = network < loss_repair_network_count});
    for (int index = 0; index < host_count + 1 - network; ++index) {
      const uint32_t first_tag = index == 0 ? kDeniedTag : index;
      vms.push_back({network,
                     kFirstMac + index,
                     (index + network) % host_count,
                     {draw_tags(random, first_tag)}});
    }
  }
  const auto flow_count = static_cast<size_t>(random.draw_integer(2, 8));
  while (flows.size() < flow_count) {
    const int source = random.draw_integer(0, vms.size() - 1);
    const int destination = random.draw_integer(0, vms.size() - 1);
    if (source != destination && vms[source].network == vms[destination].network) {
      using enum FlowKind;
      flows.push_back({.source_vm = source,
                       .destination_vm = random.draw_chance(0.1) ? kBroadcast : destination,
                       .kind = random.draw_choice({kIpv4, kIpv4, kIpv4Fragmentable, kIpv6, kNotIp}),
                       .large_frame_share = random.draw_choice({0.0, 0.0, 0.1, 0.9}),
                       .has_ports = random.draw_chance(0.4)});
      if (flows.back().has_ports) {
        flows.push_back(flows.back());
      }
    }
  }
}

int Fleet::find_vm(uint32_t vni, wire::MacAddress mac) const {
  for (size_t vm = 0; vm < vms.size(); ++vm) {
    if (get_vni(vm) == vni && vms[vm].mac == mac) {
      return vm;
    }
  }
  return -1;
}

bool Fleet::is_denied(int source_vm) const {
  const std::vector<uint32_t>& tags = vms[source_vm].tag_history.front();
  return networks[vms[source_vm].network].has_policy && !tags.empty() && tags[0] == kDeniedTag;
}

}  // namespace overlay::simulation
