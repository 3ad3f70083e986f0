#include "lab/check/checkers.h"
#include "lab/check/tolerances.h"

namespace overlay::check {
namespace {

void check_receptions(const Run& run, const Channel& channel, Findings& findings) {
  const ChannelEvidence& evidence = run.evidence.channels[channel.index];
  for (const auto& [vm, reception] : evidence.receptions) {
    SequenceSet duplicated = reception.duplicated;
    for (const Track& track : evidence.tracks) {
      if (track.outcome == WireOutcome::kDuplicated &&
          run.history.find_pair_fault(PairFault::kDuplication, track.source_host,
                                      track.destination_host,
                                      track.interval.widen(kMaxHoldTime, 0)) != nullptr) {
        duplicated.remove_all(track.sequences);
      }
    }
    findings.add_frames(kDuplicated, channel, vm, duplicated, "arrived more than once");
    if (vm == channel.source_vm) {
      findings.add_frames(kDuplicated, channel, vm, reception.received, "returned to its sender");
    }
    findings.add_frames(kCorrupted, channel, vm, reception.corrupted, "its bytes changed");
    SequenceSet unsent = reception.received;
    unsent.remove_all(evidence.sent);
    findings.add_frames(kCorrupted, channel, vm, unsent, "no generator recorded sending it");
  }
}

/// True if the network lets the frame go without tags, and it may not have fitted with them.
bool may_omit_tags(const Run& run, const MtuModel& mtu_model, const Channel& channel,
                   const Track& track, uint32_t sequence, const Tags& tags) {
  if (!track.tags.empty() ||
      !run.plan.networks[run.plan.vms[channel.source_vm].network].omits_tags_to_fit) {
    return false;
  }
  const Interval interval =
      run.evidence.get_arrival_time(channel, track, sequence).widen(kMaxMtuAge, 0);
  return get_ip_size(channel, sequence) + get_tunnel_overhead(channel, kGeneve, tags.size()) >
         std::ranges::min(mtu_model.find_path_mtus(channel, track.source_host,
                                                   track.destination_host, kGeneve, interval));
}

void check_tags(const Run& run, const MtuModel& mtu_model, const Channel& channel,
                const Track& track, Findings& findings) {
  const auto is_on_wire = [&](const Tags& tags) {
    return std::ranges::is_permutation(tags, track.tags);
  };
  const auto& versions = run.history.vms[channel.source_vm].tags;
  if (track.format != kGeneve || track.outcome == WireOutcome::kDuplicated ||
      (versions.size() == 1 && is_on_wire(versions[0].value))) {
    return;
  }
  SequenceSet wrong;
  track.sequences.visit_members([&](uint32_t sequence) {
    const Interval handling = {run.evidence.get_due_time(channel, sequence),
                               run.evidence.get_arrival_time(channel, track, sequence).end};
    HostList hosts = run.history.find_hosts(channel.source_vm, handling);
    // The frame of a kernel has no tags, and its relay must not make it larger.
    if (std::ranges::count(hosts, track.source_host) == 0 &&
        std::ranges::all_of(
            hosts, [&](uint32_t host) { return run.history.may_be_unmanaged(host, handling); }) &&
        !hosts.empty()) {
      if (!track.tags.empty()) {
        wrong.insert(sequence);
      }
      return;
    }
    hosts.push_back(track.source_host);
    if (std::ranges::none_of(
            run.history.find_tags(channel.source_vm, hosts, handling), [&](const Tags* tags) {
              return is_on_wire(*tags) ||
                     may_omit_tags(run, mtu_model, channel, track, sequence, *tags);
            })) {
      wrong.insert(sequence);
    }
  });
  findings.add_frames(kWrongTag, channel, channel.destination_vm, wrong,
                      fmt::format("carried the tags [{}]", fmt::join(track.tags, ", ")));
}

/// A full ring is a shortfall of the run. A ring that stays full on a live host is an outage.
void check_ring_progress(const Run& run, const Channel& channel, Findings& findings) {
  for (const Transmission& transmission : run.evidence.channels[channel.index].transmissions) {
    SequenceSet stuck;
    transmission.skipped.visit_runs([&](uint32_t first, uint32_t end) {
      const Interval last = run.evidence.get_send_time(channel, end - 1);
      const Interval full = {last.start - kReconnectTime, last.start};
      const bool is_generator_late = last.end - last.start >= kReconnectTime;
      if (run.evidence.get_send_time(channel, first).end < full.start && !is_generator_late &&
          !is_skip_excused(run, channel, transmission, full)) {
        stuck.insert_range(first, end);
      }
    });
    findings.add_frames(kUnexplainedLoss, channel, channel.destination_vm, stuck,
                        "the live host did not read the guest's ring for over a second");
  }
}

/// Only release 0.4.0 writes and asks for such numbers. A host that is ever unmanaged counts as
/// adopted at all other times, and Linux receives its VXLAN.
bool may_have_numbers(const History& history, const NumberedPackets& packets) {
  const uint32_t host = packets.destination_host;
  // A grant that announced numbers outlives the process that gave it.
  const Interval grant_window = packets.interval.widen(kLeaseDuration + kMaxPacketLifetime, 0);
  if (host == kNoIndex || packets.source_host == kNoIndex ||
      !history.may_run_previous_release(packets.source_host, packets.interval) ||
      !history.may_run_previous_release(host, grant_window)) {
    return false;
  }
  return !history.may_be_unmanaged(host, {-kNever, kNever}) ||
         (packets.format == kGeneve && history.may_run(host, packets.interval, [](Build build) {
           return build != Build::kUnmanaged;
         }));
}

void check_reserved_bits(const Run& run, Findings& findings) {
  for (const NumberedPackets& packets : run.evidence.numbered_packets) {
    if (!may_have_numbers(run.history, packets)) {
      findings.add_violation(kCorrupted, packets.count, packets.interval.start, [&] {
        return fmt::format(
            "{} packets had reserved bits set, other than between managed hosts of release 0.4.0",
            packets.count);
      });
    }
  }
}

}  // namespace

void check_delivery(const Run& run, const MtuModel& mtu_model, const Accounting& accounting,
                    Findings& findings) {
  report_missing_frames(accounting, Fate::kUnexplained, kUnexplainedLoss, findings);
  for (const Channel& channel : run.plan.channels) {
    check_receptions(run, channel, findings);
    check_ring_progress(run, channel, findings);
    for (const Track& track : run.evidence.channels[channel.index].tracks) {
      check_tags(run, mtu_model, channel, track, findings);
    }
  }
  check_reserved_bits(run, findings);
  const Evidence& evidence = run.evidence;
  findings.add_violation(kCorrupted, evidence.unidentified_count, evidence.origin, [&] {
    return fmt::format("{} frames are too damaged to identify; {}", evidence.unidentified_count,
                       fmt::join(evidence.unidentified_examples, "; "));
  });
  findings.add_violation(kCorrupted, evidence.malformed_packet_count, evidence.origin, [&] {
    return fmt::format("{} tunnel packets had an invalid header or address",
                       evidence.malformed_packet_count);
  });
}

}  // namespace overlay::check
