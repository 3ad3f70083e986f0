#include "lab/check/accounting.h"

#include "lab/check/fallback_deadlines.h"
#include "lab/check/policy.h"
#include "lab/check/tolerances.h"
#include "lab/traffic/record_file.h"

namespace overlay::check {
namespace {

using Excuse = std::optional<std::string_view>;

/// Explains one frame that `receiver` did not get.
class MissingFrame {
 public:
  MissingFrame(const Run& run, const MtuModel& mtu_model,
               const FallbackDeadlines& fallback_deadlines, const Channel& channel,
               uint32_t receiver, uint32_t sequence)
      : run_(run),
        history_(run.history),
        mtu_model_(mtu_model),
        fallback_deadlines_(fallback_deadlines),
        channel_(channel),
        evidence_(run.evidence.channels[channel.index]),
        receiver_(receiver),
        sequence_(sequence),
        send_time_(run.evidence.get_send_time(channel, sequence)),
        flight_time_(send_time_.widen(0, kInFlightTime)),
        source_hosts_(history_.find_hosts(channel.source_vm, flight_time_)),
        destination_hosts_(history_.find_hosts(receiver, flight_time_)) {
    for (const uint32_t source : source_hosts_) {
      for (const uint32_t destination : destination_hosts_) {
        flight_time_.end =
            std::max(flight_time_.end,
                     send_time_.end + history_.get_in_flight_time(source, destination, send_time_));
      }
    }
    for (const Track& track : evidence_.tracks) {
      if (track.sequences.contains(sequence) && track.outcome != WireOutcome::kDuplicated &&
          (channel.destination_vm != kNoIndex ||
           std::ranges::find(destination_hosts_, track.destination_host) !=
               destination_hosts_.end())) {
        crossings_.push_back(&track);
      }
    }
  }

  Explanation explain() const {
    if (!is_vm_reachable(receiver_) || !is_vm_reachable(channel_.source_vm)) {
      return {Fate::kNoVm};
    }
    if (get_verdicts(run_, channel_, receiver_, flight_time_).may_deny) {
      return {Fate::kFiltered};
    }
    if (channel_.destination_vm == kNoIndex && is_signalled(false) && may_be_too_big()) {
      return {Fate::kRefused};
    }
    // The wire shows these causes, so no fault nearby excuses them.
    for (const Track* track : crossings_) {
      if (track->outcome == WireOutcome::kDelivered && is_unreadable(*track)) {
        return {Fate::kFormatMismatch, "reached a live host whose build lacks the format"};
      }
      if (track->outcome == WireOutcome::kTooBig) {
        return is_signalled(true) ? Explanation{Fate::kRefused} : explain_size_drop(*track);
      }
    }
    for (const Track* track : crossings_) {
      if (track->outcome == WireOutcome::kDroppedByRule) {
        return explain_rule_drop(*track);
      }
    }
    // check_ecn() reports a mark that the fabric did not make.
    if (std::ranges::any_of(crossings_, [](const Track* track) {
          return requires_ecn_drop(track->inner_ecn, track->outer_ecn);
        })) {
      return {Fate::kExcused, "ecn_marking"};
    }
    if (const Excuse excuse = find_excuse()) {
      return {Fate::kExcused, *excuse};
    }
    if (std::ranges::any_of(crossings_,
                            [&](const Track* track) { return was_held_until_removal(*track); })) {
      return {Fate::kNoVm};
    }
    if (crossings_.empty()) {
      return may_be_too_big() ? explain_missing_signal("too big for the path, and no signal came")
                              : Explanation{Fate::kUnexplained, "lost inside the sending host"};
    }
    if (std::ranges::any_of(crossings_,
                            [&](const Track* track) { return may_be_closed(*track); })) {
      return {Fate::kFormatMismatch, "lost at a live host whose stage closes the format"};
    }
    return {Fate::kUnexplained, "lost after it crossed the fabric"};
  }

 private:
  Interval get_arrival_time(const Track& track) const {
    return run_.evidence.get_arrival_time(channel_, track, sequence_);
  }

  bool is_signalled(bool is_suspected) const {
    return std::ranges::any_of(evidence_.signals, [&](const Signals& signals) {
      return signals.is_suspected == is_suspected && signals.signalled.contains(sequence_);
    });
  }

  bool may_be_too_big() const {
    const auto limits =
        mtu_model_.find_limits(channel_, sequence_, receiver_, flight_time_.widen(kMaxMtuAge, 0));
    return !limits.empty() && get_ip_size(channel_, sequence_) > std::ranges::min(limits);
  }

  /// A new VM must be reachable once the change has settled, or once a frame of the channel passed.
  bool is_vm_reachable(uint32_t vm) const {
    return std::ranges::any_of(history_.vms[vm].presences, [&](const Presence& presence) {
      if (flight_time_.end >= presence.removal_time || send_time_.start < presence.addition.start) {
        return false;
      }
      const auto previous = evidence_.get_reception(receiver_).received.find_last_below(sequence_);
      const auto has_settled = [&](uint32_t host) {
        return history_.get_settle_time(host, presence.addition.end) < send_time_.start;
      };
      return presence.addition.end == -kNever ||
             (previous &&
              run_.evidence.get_due_time(channel_, *previous) >= presence.addition.start) ||
             (std::ranges::all_of(source_hosts_, has_settled) &&
              std::ranges::all_of(destination_hosts_, has_settled));
    });
  }

  /// True if a fault kept the frame in its sender, and one of its VMs was gone when it arrived.
  bool was_held_until_removal(const Track& track) const {
    const Interval arrival = get_arrival_time(track);
    const Interval lifetime = {send_time_.start, arrival.end + kInFlightTime};
    const auto was_removed = [&](uint32_t vm) {
      return std::ranges::any_of(history_.vms[vm].presences, [&](const Presence& presence) {
        return lifetime.overlaps({presence.removal_time, presence.removal_time});
      });
    };
    const HostList sender = {track.source_host};
    return (was_removed(receiver_) || was_removed(channel_.source_vm)) &&
           find_excuse_at(sender, flight_time_) &&
           arrival.start <=
               history_.find_last_recovery(track.source_host, track.destination_host, arrival.end) +
                   kReconnectTime;
  }

  bool is_unreadable(const Track& track) const {
    const Interval arrival = get_arrival_time(track);
    return history_.find_outage(track.destination_host, arrival) == nullptr &&
           !history_.may_have_format(track.destination_host, track.format, arrival);
  }

  bool may_be_closed(const Track& track) const {
    const Stage closing_stage = track.format == kVxlan ? kContracted : kLegacy;
    // A host closes a format just before it confirms the stage, and a status shows that later.
    const Interval interval = get_arrival_time(track).widen(0, kSettleTime);
    const HostHistory& host = history_.hosts[track.destination_host];
    return host.get_sample(interval.start).confirmed == closing_stage ||
           host.get_sample(interval.end).confirmed == closing_stage;
  }

  /// The signal is due within kMaxSignalDelay, unless its sender or the probes cannot work.
  Explanation explain_size_drop(const Track& track) const {
    const Interval waiting = flight_time_.widen(0, traffic::kMaxSignalDelay);
    for (const uint32_t host : {track.source_host, track.destination_host}) {
      if (const Outage* outage = history_.find_outage(host, waiting);
          outage != nullptr && outage->cause != "pause") {
        return {Fate::kExcused, outage->cause};
      }
    }
    if (const Excuse excuse = find_partition(track.source_host, track.destination_host, waiting)) {
      return {Fate::kExcused, *excuse};
    }
    return explain_missing_signal("dropped by the path's MTU, and no signal came");
  }

  /// An ICMP signal is a frame for the sender, which it can lose while it is stalled.
  Explanation explain_missing_signal(std::string_view cause) const {
    return history_.is_stalled(channel_.source_vm, send_time_.widen(0, traffic::kMaxSignalDelay))
               ? Explanation{Fate::kExcused, "guest_stall"}
               : Explanation{Fate::kSilentTooBig, cause};
  }

  Explanation explain_rule_drop(const Track& track) const {
    const uint32_t source = track.source_host;
    const uint32_t destination = track.destination_host;
    const Interval drop_time = get_arrival_time(track).widen(kClockError, kClockError);
    if (const Excuse excuse = find_partition(source, destination, drop_time)) {
      return {Fate::kExcused, *excuse};
    }
    if (history_.find_pair_fault(PairFault::kPacketLoss, source, destination, drop_time) !=
        nullptr) {
      return {Fate::kExcused, "packet_loss"};
    }
    // The runner cuts a host without power off the fabric.
    for (const uint32_t host : {source, destination}) {
      if (const Outage* outage = history_.find_outage(host, drop_time)) {
        return {Fate::kExcused, outage->cause};
      }
    }
    bool is_filtered = false;
    for (const PairFault& fault : history_.pair_faults) {
      if (fault.type == PairFault::kPortFilter && fault.format == track.format &&
          fault.affects_pair(source, destination) && fault.interval.overlaps(drop_time)) {
        if (send_time_.start <= fallback_deadlines_.get_deadline(fault, track)) {
          return {Fate::kExcused, "port_filter"};
        }
        is_filtered = true;
      }
    }
    if (is_filtered) {
      return {Fate::kFormatMismatch,
              "sent into a filtered port after the host should have fallen back"};
    }
    return {Fate::kUnexplained, "dropped by a fabric rule that the history does not record"};
  }

  /// A filter separates a pair like a partition if the pair cannot use the other format.
  Excuse find_partition(uint32_t source, uint32_t destination, const Interval& interval) const {
    if (history_.find_pair_fault(PairFault::kPartition, source, destination, interval) != nullptr) {
      return "partition";
    }
    for (const PairFault& fault : history_.pair_faults) {
      if (fault.type != PairFault::kPortFilter || !fault.interval.overlaps(interval) ||
          !fault.affects_pair(source, destination)) {
        continue;
      }
      const Format other = fault.format == kVxlan ? kGeneve : kVxlan;
      const auto cannot_use_other = [&](uint32_t host) {
        const StageRange stages = history_.get_stage_range(host, interval);
        return history_.may_run(host, interval, [&](Build build) {
          return !has_format(build, other);
        }) || (other == kVxlan ? stages.highest == kContracted : stages.lowest < kSwitched);
      };
      if (cannot_use_other(source) || cannot_use_other(destination)) {
        return "port_filter";
      }
    }
    return std::nullopt;
  }

  /// Only a fault at the place where the frame was last seen excuses it.
  Excuse find_excuse() const {
    Interval last_seen = flight_time_;
    HostList holders;
    for (const Track* track : crossings_) {
      const bool was_relayed = std::ranges::any_of(crossings_, [&](const Track* next) {
        return next->source_host == track->destination_host;
      });
      if (!was_relayed || has_reached_broadcast_receiver(*track)) {
        if (const Excuse excuse = find_abandoned_drain(*track)) {
          return excuse;
        }
      }
      if (!was_relayed) {
        holders.push_back(track->destination_host);
        last_seen = get_arrival_time(*track).widen(0, flight_time_.end - send_time_.end);
        if (track->outcome == WireOutcome::kUndeliverable) {
          // The packet waited for the host's ring from its arrival until the fabric discarded it.
          last_seen.start = send_time_.start;
        }
      }
    }
    if (history_.is_stalled(receiver_, last_seen)) {
      return "guest_stall";
    }
    if (const Excuse excuse = find_excuse_at(holders, last_seen)) {
      return excuse;
    }
    // Some fragments of a packet can cross while others do not.
    return crossings_.empty() || traffic::is_fragmentable_kind(channel_.kind)
               ? find_excuse_at(find_sending_hosts(), get_time_at_sender())
               : std::nullopt;
  }

  /// True if the hop brought a broadcast to the only host of the receiver. What that host relays,
  /// as in a swap, is another VM's copy.
  bool has_reached_broadcast_receiver(const Track& track) const {
    return channel_.destination_vm == kNoIndex &&
           history_.find_running_hosts(receiver_, get_arrival_time(track)) ==
               HostList{track.destination_host};
  }

  /// For a hop from or to the old host of a move: the fault that held the frame before the hop, if
  /// it lasted until the move had stopped waiting. Delivering the frame then would reorder it.
  Excuse find_abandoned_drain(const Track& track) const {
    const Interval arrival = get_arrival_time(track);
    const auto has_left_hop = [&](uint32_t vm, const HostList& earlier_hosts) {
      const HostList hosts = history_.find_running_hosts(vm, arrival);
      return std::ranges::any_of(earlier_hosts, [&](uint32_t host) {
        return (host == track.source_host || host == track.destination_host) &&
               std::ranges::find(hosts, host) == hosts.end();
      });
    };
    if (!has_left_hop(receiver_, destination_hosts_) &&
        !has_left_hop(channel_.source_vm, source_hosts_)) {
      return std::nullopt;
    }
    const auto has_outlasted_drain = [&](const Interval& fault) {
      return fault.overlaps(flight_time_) &&
             std::min(fault.end, arrival.end) >= fault.start + kMoveDrainTimeout;
    };
    for (const Outage& outage : history_.hosts[track.source_host].outages) {
      if (has_outlasted_drain(outage.interval)) {
        return outage.cause;
      }
    }
    const PairFault* partition = history_.find_pair_fault(PairFault::kPartition, track.source_host,
                                                          track.destination_host, flight_time_);
    return partition != nullptr && has_outlasted_drain(partition->interval) ? Excuse("partition")
                                                                            : std::nullopt;
  }

  /// The host on which the guest sent the frame, and any to which it took its ring right after.
  HostList find_sending_hosts() const {
    HostList hosts;
    for (const Transmission& transmission : evidence_.transmissions) {
      if (transmission.sent.contains(sequence_)) {
        hosts.push_back(transmission.host);
      }
    }
    // The last of the running hosts is the newest.
    hosts.push_back(history_.find_running_hosts(channel_.source_vm, flight_time_).back());
    return hosts;
  }

  bool may_be_fenced(uint32_t source, uint32_t destination) const {
    const auto was_filtered = [&](Format format, Nanoseconds max_age) {
      return std::ranges::any_of(history_.pair_faults, [&](const PairFault& fault) {
        return fault.type == PairFault::kPortFilter && fault.format == format &&
               fault.affects_pair(source, destination) &&
               fault.interval.overlaps(send_time_.widen(max_age, 0));
      });
    };
    return (was_filtered(kVxlan, 0) && was_filtered(kGeneve, kFenceRecoveryTime)) ||
           (was_filtered(kGeneve, 0) && was_filtered(kVxlan, kFenceRecoveryTime));
  }

  /// After a partition or an outage a sender needs time to resume, and holds its frames meanwhile.
  /// That ends once a later frame of the channel has crossed.
  Interval get_time_at_sender() const {
    Nanoseconds end = -kNever;
    for (const uint32_t source : source_hosts_) {
      for (const uint32_t destination : destination_hosts_) {
        // With one port filtered and the other still fenced, the sender waits for the fence to end.
        const Nanoseconds resume_time =
            kReconnectTime + (may_be_fenced(source, destination) ? kMaxPacketLifetime : 0);
        end = std::max(
            end, history_.find_last_recovery(source, destination, send_time_.start) + resume_time);
      }
    }
    for (const Track& track : evidence_.tracks) {
      const auto later = track.sequences.find_first(sequence_ + 1);
      if (later && std::ranges::find(destination_hosts_, track.destination_host) !=
                       destination_hosts_.end()) {
        end = std::min(end, run_.evidence.get_due_time(channel_, *later) + kInFlightTime);
      }
    }
    return {flight_time_.start, std::max(flight_time_.end, end)};
  }

  /// For a frame inside one of `holders`, which may have had to pass it on.
  Excuse find_excuse_at(const HostList& holders, const Interval& interval) const {
    for (const uint32_t holder : holders) {
      if (const Outage* outage = history_.find_outage(holder, interval)) {
        return outage->cause;
      }
      for (const uint32_t destination :
           history_.find_running_hosts(receiver_, {send_time_.start, interval.end})) {
        if (const Outage* outage = history_.find_outage(destination, interval)) {
          return outage->cause;
        }
        if (const Excuse excuse = find_partition(holder, destination, interval)) {
          return excuse;
        }
        if (std::min(history_.hosts[holder].eviction_time,
                     history_.hosts[destination].eviction_time) <= interval.end) {
          return "eviction";
        }
      }
    }
    return std::nullopt;
  }

  const Run& run_;
  const History& history_;
  const MtuModel& mtu_model_;
  const FallbackDeadlines& fallback_deadlines_;
  const Channel& channel_;
  const ChannelEvidence& evidence_;
  uint32_t receiver_;
  uint32_t sequence_;
  Interval send_time_;
  /// From the send until the frame should have arrived.
  Interval flight_time_;
  HostList source_hosts_;
  HostList destination_hosts_;
  absl::InlinedVector<const Track*, 2> crossings_;
};

}  // namespace

std::vector<uint32_t> list_receivers(const Plan& plan, const Channel& channel) {
  if (channel.destination_vm != kNoIndex) {
    return {channel.destination_vm};
  }
  std::vector<uint32_t> receivers = plan.networks[plan.vms[channel.source_vm].network].vms;
  std::erase(receivers, channel.source_vm);
  return receivers;
}

bool is_skip_excused(const Run& run, const Channel& channel, const Transmission& transmission,
                     const Interval& interval) {
  return channel.exceeds_capacity ||
         run.history.find_outage(transmission.host,
                                 interval.widen(kReconnectTime, kInFlightTime)) != nullptr ||
         run.history.hosts[transmission.host].eviction_time <= interval.end ||
         std::ranges::none_of(
             run.history.vms[channel.source_vm].presences, [&](const Presence& presence) {
               return Interval{presence.addition.start, presence.removal_time}.contains(interval);
             });
}

Accounting account_for_frames(const Run& run, const MtuModel& mtu_model) {
  const FallbackDeadlines fallback_deadlines(run);
  Accounting accounting;
  for (const Channel& channel : run.plan.channels) {
    const ChannelEvidence& evidence = run.evidence.channels[channel.index];
    const uint64_t sent_count = evidence.sent.count();
    accounting.sent_count += sent_count;
    for (const Transmission& transmission : evidence.transmissions) {
      transmission.skipped.visit_members([&](uint32_t sequence) {
        const Interval time = run.evidence.get_send_time(channel, sequence);
        ++(is_skip_excused(run, channel, transmission, time) ? accounting.excused_skip_count
                                                             : accounting.shortfall_count);
      });
    }
    for (const uint32_t receiver : list_receivers(run.plan, channel)) {
      SequenceSet missing = evidence.sent;
      missing.remove_all(evidence.get_reception(receiver).received);
      accounting.expected_count += sent_count;
      accounting.delivered_count += sent_count - missing.count();

      absl::btree_map<Explanation, SequenceSet> groups;
      for (const Signals& signals : evidence.signals) {
        if (channel.destination_vm != kNoIndex && signals.vm == channel.source_vm &&
            !signals.is_suspected) {
          groups[{Fate::kRefused}].insert_all(missing.intersect(signals.signalled));
          missing.remove_all(signals.signalled);
        }
      }
      if (channel.exceeds_capacity) {
        groups[{Fate::kExcused, "exceeds_capacity"}] = std::exchange(missing, {});
      }
      missing.visit_members([&](uint32_t sequence) {
        groups[MissingFrame(run, mtu_model, fallback_deadlines, channel, receiver, sequence)
                   .explain()]
            .insert(sequence);
      });
      for (auto& [explanation, sequences] : groups) {
        accounting.missing.push_back({&channel, receiver, explanation, std::move(sequences)});
      }
    }
  }
  return accounting;
}

}  // namespace overlay::check
