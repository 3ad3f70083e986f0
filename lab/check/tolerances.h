// The lab's tolerances, beside the limits of lab/rule/rule.h. docs/checkers.md explains each.
#pragma once

#include "lab/check/interval.h"
#include "lab/rule/rule.h"
#include "lab/traffic/record_file.h"

namespace overlay::check {

/// A frame may see the inventory, the tags and the MTU of up to this long after it was sent.
inline constexpr Nanoseconds kInFlightTime = 250 * kMillisecond;
/// Between the fabric's time of a drop and the runner's record of the rule.
inline constexpr Nanoseconds kClockError = 20 * kMillisecond;
/// On a slow path a frame can wait for a lease, a drain and a probe: this many one-way delays.
inline constexpr int kInFlightDelayCount = 8;
using rule::kQueueRecoveryTime;
/// A restarted host must read its guests' rings again, and a pair resume, within this time.
inline constexpr Nanoseconds kReconnectTime = kSecond;
/// A killed or paused process has certainly stopped this long after the runner's record.
inline constexpr Nanoseconds kStopTime = kSecond;
/// A change of VMs or tags must have reached every connected host after this time.
inline constexpr Nanoseconds kSettleTime = 2 * kSecond;
/// A host retries its controller connection within this time.
inline constexpr Nanoseconds kRejoinTime = 5 * kSecond;
/// The product holds a frame for a peer or a guest at most this long.
inline constexpr Nanoseconds kMaxHoldTime = 6500 * kMillisecond;
/// A queue for frames that wait holds at least this many frames or this many bytes.
inline constexpr double kMinQueueFrameCount = 8000;
inline constexpr double kMinQueueSize = 8 << 20;
/// What a frame may wait for a handover, and for an adoption or its reversal.
inline constexpr Nanoseconds kMaxHandoverDelay = 250 * kMillisecond;
inline constexpr Nanoseconds kMaxAdoptionDelay = 3 * kSecond;
/// Between two ARP requests for a neighbor that is not resolved, with the kernel's timer slack.
inline constexpr Nanoseconds kArpInterval = 340 * kMillisecond;
/// The loss of more control packets than this can block a pair for as long as it lasts.
inline constexpr double kMaxLightLossShare = 0.1;
/// A run in which a frame needs more room for scheduling says nothing about P7, and is void.
inline constexpr Nanoseconds kMaxSchedulingRoom = kSecond;
/// A one-way delay up to this must not make a frame time out.
inline constexpr Nanoseconds kMaxToleratedDelay = 1500 * kMillisecond;
/// A frame's room for scheduling is a constant, plus multiples of the longest wait for a CPU and of
/// the fabric's lateness, plus the generator's lag, as measured while the frame was on its way.
inline constexpr Nanoseconds kMinSchedulingRoom =
    traffic::kMinRecordedDelay - rule::kMaxUncontainedDelay;
inline constexpr int kSchedulingWaitCount = 6;
inline constexpr int kFabricCrossingCount = 3;
/// The assumed limit on a packet's time in the underlay.
inline constexpr Nanoseconds kMaxPacketLifetime = 2 * kSecond;
/// No frame may be sent into a filtered port after its lease has run out.
inline constexpr Nanoseconds kLeaseDuration = 3 * kSecond;
/// A sender tests its path after this many frames, but no sooner or later than these intervals.
inline constexpr ptrdiff_t kHeartbeatFrameCount = 256;
inline constexpr Nanoseconds kMinHeartbeatInterval = 20 * kMillisecond;
inline constexpr Nanoseconds kMaxHeartbeatInterval = 500 * kMillisecond;
/// From that test until the last frame enters a filtered port: 110 ms, and the rest for scheduling.
inline constexpr Nanoseconds kFallbackTime = 500 * kMillisecond;
/// It can take this much longer if the pair had another fault this recently.
inline constexpr Nanoseconds kBackoffTime = 400 * kMillisecond;
/// A stage can still show on the wire this long after it was left.
inline constexpr Nanoseconds kStageEffectTime = 6 * kSecond;
/// A too-big signal may reflect an MTU that is this old.
inline constexpr Nanoseconds kMaxMtuAge = 2 * kSecond;
/// A run that failed to offer more than this share of its frames is void.
inline constexpr double kMaxShortfall = 0.01;

}  // namespace overlay::check
