#include "tests/simulation/fate_checker.h"

#include "protocol/transport/round_trip.h"
#include "tests/simulation/fault_log.h"
#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

using Cause = std::optional<std::string_view>;

/// The longest interval between lease requests, and the silence after which the lanes pause.
constexpr Duration kMaxPauseDelay = 500ms + Duration(rule::kPathTimeout);

class FateChecker {
 public:
  explicit FateChecker(World& world)
      : world_(world), frames_(world.delivery_checker.get_frames()), log_(world) {}

  void check_loss(size_t id) const {
    const FrameRecord& frame = frames_[id];
    if (frame.visits.empty() && !overlaps_edit(frame, world_.fleet.flows[frame.flow].source_vm)) {
      world_.scheduler.fail("P6 lost", "no host took frame {} of flow {}", id, frame.flow);
    }
    auto& statistics = world_.scheduler.statistics;
    bool is_missing = false;
    for (const FrameRecord::Copy& copy : frame.copies) {
      is_missing |= !copy.delivered_at;
      if (copy.delivered_at || frame.signalled_at) {
        ++statistics[copy.delivered_at ? "frames delivered" : "frames refused as too big"];
      } else if (overlaps_edit(frame, copy.vm)) {
        ++statistics["excused: edit of its VM"];
      } else if (const Cause cause = find_loss_cause(frame, copy.vm)) {
        ++statistics[*cause];
      } else if (frame.size_loss) {
        fail("P5 silent", id, copy.vm,
             fmt::format("was too big from h{} to h{} at {:.6f} and got no signal",
                         frame.size_loss->source, frame.size_loss->destination,
                         to_seconds(frame.size_loss->time)));
      } else {
        const rule::Location& location = frame.visits.back().location;
        fail("P6 lost", id, copy.vm,
             fmt::format("was last read by h{} at {:.6f}", location.host,
                         to_seconds(Instant(location.arrival_time.start))));
      }
    }
    // Only a crash of the receiver can destroy the proof that a frame arrived.
    const auto has_lost_proof = [&](int vm) {
      return overlaps_edit(frame, vm) || find_signal_loss_cause(frame, vm).has_value();
    };
    const auto may_be_lost = [&](int vm) {
      return find_loss_cause(frame, vm).has_value() || has_lost_proof(vm);
    };
    if (frame.is_suspected && !is_missing && !frame.size_loss && frame.drops.empty() &&
        std::ranges::none_of(frame.copies, has_lost_proof, &FrameRecord::Copy::vm) &&
        std::ranges::none_of(frame.denied_vms, may_be_lost)) {
      world_.scheduler.fail("P5 false suspicion", "frame {} was not lost", id);
    }
  }

  void check_delay(size_t id) {
    const FrameRecord& frame = frames_[id];
    for (const FrameRecord::Copy& copy : frame.copies) {
      if (overlaps_edit(frame, copy.vm)) {
        continue;
      }
      if (copy.delivered_at && !is_delivered_instead_of_signal(frame, copy)) {
        rule::Copy delivered = make_copy(frame, copy.vm);
        delivered.has_working_path = has_working_path(frame);
        check_lateness("P7 uncontained delay", id, delivered, *copy.delivered_at);
      }
      check_dead_path(id, copy);
    }
    previous_frames_[frame.flow] = &frame;
    // Any one receiver's way may have caused the signal.
    const auto is_on_time = [&](const FrameRecord::Copy& copy) {
      return overlaps_edit(frame, copy.vm) || rule::get_lateness(log_, make_signal(frame, copy.vm),
                                                                 frame.signalled_at->count()) <= 0;
    };
    if (frame.signalled_at && !frame.copies.empty() &&
        std::ranges::none_of(frame.copies, is_on_time)) {
      check_lateness("P5 late signal", id, make_signal(frame, frame.copies[0].vm),
                     *frame.signalled_at);
    }
  }

 private:
  rule::Copy make_copy(const FrameRecord& frame, int vm) const {
    return {static_cast<uint32_t>(world_.fleet.flows[frame.flow].source_vm),
            static_cast<uint32_t>(vm),
            {frame.sent_at.count(), frame.sent_at.count()}};
  }

  /// True if an edit of the source or of `vm` began before the copy was due, and had not finished
  /// on the two VMs' hosts when it was sent. Other hosts and other VMs' edits excuse nothing.
  bool overlaps_edit(const FrameRecord& frame, int vm) const {
    const History& history = world_.history;
    const int source_vm = world_.fleet.flows[frame.flow].source_vm;
    const auto is_outdated = [&](int host, uint64_t revision) {
      const auto is_located = [&](int end_vm) {
        return history.placements[end_vm][host].is_located.has_value(frame.sent_at, frame.sent_at,
                                                                     true);
      };
      return (is_located(source_vm) || is_located(vm)) &&
             history.hosts[host].table_revision.has_period(
                 frame.sent_at, frame.sent_at + Duration(rule::kHoldTimeout),
                 [&](uint64_t applied, Duration) { return applied < revision; });
    };
    const auto overlaps = [&](const EditHistory& edit) {
      if (frame.sent_at < edit.started_at) {
        return rule::get_lateness(log_,
                                  frame.size_loss ? make_signal(frame, vm) : make_copy(frame, vm),
                                  edit.started_at.count()) <= 0;
      }
      bool is_unfinished = frame.sent_at <= edit.finished_at;
      for (int host = 0; host < world_.fleet.get_host_count(); ++host) {
        is_unfinished = is_unfinished || is_outdated(host, edit.revision);
      }
      return is_unfinished;
    };
    return std::ranges::any_of(history.edits[source_vm], overlaps) ||
           std::ranges::any_of(history.edits[vm], overlaps);
  }

  /// The clock of a signal starts when a path drops the frame.
  rule::Copy make_signal(const FrameRecord& frame, int vm) const {
    rule::Copy signal = make_copy(frame, vm);
    signal.is_signal = true;
    signal.send_time.end = frame.size_loss ? frame.size_loss->time.count() : signal.send_time.end;
    return signal;
  }

  /// A fence can send a frame again that a path dropped for its size, before its signal is due.
  bool is_delivered_instead_of_signal(const FrameRecord& frame,
                                      const FrameRecord::Copy& copy) const {
    const rule::Copy signal = make_signal(frame, copy.vm);
    if (!frame.size_loss ||
        !is_on_way(signal, frame.size_loss->destination, frame.size_loss->time.count())) {
      return false;
    }
    // A receiver's stall does not stop a signal's clock, so the wait for it is judged as a frame's.
    const rule::Nanoseconds delivered_at = copy.delivered_at.value().count();
    rule::Copy last_hop = make_copy(frame, copy.vm);
    last_hop.send_time = frame.visits.back().location.arrival_time;
    return rule::get_lateness(log_, signal, delivered_at) <= 0 ||
           (last_hop.send_time.end <= delivered_at &&
            world_.history.is_guest_stalled[copy.vm].has_value(Instant(last_hop.send_time.end),
                                                               Instant(delivered_at), true) &&
            rule::get_lateness(log_, signal, last_hop.send_time.end) <= 0 &&
            rule::get_lateness(log_, last_hop, delivered_at) <= 0);
  }

  bool has_working_path(const FrameRecord& frame) {
    const FrameRecord* previous = previous_frames_[frame.flow];
    return previous != nullptr && frame.paths.size() == 1 && previous->paths == frame.paths &&
           frame.max_outer_size <= rule::kMinPathMtu && previous->copies.size() == 1 &&
           previous->copies[0].delivered_at.value_or(kEndOfTime) <= frame.sent_at &&
           (frame.sent_at - previous->sent_at).count() <= rule::kPathActivityTime;
  }

  bool is_on_way(const rule::Copy& copy, uint32_t host, rule::Nanoseconds time) const {
    const rule::HostList hosts = rule::list_way_hosts(log_, copy, {copy.send_time.start, time});
    return std::ranges::find(hosts, host) != hosts.end();
  }

  bool may_be_unmanaged(int host) const { return world_.fleet.hosts[host].starts_unmanaged; }

  /// A managed pair sends again what a dead path or an outage has dropped: always with
  /// `loss_repair`, and otherwise unless the path carried a later frame before the lanes had to
  /// pause. The frame is therefore still in its sender, and the record of what has arrived is in
  /// its receiver.
  Cause find_drop_cause(const rule::Copy& copy, const FrameRecord::Drop& drop) const {
    if (!world_.checks_resend ||
        (!drop.is_repairable && world_.delivery_checker.is_overtaken(drop, kMaxPauseDelay)) ||
        (drop.cause != kBlockedPathCause && drop.cause != kBlackHoleCause) ||
        may_be_unmanaged(drop.source) || may_be_unmanaged(drop.destination)) {
      return drop.cause;
    }
    for (const int host : {drop.source, drop.destination}) {
      const rule::Location location = {static_cast<uint32_t>(host),
                                       {copy.send_time.start, drop.time.count()}};
      if (const Cause cause = rule::find_loss_cause(log_, copy, location)) {
        return cause;
      }
    }
    if (world_.requires_resend) {
      return std::nullopt;
    }
    if (has_receiver_lost_crash_log(copy, drop)) {
      return "excused: receiver lost its last frames";
    }
    return drop.is_repairable && has_gap_timed_out(copy, drop)
               ? Cause("excused: silent sender of a gap")
               : std::nullopt;
  }

  /// True if that loss came before the copy was due, or the pair had not recovered from it.
  bool has_receiver_lost_crash_log(const rule::Copy& copy, const FrameRecord::Drop& drop) const {
    return std::ranges::any_of(
        world_.history.hosts[drop.destination].crash_log_loss_times, [&](Instant time) {
          rule::Copy earlier = copy;
          earlier.send_time.start = earlier.send_time.end =
              std::min(copy.send_time.start, time.count());
          return rule::get_lateness(log_, earlier, std::max(time, drop.time).count()) <= 0;
        });
  }

  /// True if the receiver requested frames before the copy was due, and faults of the pair then
  /// prevented an answer for rule::kGapTimeout, less the time for a repeated request.
  bool has_gap_timed_out(const rule::Copy& copy, const FrameRecord::Drop& drop) const {
    const auto is_unanswerable = [&](Instant request_time) {
      if (request_time < drop.time || rule::get_lateness(log_, copy, request_time.count()) > 0) {
        return false;
      }
      const rule::Interval wait = {request_time.count(), request_time.count() + rule::kGapTimeout};
      rule::FaultList faults;
      log_.list_link_faults(drop.source, drop.destination, wait, faults);
      rule::Nanoseconds round_trip = 0;
      for (const rule::Fault& fault : faults) {
        round_trip = std::max(round_trip, fault.round_trip);
      }
      return rule::get_blocked_time(log_, copy, wait) + round_trip +
                 protocol::RoundTripEstimator::kMaxTimeout.count() >=
             rule::kGapTimeout;
    };
    return std::ranges::any_of(
        world_.history.pairs[drop.source][drop.destination].gap_request_times, is_unanswerable);
  }

  Cause find_loss_cause(const FrameRecord& frame, int vm) const {
    const rule::Copy copy = make_copy(frame, vm);
    for (const FrameRecord::Drop& drop : frame.drops) {
      if (is_on_way(copy, drop.destination, drop.time.count())) {
        if (const Cause cause = find_drop_cause(copy, drop)) {
          return cause;
        }
      }
    }
    const bool is_broadcast = world_.fleet.flows[frame.flow].destination_vm == kBroadcast;
    for (const auto& [location, has_left] : frame.visits) {
      if (!has_left &&
          (!is_broadcast || is_on_way(copy, location.host, location.arrival_time.end))) {
        if (const Cause cause = rule::find_loss_cause(log_, copy, location)) {
          return cause;
        }
      }
    }
    return frame.size_loss || may_await_stalled_sender(frame, vm)
               ? find_signal_loss_cause(frame, vm)
               : std::nullopt;
  }

  /// True if the host may have refused the copy for `vm` while its guest did not read the signal.
  bool may_await_stalled_sender(const FrameRecord& frame, int vm) const {
    const rule::Location& location = frame.visits.front().location;
    const Instant taken_at(location.arrival_time.start);
    // An outage can delay the refusal, and the signal then dies with the host.
    Instant last_run_at(location.departure_time);
    world_.history.hosts[location.host].is_paused.visit_periods(
        [&](bool is_paused, Instant start, Instant end) {
          last_run_at = is_paused && end.count() == location.departure_time ? start : last_run_at;
        });
    const Timeline<bool>& is_stalled =
        world_.history.is_guest_stalled[world_.fleet.flows[frame.flow].source_vm];
    const auto is_toward_vm = [&](int host) {
      return world_.history.placements[vm][host].is_located.has_value(frame.sent_at, kEndOfTime,
                                                                      true);
    };
    return frame.packet_size + wire::kOuterHeaderSize + wire::kMaxTunnelHeaderSize +
                   wire::kEthernetHeaderSize >
               rule::kMinPathMtu &&
           std::ranges::none_of(frame.destinations, is_toward_vm) &&
           (is_stalled.has_value(taken_at, taken_at + Duration(rule::kMaxSignalDelay), true) ||
            (location.departure_time != rule::kNever &&
             is_stalled.has_value(last_run_at, last_run_at, true)));
  }

  /// The sender has the frame's headers, the receiver has its receipts, and the signal follows a
  /// moving VM. So a signal is located on every host of the way.
  Cause find_signal_loss_cause(const FrameRecord& frame, int vm) const {
    const rule::Copy signal = make_signal(frame, vm);
    const rule::Interval time = {signal.send_time.end, signal.send_time.end};
    for (const uint32_t host : rule::list_way_hosts(log_, signal, time)) {
      if (const Cause cause = rule::find_loss_cause(log_, signal, {host, time})) {
        return cause;
      }
    }
    return std::nullopt;
  }

  bool has_black_hole_lasted(const FrameRecord::Drop& drop, Instant start) const {
    const PairHistory& pair = world_.history.pairs[drop.source][drop.destination];
    return !pair.has_dead_route.has_value(start, drop.time, false);
  }

  /// A flow that loses frames to a dead path must leave it as soon as a waiting frame would.
  void check_dead_path(size_t id, const FrameRecord::Copy& copy) {
    const FrameRecord& frame = frames_[id];
    const auto drop = std::ranges::find_if(frame.drops, [&](const FrameRecord::Drop& other) {
      return other.cause == kBlackHoleCause &&
             is_on_way(make_copy(frame, copy.vm), other.destination, other.time.count());
    });
    if (drop == frame.drops.end() || copy.delivered_at) {
      return;
    }
    rule::Interval& drop_times = dead_path_times_[{frame.flow, copy.vm}];
    if (drop_times.end == rule::kNever || drop->time.count() > drop_times.end + rule::kMaxDropGap ||
        !has_black_hole_lasted(*drop, Instant(drop_times.end))) {
      drop_times.start = drop->time.count();
    }
    drop_times.end = drop->time.count();
    rule::Copy first = make_copy(frame, copy.vm);
    first.send_time = {drop_times.start, drop_times.start};
    check_lateness("P7 dead path in use", id, first, drop->time);
  }

  void check_lateness(std::string_view kind, size_t id, const rule::Copy& copy,
                      Instant time) const {
    if (time.count() - copy.send_time.end <= rule::kMaxUncontainedDelay) {
      return;
    }
    if (const Duration lateness(rule::get_lateness(log_, copy, time.count())); lateness > 0ns) {
      fail(kind, id, copy.receiver_vm,
           fmt::format("was {:.6f} s overdue at {:.6f}", to_seconds(lateness), to_seconds(time)));
    }
  }

  [[noreturn]] void fail(std::string_view kind, size_t id, int vm, std::string_view text) const {
    const FrameRecord& frame = frames_[id];
    const rule::Copy copy = make_copy(frame, vm);
    const bool is_moving = rule::is_moving(log_, copy, copy.send_time.widen(0, rule::kSecond));
    throw Violation{fmt::format("{}{}", kind, is_moving ? " in a move" : ""),
                    fmt::format("frame {} of flow {} for vm{}, sent at {:.6f}, {}", id, frame.flow,
                                vm, to_seconds(frame.sent_at), text)};
  }

  World& world_;
  const std::vector<FrameRecord>& frames_;
  FaultLog log_;
  /// By flow: the last frame whose delay was checked.
  std::map<int, const FrameRecord*> previous_frames_;
  /// By flow and receiver: from the first to the last of its latest drops on a dead path.
  std::map<std::pair<int, int>, rule::Interval> dead_path_times_;
};

}  // namespace

void check_frame_fates(World& world) {
  FateChecker checker(world);
  const size_t frame_count = world.delivery_checker.get_frames().size();
  for (size_t id = 0; id < frame_count; ++id) {
    checker.check_loss(id);
  }
  for (size_t id = 0; id < frame_count; ++id) {
    checker.check_delay(id);
  }
}

}  // namespace overlay::simulation
