#include "controller/preflight.h"

#include "controller/mtu_check.h"
#include "inventory/validation.h"

namespace overlay::controller {
namespace {

constexpr auto kProbeTimeout = std::chrono::seconds(30);
constexpr int kMaxListedPairCount = 1000;
/// Each lane of each pair takes several full-size packets in each format. Probing a whole fleet at
/// once overflows the underlay, which drops tenant frames and makes healthy pairs look blocked.
constexpr size_t kMaxConcurrentLaneCount = 8192;

using Commands = std::map<std::string, schema::Command>;
using Results = std::map<std::string, schema::RemoteResult>;

/// By source and destination address.
using Probes =
    absl::flat_hash_map<uint32_t, absl::flat_hash_map<uint32_t, const schema::ProbeSummary*>>;

/// Spreads the sample evenly over the peers, from an offset that depends on the host. So in a
/// network that spans the fleet every host is probed about equally often.
std::vector<uint32_t> sample_peers(std::vector<uint32_t> peers, uint32_t own_address,
                                   size_t max_count) {
  if (max_count == 0 || peers.size() <= max_count) {
    return peers;
  }
  std::ranges::sort(peers);
  const size_t offset = std::ranges::lower_bound(peers, own_address) - peers.begin();
  std::vector<uint32_t> sample(max_count);
  for (size_t index = 0; index < max_count; ++index) {
    sample[index] = peers[(offset + index * peers.size() / max_count) % peers.size()];
  }
  return sample;
}

void add_unprobed_host(api::PreflightReport& report, const std::string& name,
                       const std::string& reason, const std::string& detail) {
  api::Blocker& blocker = *report.add_unprobed_hosts();
  blocker.set_host(name);
  blocker.set_reason(reason);
  blocker.set_detail(detail);
}

bool has_geneve(const FleetState& state, const std::string& host_name) {
  const protocol::HostRollout& host = state.rollout.hosts.at(host_name);
  return host.is_managed && host.build_formats != wire::to_set(wire::kVxlan);
}

Commands plan_probes(const FleetState& state, const Presence& presence,
                     const api::PreflightRequest& request, api::PreflightReport& report) {
  inventory::AddressSet probing_hosts;
  for (const auto& [name, entry] : state.inventory.get_hosts()) {
    if (!has_geneve(state, name)) {
      report.add_hosts_without_geneve(name);
    }
    if (!entry.host.unmanaged() && presence.contains(name)) {
      probing_hosts.insert(entry.host.address());
    } else if (!entry.host.unmanaged()) {
      add_unprobed_host(report, name, "absent", "is not connected");
    }
  }
  Commands commands;
  for (const auto& [name, entry] : state.inventory.get_hosts()) {
    const inventory::AddressSet all_peers = state.inventory.find_peers(entry);
    report.set_pair_count(report.pair_count() + all_peers.size());
    std::vector<uint32_t> peers;
    std::ranges::copy_if(all_peers, std::back_inserter(peers),
                         [&](uint32_t address) { return probing_hosts.contains(address); });
    if (probing_hosts.contains(entry.host.address()) && !peers.empty()) {
      peers = sample_peers(std::move(peers), entry.host.address(), request.max_peer_count());
      schema::ProbeCommand& probe = *commands[name].mutable_probe();
      probe.mutable_peer_addresses()->Add(peers.begin(), peers.end());
      probe.set_lane_count(request.lane_count());
    }
  }
  return commands;
}

Results run_probes(CommandBroker& broker, Commands commands,
                   const std::function<bool()>& is_cancelled) {
  Results results;
  while (!commands.empty() && !is_cancelled()) {
    Commands batch;
    for (size_t lane_count = 0; !commands.empty() && lane_count < kMaxConcurrentLaneCount;) {
      const schema::ProbeCommand& probe = commands.begin()->second.probe();
      lane_count += probe.peer_addresses_size() *
                    (probe.lane_count() != 0 ? probe.lane_count() : wire::kLaneCount);
      batch.insert(commands.extract(commands.begin()));
    }
    results.merge(broker.run_commands(batch, kProbeTimeout));
  }
  return results;
}

/// Probes each pair that had a silent lane once more, so that a brief loss is not reported.
void repeat_silent_probes(CommandBroker& broker, uint32_t lane_count,
                          const std::function<bool()>& is_cancelled, Results& results) {
  Commands commands;
  absl::flat_hash_map<std::pair<std::string, uint32_t>, schema::ProbeSummary*> silent_probes;
  for (auto& [name, result] : results) {
    for (schema::ProbeSummary& probe : *result.mutable_probes()) {
      if (probe.silent_formats() != 0) {
        commands[name].mutable_probe()->add_peer_addresses(probe.address());
        commands[name].mutable_probe()->set_lane_count(lane_count);
        silent_probes[{name, probe.address()}] = &probe;
      }
    }
  }
  for (const auto& [name, result] : run_probes(broker, std::move(commands), is_cancelled)) {
    for (const schema::ProbeSummary& probe : result.probes()) {
      if (const auto first = silent_probes.find({name, probe.address()});
          first != silent_probes.end()) {
        *first->second = probe;
      }
    }
  }
}

void add_pair(const FleetState& state, uint32_t source, uint32_t destination, uint32_t path_mtu,
              google::protobuf::RepeatedPtrField<api::PathProblem>& pairs) {
  if (pairs.size() < kMaxListedPairCount) {
    api::PathProblem& pair = *pairs.Add();
    pair.set_source(state.inventory.find_host(source)->host.name());
    pair.set_destination(state.inventory.find_host(destination)->host.name());
    pair.set_path_mtu(path_mtu);
  }
}

Probes classify_pairs(const FleetState& state, const Results& results,
                      api::PreflightReport& report) {
  Probes probes;
  for (const auto& [name, result] : results) {
    if (!result.error().empty()) {
      add_unprobed_host(report, name, "error", result.error());
    }
    const inventory::HostEntry* source = state.inventory.find_host(name);
    for (const schema::ProbeSummary& probe : result.probes()) {
      const inventory::HostEntry* destination = state.inventory.find_host(probe.address());
      if (source == nullptr || destination == nullptr) {
        continue;
      }
      probes[source->host.address()][probe.address()] = &probe;
      report.set_probed_pair_count(report.probed_pair_count() + 1);
      const uint32_t vxlan_mtu = probe.path_mtus(wire::kVxlan);
      const uint32_t geneve_mtu = probe.path_mtus(wire::kGeneve);
      if (vxlan_mtu == 0 && geneve_mtu == 0) {
        report.set_unreachable_pair_count(report.unreachable_pair_count() + 1);
        add_pair(state, source->host.address(), probe.address(), 0,
                 *report.mutable_unreachable_pairs());
      } else if ((geneve_mtu == 0 || wire::has_format(probe.silent_formats(), wire::kGeneve)) &&
                 has_geneve(state, name) && has_geneve(state, destination->host.name())) {
        report.set_blocked_pair_count(report.blocked_pair_count() + 1);
        add_pair(state, source->host.address(), probe.address(), vxlan_mtu,
                 *report.mutable_blocked_pairs());
      }
    }
  }
  return probes;
}

/// The MTU of the path in `format`, or in the other format if that one did not answer.
uint32_t get_path_mtu(const schema::ProbeSummary& probe, wire::Format format) {
  const uint32_t mtu = probe.path_mtus(format);
  return mtu != 0 ? mtu : std::ranges::max(probe.path_mtus());
}

/// Checks each VM against each measured path from its host to another host of its network.
void check_networks(const FleetState& state, const Probes& probes, api::PreflightReport& report) {
  inventory::MtuReductions reductions;
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> narrow_paths;
  for (const auto& [vni, entry] : state.inventory.get_networks()) {
    if (entry.port_counts.size() < 2) {
      continue;
    }
    const uint32_t configured_mtu = get_underlay_mtu(state, entry);
    const schema::Network& network = entry.network;
    for (const auto& vm_entry : entry.vms_by_mac) {
      const schema::Vm& vm = *vm_entry.second;
      const uint32_t source = inventory::get_final_location(vm);
      // The narrowest path on which the VM loses MTU, as (Geneve path MTU, usable MTU today).
      std::optional<std::pair<uint32_t, uint32_t>> worst;
      const auto check_path = [&](uint32_t vxlan_mtu, uint32_t geneve_mtu) {
        const uint32_t current_mtu =
            inventory::get_usable_mtu(vm, network, wire::kVxlan, vxlan_mtu);
        if (inventory::get_usable_mtu(vm, network, wire::kGeneve, geneve_mtu) >= current_mtu) {
          return false;
        }
        const std::pair path(geneve_mtu, current_mtu);
        worst = std::min(worst.value_or(path), path);
        return true;
      };
      check_path(configured_mtu, configured_mtu);
      if (const auto measured = probes.find(source); measured != probes.end()) {
        for (const auto& [destination, probe] : measured->second) {
          const uint32_t geneve_mtu = get_path_mtu(*probe, wire::kGeneve);
          if (geneve_mtu != 0 && entry.port_counts.contains(destination) &&
              check_path(get_path_mtu(*probe, wire::kVxlan), geneve_mtu)) {
            narrow_paths[{source, destination}] = geneve_mtu;
          }
        }
      }
      if (worst) {
        reductions.check_vm(vm, network, worst->second, worst->first);
      }
    }
  }

  for (const auto& [name, reduction] : reductions.get_networks()) {
    *report.add_mtu_reductions() = reduction;
    report.set_required_underlay_mtu(
        std::max(report.required_underlay_mtu(), reduction.required_underlay_mtu()));
  }
  std::vector<std::pair<std::pair<uint32_t, uint32_t>, uint32_t>> sorted_paths(narrow_paths.begin(),
                                                                               narrow_paths.end());
  std::ranges::stable_sort(sorted_paths, {}, [](const auto& path) { return path.second; });
  for (const auto& [pair, mtu] : sorted_paths) {
    add_pair(state, pair.first, pair.second, mtu, *report.mutable_narrow_paths());
  }
  report.set_narrow_path_count(narrow_paths.size());
}

}  // namespace

api::PreflightReport run_preflight(Replica& replica, const api::PreflightRequest& request,
                                   const std::function<bool()>& is_cancelled) {
  api::PreflightReport report;
  auto commands = replica.read_state([&](const FleetState& state) {
    size_t remaining_count = state.rollout.hosts.size();
    for (const schema::Wave& wave : plan_waves(state, request.options())) {
      api::PlannedWave& planned = *report.add_waves();
      planned.set_name(wave.name());
      planned.set_stage(get_stage_name(wave.stage()));
      const size_t fleet_count =
          wave.stage() > schema::STAGE_SWITCHED ? state.rollout.hosts.size() : remaining_count;
      planned.set_host_count(wave.hosts().empty() ? fleet_count : wave.hosts_size());
      remaining_count -= wave.hosts_size();
    }
    return plan_probes(state, *replica.get_directory().get_presence(), request, report);
  });
  Results results = run_probes(replica.get_broker(), std::move(commands), is_cancelled);
  repeat_silent_probes(replica.get_broker(), request.lane_count(), is_cancelled, results);
  replica.read_state([&](const FleetState& state) {
    check_networks(state, classify_pairs(state, results, report), report);
  });
  report.set_is_ready(report.unprobed_hosts().empty() && report.hosts_without_geneve().empty() &&
                      report.blocked_pairs().empty() && report.unreachable_pairs().empty());
  return report;
}

}  // namespace overlay::controller
