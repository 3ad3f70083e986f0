#include "lab/check/accounting.h"

#include "lab/check/channel_threads.h"
#include "lab/check/fallback_deadlines.h"
#include "lab/check/policy.h"
#include "lab/check/tolerances.h"
#include "lab/traffic/record_file.h"

namespace overlay::check {
namespace {

using Excuse = std::optional<std::string_view>;

Explanation make_excuse(std::string_view cause) {
  return cause == kRemovalCause ? Explanation{Fate::kNoVm} : Explanation{Fate::kExcused, cause};
}

/// Explains one frame that `receiver` did not get.
class MissingFrame {
 public:
  MissingFrame(const Run& run, const FaultLog& fault_log, const MtuModel& mtu_model,
               const FallbackDeadlines& fallback_deadlines, const Channel& channel,
               uint32_t receiver, uint32_t sequence)
      : run_(run),
        history_(run.history),
        fault_log_(fault_log),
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
          (channel.destination_vm != kNoIndex || is_toward_receiver(track))) {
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
        return is_signalled(true)
                   ? Explanation{Fate::kRefused}
                   : explain_missing_signal(get_arrival_time(*track),
                                            "dropped by the path's MTU, and no signal came");
      }
    }
    for (const Track* track : crossings_) {
      if (track->outcome == WireOutcome::kDroppedByRule) {
        return explain_rule_drop(*track);
      }
    }
    // The fabric discards a packet that waits too long for the ring of a host that does not read.
    for (const Track* track : crossings_) {
      const Interval waiting = {send_time_.start, get_arrival_time(*track).end};
      const Outage* outage = history_.find_outage(track->destination_host, waiting);
      if (track->outcome == WireOutcome::kUndeliverable && outage != nullptr) {
        return {Fate::kExcused, outage->cause};
      }
    }
    // check_ecn() reports a mark that the fabric did not make.
    if (std::ranges::any_of(crossings_, [](const Track* track) {
          return requires_ecn_drop(track->inner_ecn, track->outer_ecn);
        })) {
      return {Fate::kExcused, "ecn_marking"};
    }
    for (const rule::Location& location : list_locations()) {
      if (const std::optional<Explanation> explanation = explain_loss_at(location)) {
        return *explanation;
      }
    }
    if (crossings_.empty()) {
      return may_be_too_big() ? explain_refusal()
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

  bool is_toward_receiver(const Track& track) const {
    const HostList hosts = rule::list_way_hosts(fault_log_, {receiver_, receiver_, send_time_},
                                                {send_time_.start, get_arrival_time(track).end});
    return std::ranges::find(hosts, track.destination_host) != hosts.end();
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

  /// The sender has the frame's headers, the receiver has its receipts, and the signal follows a
  /// moving VM. So a signal is located on every host of the way.
  Explanation explain_missing_signal(const Interval& time, std::string_view cause) const {
    rule::Copy signal =
        fault_log_.make_copy(channel_, receiver_, send_time_, time.end + rule::kMaxSignalDelay);
    signal.is_signal = true;
    for (const uint32_t host : rule::list_way_hosts(fault_log_, signal, time)) {
      if (const Excuse excuse = rule::find_loss_cause(fault_log_, signal, {host, time})) {
        return make_excuse(*excuse);
      }
    }
    return {Fate::kSilentTooBig, cause};
  }

  /// The host refuses a frame at once, so only a guest that does not read keeps the signal there.
  Explanation explain_refusal() const {
    constexpr std::string_view kCause = "too big for the path, and no signal came";
    return history_.is_stalled(channel_.source_vm, flight_time_)
               ? explain_missing_signal(send_time_, kCause)
               : Explanation{Fate::kSilentTooBig, kCause};
  }

  Explanation explain_rule_drop(const Track& track) const {
    const uint32_t source = track.source_host;
    const uint32_t destination = track.destination_host;
    const Interval drop_time = get_arrival_time(track).widen(kClockError, kClockError);
    if (const Excuse excuse = fault_log_.find_cut(source, destination, drop_time)) {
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
    if (history_.find_pair_fault(PairFault::kBlackHole, source, destination, drop_time) !=
        nullptr) {
      return explain_dead_path_drop(track);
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

  /// A host must stop using a dead path as soon as a frame that waits for another would be due.
  Explanation explain_dead_path_drop(const Track& track) const {
    const Nanoseconds window_start = send_time_.start - 2 * rule::kMaxDropGap;
    const uint32_t first =
        track.sequences.find_first(channel_.find_sequence_at(window_start - run_.evidence.origin))
            .value_or(sequence_);
    const Interval first_drop = run_.evidence.get_arrival_time(channel_, track, first);
    const Interval drop = get_arrival_time(track);
    const bool is_unmanaged = history_.may_be_unmanaged(track.source_host, drop) ||
                              history_.may_be_unmanaged(track.destination_host, drop);
    if (!is_unmanaged &&
        rule::get_lateness(fault_log_,
                           fault_log_.make_copy(channel_, receiver_, first_drop, drop.end),
                           drop.start) > 0) {
      return {Fate::kUnexplained, "sent into a dead path after the host should have left it"};
    }
    return {Fate::kExcused, "black_hole"};
  }

  std::optional<Explanation> explain_loss_at(const rule::Location& location) const {
    const rule::Copy copy = fault_log_.make_copy(channel_, receiver_, send_time_,
                                                 location.arrival_time.end + kInFlightTime);
    const Excuse excuse = rule::find_loss_cause(fault_log_, copy, location);
    // A frame that was already late would have arrived before its VM was removed.
    if (!excuse || (excuse == kRemovalCause &&
                    rule::get_lateness(fault_log_, copy, location.arrival_time.start) > 0)) {
      return std::nullopt;
    }
    return make_excuse(*excuse);
  }

  /// The hosts in which the frame, or one of its fragments, was last observed.
  absl::InlinedVector<rule::Location, 2> list_locations() const {
    absl::InlinedVector<rule::Location, 2> locations;
    for (const Track* track : crossings_) {
      const bool was_passed_on = std::ranges::any_of(crossings_, [&](const Track* next) {
        return next->source_host == track->destination_host;
      });
      if (!was_passed_on || is_at_receiver(*track)) {
        locations.push_back(get_location_after(*track));
      }
    }
    if (crossings_.empty() || traffic::is_fragmentable_kind(channel_.kind)) {
      for (const uint32_t host : find_sending_hosts()) {
        locations.push_back({.host = host,
                             .arrival_time = send_time_,
                             .departure_time = find_departure_time(host)});
      }
    }
    return locations;
  }

  /// True if the hop ended on the receiver's only host. What that host sent, as in a swap, was
  /// another VM's copy or an earlier hop.
  bool is_at_receiver(const Track& track) const {
    return history_.find_running_hosts(receiver_, get_arrival_time(track)) ==
           HostList{track.destination_host};
  }

  rule::Location get_location_after(const Track& track) const {
    rule::Location location = {track.destination_host, get_arrival_time(track), track.source_host};
    location.is_numbered =
        (track.format == kGeneve && channel_.has_loss_repair) ||
        (history_.may_run_previous_release(track.source_host, location.arrival_time) &&
         history_.may_run_previous_release(track.destination_host, location.arrival_time));
    const Nanoseconds arrival_time = location.arrival_time.start;
    for (const PairFault& fault : history_.pair_faults) {
      const Interval transit = {std::max(send_time_.start, arrival_time - fault.delay),
                                arrival_time};
      location.has_lossy_path |=
          fault.type == PairFault::kPacketLoss &&
          fault.interval.widen(0, rule::kGapTimeout).overlaps(location.arrival_time) &&
          fault.affects_pair(track.source_host, track.destination_host);
      // A path stays FIFO, so it is slow until its last delayed packet has arrived.
      if (fault.type == PairFault::kDelay &&
          fault.interval.widen(0, fault.delay).overlaps(transit) &&
          fault.affects_pair(track.source_host, track.destination_host) &&
          (fault.is_partial || fault.interval.end < arrival_time) &&
          (!location.overtaking || transit.start < location.overtaking->interval.start)) {
        location.overtaking = {rule::Effect::kLatency, "delay", transit};
      }
    }
    return location;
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

  /// The flow's next frame, unless the channel has too many flows to search for it.
  std::optional<uint32_t> find_next_frame_of_flow() const {
    constexpr uint32_t kMaxFlowCount = 64;
    const uint32_t flow = channel_.get_shape(sequence_).flow;
    const uint32_t search_length =
        channel_.flow_count <= kMaxFlowCount ? 4 * channel_.flow_count : 0;
    for (uint32_t later = sequence_ + 1; later <= sequence_ + search_length; ++later) {
      if (channel_.get_shape(later).flow == flow) {
        return later;
      }
    }
    return std::nullopt;
  }

  /// A frame leaves before the later ones of its flow. Other flows may have other lanes.
  Nanoseconds find_departure_time(uint32_t host) const {
    Nanoseconds time = kNever;
    const std::optional<uint32_t> next = find_next_frame_of_flow();
    for (const Track& track : evidence_.tracks) {
      const auto later = next ? track.sequences.find_first(*next) : std::nullopt;
      if (later && (later == next || channel_.flow_count == 1) && track.source_host == host &&
          std::ranges::find(destination_hosts_, track.destination_host) !=
              destination_hosts_.end()) {
        time = std::min(
            time, run_.evidence.get_arrival_time(channel_, track, *later).end + kInFlightTime);
      }
    }
    return time;
  }

  const Run& run_;
  const History& history_;
  const FaultLog& fault_log_;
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

Accounting account_for_channel(const Run& run, const FaultLog& fault_log, const MtuModel& mtu_model,
                               const FallbackDeadlines& fallback_deadlines,
                               const Channel& channel) {
  Accounting accounting;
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
      groups[MissingFrame(run, fault_log, mtu_model, fallback_deadlines, channel, receiver,
                          sequence)
                 .explain()]
          .insert(sequence);
    });
    for (auto& [explanation, sequences] : groups) {
      accounting.missing.push_back({&channel, receiver, explanation, std::move(sequences)});
    }
  }
  return accounting;
}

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

Accounting account_for_frames(const Run& run, const FaultLog& fault_log,
                              const MtuModel& mtu_model) {
  const FallbackDeadlines fallback_deadlines(run);
  Accounting total;
  for (Accounting& part :
       judge_channels(run, fault_log, [&](const FaultLog&log, const Channel&channel) {
         return account_for_channel(run, log, mtu_model, fallback_deadlines, channel);
       })) {
    total.sent_count += part.sent_count;
    total.shortfall_count += part.shortfall_count;
    total.excused_skip_count += part.excused_skip_count;
    total.expected_count += part.expected_count;
    total.delivered_count += part.delivered_count;
    std::ranges::move(part.missing, std::back_inserter(total.missing));
  }
  return total;
}

}  // namespace overlay::check
