// The one rule for loss and delay (P5, P6 and P7), shared by the simulation and the lab.
//
// A copy's way is its two hosts, the paths between them, its guests and, while one of its VMs
// moves, that VM's other host. Its clock stops while a fault blocks that way, and it is due when
// the clock has run for its allowance. A copy that arrives later is late. A copy may be missing
// only if, before it was due, a fault at its last observed location destroyed it, or blocked its
// next hop for a whole timeout or until its queue was full.
#pragma once

#include <optional>

#include "lab/rule/fault_log.h"

namespace overlay::rule {

/// What everything that is not on a frame's way may cost it.
inline constexpr Nanoseconds kMaxUncontainedDelay = 10 * kMillisecond;
/// Round trips of its own way that a frame may wait: a lease, a drain, a probe and its own transit.
inline constexpr int kRoundTripCount = 6;
/// Added while one of its VMs moves, and beside a small MTU.
inline constexpr int kMoveRoundTripCount = 6;
inline constexpr int kMtuSearchRoundTripCount = 16;
/// A request to a port that the peer's build does not bind is repeated in the other format.
inline constexpr Nanoseconds kUnboundPortDelay = 100 * kMillisecond;
inline constexpr Nanoseconds kQueueRecoveryTime = 100 * kMillisecond;
/// What a reply that a dead path lost may cost a frame whose own path works.
inline constexpr Nanoseconds kReplyRetryTime = 150 * kMillisecond;
inline constexpr Nanoseconds kPathActivityTime = 250 * kMillisecond;
/// The drops of one flow on a dead path belong together if they are this close.
inline constexpr Nanoseconds kMaxDropGap = kSecond;
/// Every path carries an outer packet of this size.
inline constexpr size_t kMinPathMtu = 1200;
/// The least allowance of a too-big signal for a frame that a path dropped.
inline constexpr Nanoseconds kMaxSignalDelay = 2 * kSecond;

/// The longest that a receiver holds a frame behind missing ones.
inline constexpr Nanoseconds kGapTimeout = 500 * kMillisecond;
/// The documented timeouts: of the outage of a held frame, a silent host of a move, and a
/// silent path.
inline constexpr Nanoseconds kHoldTimeout = 6 * kSecond;
inline constexpr Nanoseconds kMoveTimeout = 4 * kSecond;
inline constexpr Nanoseconds kPathTimeout = 110 * kMillisecond;
/// An old host stays on the way for this long after the move, or after a fault that delayed it.
inline constexpr Nanoseconds kMoveDuration = 6 * kSecond;

/// A frame for one receiver, or the too-big signal for it.
struct Copy {
  uint32_t source_vm;
  uint32_t receiver_vm;
  /// Bounds the time at which the guest sent it.
  Interval send_time;
  /// What the machine's scheduler may have added. It is 0 in virtual time.
  Nanoseconds scheduling_delay = 0;
  /// The source VM awaits a too-big signal, because a path dropped the frame.
  bool is_signal = false;
  /// It needs no probe, and crossed once, on a path that had delivered a frame promptly within
  /// kPathActivityTime. A dead path of the pair can then have lost only a reply for it.
  bool has_working_path = false;
};

/// Where a missing copy was last observed.
struct Location {
  uint32_t host;
  /// Bounds the time at which the copy reached the host.
  Interval arrival_time;
  /// The host that it came from, unless it came from its guest.
  std::optional<uint32_t> previous_host = std::nullopt;
  /// An injected delay that kept it on that hop, for Fault::interval, while later packets passed
  /// it.
  std::optional<Fault> overtaking = std::nullopt;
  /// It was no longer there at this time, because a later frame of its flow had left.
  Nanoseconds departure_time = kNever;
  /// It came with a sequence number, and so waits for the earlier frames of its path.
  bool is_numbered = false;
  /// That path was dropping packets at random, which is no Fault.
  bool has_lossy_path = false;
};

/// By how much a copy that arrived at `arrival_time` was late. Not above 0 if it was on time.
Nanoseconds get_lateness(const FaultLog& log, const Copy& copy, Nanoseconds arrival_time);

/// The cause of the fault that excuses the loss of `copy` at `location`.
std::optional<std::string_view> find_loss_cause(const FaultLog& log, const Copy& copy,
                                                const Location& location);

/// For how much of `interval` a fault blocked the way of `copy`.
Nanoseconds get_blocked_time(const FaultLog& log, const Copy& copy, const Interval& interval);

/// The hosts on the way of `copy` at some time in `interval`.
HostList list_way_hosts(const FaultLog& log, const Copy& copy, const Interval& interval);

/// True if one of the two VMs has a second host on the way at some time in `interval`.
bool is_moving(const FaultLog& log, const Copy& copy, const Interval& interval);

}  // namespace overlay::rule
