#include "lab/check/checkers.h"
#include "lab/check/tolerances.h"
#include "lab/traffic/record_file.h"

namespace overlay::check {
namespace {

/// Judges the signals that one VM got for one channel with one MTU.
class SignalChecker {
 public:
  SignalChecker(const Run& run, const FaultLog& fault_log, const MtuModel& mtu_model,
                const Channel& channel, const Signals& signals)
      : run_(run),
        fault_log_(fault_log),
        mtu_model_(mtu_model),
        channel_(channel),
        evidence_(run.evidence.channels[channel.index]),
        signals_(signals),
        receivers_(list_receivers(run.plan, channel)) {}

  void check_signals(Findings& findings) {
    absl::btree_map<std::string_view, SequenceSet> errors;
    signals_.signalled.visit_members([&](uint32_t sequence) {
      if (const std::string_view error = find_error(sequence); !error.empty()) {
        errors[error].insert(sequence);
      }
    });
    for (const auto& [error, sequences] : errors) {
      findings.add_frames(
          kFalseTooBig, channel_, channel_.destination_vm, sequences,
          fmt::format("the signal names MTU {} and the limit was {}, so {}", signals_.ip_mtu,
                      fmt::join(find_limits(*sequences.find_first(0)), " or "), error));
    }
    SequenceSet late;
    for (const Arrival& arrival : signals_.late_arrivals) {
      // Any one receiver's way may have caused the signal.
      const auto is_on_time = [&](uint32_t receiver) {
        return rule::get_lateness(fault_log_, make_signal(arrival, receiver),
                                  arrival.transit.end) <= 0;
      };
      if (!channel_.exceeds_capacity && std::ranges::none_of(receivers_, is_on_time)) {
        late.insert_range(arrival.sequence, arrival.sequence + arrival.count);
      }
    }
    findings.add_frames(kSilentTooBig, channel_, channel_.destination_vm, late,
                        fmt::format("the signal came up to {} ms after the frame",
                                    signals_.max_delay / kMillisecond));
  }

 private:
  /// From the send until the signal.
  Interval get_waiting_time(uint32_t sequence) const {
    const Nanoseconds max_delay = signals_.late.contains(sequence)
                                      ? signals_.max_delay
                                      : std::min(signals_.max_delay, traffic::kMaxSignalDelay);
    return run_.evidence.get_send_time(channel_, sequence).widen(0, max_delay);
  }

  /// A host that cannot probe keeps its last MTU, so the allowed age starts when the fault ends.
  Interval get_measurement_time(uint32_t sequence, uint32_t receiver) const {
    const Interval interval = get_waiting_time(sequence).widen(kMaxMtuAge, 0);
    return has_fault(receiver, interval) ? interval.widen(kMaxHoldTime, 0) : interval;
  }

  MtuModel::Limits find_limits(uint32_t sequence) const {
    MtuModel::Limits limits;
    for (const uint32_t receiver : receivers_) {
      for (const uint32_t limit : mtu_model_.find_limits(
               channel_, sequence, receiver, get_measurement_time(sequence, receiver))) {
        if (std::ranges::find(limits, limit) == limits.end()) {
          limits.push_back(limit);
        }
      }
    }
    return limits;
  }

  /// Empty if the signal is true.
  std::string_view find_error(uint32_t sequence) {
    if (signals_.vm != channel_.source_vm || !evidence_.sent.contains(sequence)) {
      return "its VM did not send the frame";
    }
    const bool was_delivered =
        channel_.destination_vm != kNoIndex &&
        evidence_.get_reception(channel_.destination_vm).received.contains(sequence);
    if (signals_.is_suspected) {
      return judge_loss_signal(sequence, was_delivered);
    }
    // A frame that was dropped with its tags is told the MTU without them, which it may fit.
    if (run_.plan.networks[run_.plan.vms[channel_.source_vm].network].omits_tags_to_fit &&
        evidence_.was_dropped_for_size(sequence)) {
      return judge_loss_signal(sequence, was_delivered);
    }
    // Limits change slowly, and a large run has millions of signals.
    const Nanoseconds due_time = channel_.get_due_time(sequence);
    if (due_time >= limits_expiry_time_ || !judge_size(sequence).empty()) {
      limits_ = find_limits(sequence);
      limits_expiry_time_ = due_time + kLimitsLifetime;
    }
    if (const std::string_view error = judge_size(sequence); !error.empty()) {
      return error;
    }
    const bool was_dropped_for_size = evidence_.was_dropped_for_size(sequence);
    // After an MTU falls, a sender cannot always tell which of its last frames still passed.
    if ((was_delivered ||
         (traffic::is_fragmentable_kind(channel_.kind) && !was_dropped_for_size)) &&
        std::ranges::none_of(run_.history.mtu_changes, [&](const Interval& change) {
          return change.overlaps(get_waiting_time(sequence).widen(kMaxMtuAge, 0));
        })) {
      return was_delivered ? "it is about a frame that was delivered"
                           : "a packet without DF was refused instead of fragmented";
    }
    return {};
  }

  /// For a signal that claims only that the frame was lost and which MTU passes now. Unless the
  /// fabric dropped the frame for its size, the frame needs another explanation.
  std::string_view judge_loss_signal(uint32_t sequence, bool was_delivered) const {
    if (was_delivered) {
      return "it reports the loss of a frame that was delivered";
    }
    return std::ranges::any_of(find_limits(sequence),
                               [&](uint32_t limit) { return signals_.ip_mtu <= limit; })
               ? ""
               : "a frame of that MTU does not pass";
  }

  std::string_view judge_size(uint32_t sequence) const {
    const uint32_t size = get_ip_size(channel_, sequence);
    if (std::ranges::none_of(limits_, [&](uint32_t limit) { return limit < size; })) {
      return "the frame fits";
    }
    if (std::ranges::none_of(
            limits_, [&](uint32_t limit) { return signals_.ip_mtu <= limit && limit < size; })) {
      return "a frame of that MTU does not pass";
    }
    return {};
  }

  bool has_fault(uint32_t receiver, const Interval& interval) const {
    for (const uint32_t source : run_.history.find_hosts(channel_.source_vm, interval)) {
      for (const uint32_t destination : run_.history.find_hosts(receiver, interval)) {
        if (run_.history.has_fault(source, destination, interval)) {
          return true;
        }
      }
    }
    return false;
  }

  rule::Copy make_signal(const Arrival& arrival, uint32_t receiver) const {
    const Interval& transit = arrival.transit;
    rule::Copy signal =
        fault_log_.make_copy(channel_, receiver, {transit.start, transit.start}, transit.end);
    signal.is_signal = true;
    return signal;
  }

  static constexpr Nanoseconds kLimitsLifetime = 50 * kMillisecond;

  const Run& run_;
  const FaultLog& fault_log_;
  const MtuModel& mtu_model_;
  const Channel& channel_;
  const ChannelEvidence& evidence_;
  const Signals& signals_;
  std::vector<uint32_t> receivers_;
  MtuModel::Limits limits_;
  Nanoseconds limits_expiry_time_ = 0;
};

}  // namespace

void check_size(const Run& run, const FaultLog& fault_log, const MtuModel& mtu_model,
                const Accounting& accounting, Findings& findings) {
  report_missing_frames(accounting, Fate::kSilentTooBig, kSilentTooBig, findings);
  for (const Channel& channel : run.plan.channels) {
    for (const Signals& signals : run.evidence.channels[channel.index].signals) {
      SignalChecker(run, fault_log, mtu_model, channel, signals).check_signals(findings);
    }
  }
}

}  // namespace overlay::check
