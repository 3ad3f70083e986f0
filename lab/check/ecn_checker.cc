#include "lab/check/checkers.h"
#include "lab/check/tolerances.h"

namespace overlay::check {
namespace {

using traffic::kEcnNames;
using wire::Ecn;

/// A codepoint, or nothing for a dropped frame.
using EcnResult = std::optional<Ecn>;

/// Figure 4 of RFC 6040.
EcnResult decapsulate_ecn(EcnResult inner, Ecn outer) {
  if (!inner || requires_ecn_drop(*inner, outer)) {
    return std::nullopt;
  }
  return inner == wire::kNotEct ? inner : traffic::select_more_severe(*inner, outer);
}

/// The outer field must be a copy of the inner one, unless the fabric rewrote it.
void check_encapsulation(const Run& run, const Channel& channel, const Track& track,
                         Findings& findings) {
  if (track.outer_ecn == track.inner_ecn || track.outcome == WireOutcome::kDuplicated) {
    return;
  }
  // Linux follows RFC 3168 here.
  const bool is_ce_reset =
      track.inner_ecn == wire::kCongestionExperienced && track.outer_ecn == wire::kEct0;
  SequenceSet wrong;
  track.sequences.visit_members([&](uint32_t sequence) {
    const Interval transit = {run.evidence.get_due_time(channel, sequence),
                              run.evidence.get_arrival_time(channel, track, sequence).end};
    const auto has_marked = [&](const PairFault& marking) {
      return marking.ecn == track.outer_ecn && marking.interval.overlaps(transit) &&
             marking.affects_pair(track.source_host, track.destination_host);
    };
    const auto is_unmanaged = [](Build build) { return build == Build::kUnmanaged; };
    if (std::ranges::none_of(run.history.ecn_markings, has_marked) &&
        !(is_ce_reset && run.history.may_run(track.source_host, transit, is_unmanaged))) {
      wrong.insert(sequence);
    }
  });
  findings.add_frames(kWrongEcn, channel, channel.destination_vm, wrong,
                      fmt::format("crossed with {} outside and {} inside",
                                  kEcnNames[track.outer_ecn], kEcnNames[track.inner_ecn]));
}

bool is_arrival_right(const Run& run, const Channel& channel, uint32_t receiver, uint32_t sequence,
                      Ecn ecn) {
  const bool is_unicast = channel.destination_vm != kNoIndex;
  const Interval transit = run.evidence.get_send_time(channel, sequence).widen(0, kMaxHoldTime);
  const HostList hosts = run.history.find_hosts(receiver, transit);
  // During a move each VM gets its own copy of a broadcast, and the wire does not show which.
  const bool may_skip_hops =
      !is_unicast &&
      std::ranges::any_of(run.plan.networks[run.plan.vms[receiver].network].vms, [&](uint32_t vm) {
        return run.history.find_hosts(vm, transit).size() > 1;
      });
  EcnResult expected = channel.ecn;
  bool matches_one_hop = ecn == channel.ecn;
  for (const Track& track : run.evidence.channels[channel.index].tracks) {
    if (track.outcome == WireOutcome::kDelivered && track.sequences.contains(sequence) &&
        (is_unicast || std::ranges::find(hosts, track.destination_host) != hosts.end())) {
      expected = decapsulate_ecn(expected, track.outer_ecn);
      matches_one_hop |= decapsulate_ecn(channel.ecn, track.outer_ecn) == ecn;
    }
  }
  return expected == ecn || (may_skip_hops && matches_one_hop);
}

void check_decapsulation(const Run& run, const Channel& channel, Findings& findings) {
  const ChannelEvidence& evidence = run.evidence.channels[channel.index];
  SequenceSet marked;
  for (const Track& track : evidence.tracks) {
    if (track.outer_ecn != channel.ecn) {
      marked.insert_all(track.sequences);
    }
  }
  for (const auto& [vm, reception] : evidence.receptions) {
    const auto check_arrivals = [&, receiver = vm](Ecn ecn, const SequenceSet& sequences) {
      SequenceSet wrong;
      sequences.visit_members([&](uint32_t sequence) {
        if (!is_arrival_right(run, channel, receiver, sequence, ecn)) {
          wrong.insert(sequence);
        }
      });
      findings.add_frames(kWrongEcn, channel, receiver, wrong,
                          fmt::format("was sent with {} and arrived with {}",
                                      kEcnNames[channel.ecn], kEcnNames[ecn]));
    };
    SequenceSet unchanged = marked.intersect(reception.received);
    for (const auto& [ecn, sequences] : reception.ecn_changes) {
      check_arrivals(ecn, sequences);
      unchanged.remove_all(sequences);
    }
    check_arrivals(channel.ecn, unchanged);
  }
}

}  // namespace

void check_ecn(const Run& run, Findings& findings) {
  for (const Channel& channel : run.plan.channels) {
    for (const Track& track : run.evidence.channels[channel.index].tracks) {
      check_encapsulation(run, channel, track, findings);
    }
    // The RFC covers only IP, so a marked frame of another protocol may be dropped or delivered.
    if (channel.kind != traffic::FrameKind::kNonIp) {
      check_decapsulation(run, channel, findings);
    }
  }
}

}  // namespace overlay::check
