#include "controller/rollout/preflight.h"

#include "controller/adoption/wave_adoption.h"
#include "controller/rollout/peer_sampler.h"
#include "controller/transport/mtu_check.h"
#include "controller/transport/path_evidence.h"
#include "controller/transport/path_prober.h"
#include "inventory/validation.h"

namespace overlay::controller {
namespace {

constexpr int kMaxListedPairCount = 1000;

struct HostTraits {
  /// The formats in which the host answers a probe.
  wire::FormatSet formats = 0;
  uint32_t underlay_mtu = 0;
};

/// The hosts that probe and are probed, as of the start of the preflight.
struct Participants {
  absl::flat_hash_map<std::string, uint32_t> addresses;
  absl::flat_hash_map<uint32_t, HostTraits> traits;

  /// What a healthy path between the two hosts has.
  HostTraits get_expected_traits(const std::string& source, uint32_t destination) const {
    const HostTraits& first = traits.at(addresses.at(source));
    const HostTraits& second = traits.at(destination);
    return {static_cast<wire::FormatSet>(first.formats & second.formats),
            std::min(first.underlay_mtu, second.underlay_mtu)};
  }
};

/// By source name and destination address.
using Probes = std::map<std::string, std::map<uint32_t, schema::ProbeSummary>>;

Participants select_participants(const FleetState& state, const Presence& presence,
                                 const schema::WaveOptions& options, api::PreflightReport& report) {
  Participants participants;
  const std::vector<std::string> hosts_to_adopt = list_hosts_to_adopt(state, options);
  report.set_adopted_host_count(hosts_to_adopt.size());
  for (const auto& [name, entry] : state.inventory.get_hosts()) {
    const protocol::HostRollout& host = state.rollout.hosts.at(name);
    if (host.is_managed ? host.lacks_format(wire::kNewFormat)
                        : options.target() > schema::STAGE_SWITCHED && !host.is_exempt &&
                              !std::ranges::binary_search(hosts_to_adopt, name)) {
      report.add_hosts_without_geneve(name);
    } else if (!host.is_managed) {
      report.add_unmanaged_hosts(name);
    }
    if (host.is_managed && presence.contains(name)) {
      const uint32_t address = participants.addresses[name] = entry.host.address();
      const wire::FormatSet formats = host.highest == schema::STAGE_CONTRACTED
                                          ? wire::to_set(wire::kNewFormat)
                                          : host.build_formats;
      participants.traits[address] = {formats, get_underlay_mtu(state, address)};
    } else if (host.is_managed) {
      *report.add_unprobed_hosts() = make_blocker(name, "absent", "is not connected");
    }
  }
  return participants;
}

ProbePlan plan_probes(const FleetState& state, const Participants& participants,
                      uint32_t max_peer_count, api::PreflightReport& report) {
  PeerSampler sampler(state.inventory,
                      [&](uint32_t address) { return participants.traits.contains(address); });
  ProbePlan plan;
  for (const auto& [name, entry] : state.inventory.get_hosts()) {
    PeerSampler::Sample sample = sampler.sample_peers(entry, max_peer_count);
    report.set_pair_count(report.pair_count() + sample.peer_count);
    if (participants.addresses.contains(name) && !sample.addresses.empty()) {
      plan[name] = std::move(sample.addresses);
    }
  }
  return plan;
}

/// The formats in which some probed lane did not answer.
wire::FormatSet get_silent_formats(const schema::ProbeSummary& probe) {
  wire::FormatSet formats = probe.blocked_formats();
  for (const uint32_t path : probe.silent_paths()) {
    formats |= wire::to_set(static_cast<wire::Format>(path % wire::kFormatCount));
  }
  return formats;
}

/// Loss under load can make a lane look silent or narrow.
bool is_suspect(const schema::ProbeSummary& probe, HostTraits expected) {
  return std::ranges::any_of(wire::kFormats, [&](wire::Format format) {
    return wire::has_format(expected.formats, format) &&
           (wire::has_format(get_silent_formats(probe), format) ||
            probe.path_mtus(format) < expected.underlay_mtu);
  });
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

void classify_pairs(const FleetState& state, const Participants& participants, const Probes& probes,
                    api::PreflightReport& report) {
  PathEvidence evidence(state.inventory);
  for (const auto& [name, probes_by_destination] : probes) {
    const uint32_t source = participants.addresses.at(name);
    for (const auto& [destination, probe] : probes_by_destination) {
      report.set_probed_pair_count(report.probed_pair_count() + 1);
      const wire::FormatSet expected = participants.get_expected_traits(name, destination).formats;
      if (std::ranges::max(probe.path_mtus()) == 0) {
        evidence.add_failure(name, destination, Symptom::kUnreachable);
        report.set_unreachable_pair_count(report.unreachable_pair_count() + 1);
        add_pair(state, source, destination, 0, *report.mutable_unreachable_pairs());
      } else if (wire::has_format(get_silent_formats(probe) & expected, wire::kNewFormat)) {
        evidence.add_failure(name, destination, Symptom::kNewFormatBlocked);
        report.set_blocked_pair_count(report.blocked_pair_count() + 1);
        add_pair(state, source, destination, probe.path_mtus(wire::kOldFormat),
                 *report.mutable_blocked_pairs());
      } else if (wire::has_format(probe.blocked_formats() & expected, wire::kOldFormat)) {
        evidence.add_failure(name, destination, Symptom::kOldFormatBlocked);
      } else {
        evidence.add_success(name, destination, expected);
      }
    }
  }
  for (api::PathFinding& finding : evidence.locate_failures()) {
    *report.add_path_findings() = std::move(finding);
  }
}

/// Hosts can leave the inventory during the preflight.
void erase_removed_hosts(const inventory::Inventory& inventory, const Participants& participants,
                         Probes& probes) {
  const auto is_removed = [&](uint32_t address) { return inventory.find_host(address) == nullptr; };
  std::erase_if(probes, [&](const auto& entry) {
    return is_removed(participants.addresses.at(entry.first));
  });
  for (auto& [name, probes_by_destination] : probes) {
    std::erase_if(probes_by_destination,
                  [&](const auto& entry) { return is_removed(entry.first); });
  }
}

/// The MTU of the path in `format`, or in the other format if that one did not answer.
uint32_t get_path_mtu(const schema::ProbeSummary& probe, wire::Format format) {
  const uint32_t mtu = probe.path_mtus(format);
  return mtu != 0 ? mtu : std::ranges::max(probe.path_mtus());
}

/// Checks each VM against each measured path from its host to another host of its network.
void check_networks(const FleetState& state, const Probes& probes, api::PreflightReport& report) {
  const UnderlayMtus mtus = collect_underlay_mtus(state);
  inventory::MtuReductions reductions;
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> narrow_paths;
  for (const auto& [vni, entry] : state.inventory.get_networks()) {
    if (entry.port_counts.size() < 2) {
      continue;
    }
    const uint32_t configured_mtu = get_underlay_mtu(mtus, entry);
    const schema::Network& network = entry.network;
    for (const auto& vm_entry : entry.vms_by_mac) {
      const schema::Vm& vm = *vm_entry.second;
      const uint32_t source = inventory::get_final_location(vm);
      // The narrowest path on which the VM loses MTU, as (its MTU in the new format, usable MTU
      // today).
      std::optional<std::pair<uint32_t, uint32_t>> worst;
      const auto check_path = [&](uint32_t old_format_mtu, uint32_t new_format_mtu) {
        const uint32_t current_mtu =
            inventory::get_usable_mtu(vm, network, wire::kOldFormat, old_format_mtu);
        if (inventory::get_usable_mtu(vm, network, wire::kNewFormat, new_format_mtu) >=
            current_mtu) {
          return false;
        }
        const std::pair path(new_format_mtu, current_mtu);
        worst = std::min(worst.value_or(path), path);
        return true;
      };
      check_path(configured_mtu, configured_mtu);
      if (const auto measured = probes.find(state.inventory.find_host(source)->host.name());
          measured != probes.end()) {
        for (const auto& [destination, probe] : measured->second) {
          const uint32_t new_format_mtu = get_path_mtu(probe, wire::kNewFormat);
          if (new_format_mtu != 0 && entry.port_counts.contains(destination) &&
              check_path(get_path_mtu(probe, wire::kOldFormat), new_format_mtu)) {
            narrow_paths[{source, destination}] = new_format_mtu;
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

bool is_every_target_at_least(const protocol::Rollout& rollout, schema::Stage stage) {
  return rollout.fleet_target >= stage &&
         std::ranges::all_of(rollout.hosts, [&](const auto& entry) {
           return !entry.second.is_managed || entry.second.target >= stage;
         });
}

}  // namespace

api::PreflightReport run_preflight(Replica& replica, const api::PreflightRequest& request,
                                   const std::function<bool()>& is_cancelled) {
  api::PreflightReport report;
  Participants participants;
  ProbePlan plan = replica.read_state([&](const FleetState& state) {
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
    if (is_every_target_at_least(state.rollout, request.options().target()) &&
        list_hosts_to_adopt(state, request.options()).empty()) {
      report.clear_waves();
    }
    participants = select_participants(state, *replica.get_directory().get_presence(),
                                       request.options(), report);
    return plan_probes(state, participants, request.max_peer_count(), report);
  });
  Probes probes;
  const auto errors = probe_paths(
      replica.get_broker(), std::move(plan),
      {.lane_count = request.lane_count(),
       .repeated_lane_count = request.lane_count(),
       .is_suspect =
           [&](const std::string& name, const schema::ProbeSummary& probe) {
             return is_suspect(probe, participants.get_expected_traits(name, probe.address()));
           },
       .on_result =
           [&](const std::string& name, const schema::ProbeSummary& probe) {
             probes[name][probe.address()] = probe;
           },
       .is_cancelled = is_cancelled});
  for (const auto& [name, error] : errors) {
    *report.add_unprobed_hosts() = make_blocker(name, "error", error);
  }
  replica.read_state([&](const FleetState& state) {
    erase_removed_hosts(state.inventory, participants, probes);
    classify_pairs(state, participants, probes, report);
    // Without a wave no host changes its format, so no usable MTU falls.
    if (!report.waves().empty()) {
      check_networks(state, probes, report);
    }
  });
  report.set_is_ready(report.unprobed_hosts().empty() && report.hosts_without_geneve().empty() &&
                      report.path_findings().empty());
  return report;
}

}  // namespace overlay::controller
