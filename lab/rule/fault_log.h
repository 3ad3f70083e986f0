// What was done to a fleet, as the rule reads it. The simulation and the lab each implement it over
// their own history. It holds nothing about the control plane, which excuses nothing.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <string_view>

#include "lab/rule/interval.h"

namespace overlay::rule {

/// A pair resumes within this time after an outage. A rebooted sender needs the longest.
inline constexpr Nanoseconds kRecoveryTime = 400 * kMillisecond;
/// It finds a path that works within this time. A sparse pair may need 500 ms to notice a dead one.
inline constexpr Nanoseconds kDetourTime = 750 * kMillisecond;

enum class Effect : uint8_t {
  /// Destroys the frames in a host or for a VM, and blocks as kOutage does.
  kCrash,
  /// Blocks frames, which then have kRecoveryTime: a pause or a partition.
  kOutage,
  /// Blocks frames, which then have kQueueRecoveryTime: a handover, a stalled or stopped guest.
  kInterruption,
  /// Leaves another path, which frames have kDetourTime to find: a filtered port, a dead path.
  kDeadPath,
  /// Costs a frame up to Fault::max_delay, once: lost control packets, or a handover whose exact
  /// time is unknown.
  kDisturbance,
  /// The pair's round trip is up to Fault::round_trip. The configured delay is one of these.
  kLatency,
  /// A path of the pair has a small MTU, which takes more round trips to measure.
  kSmallMtu,
};

struct Fault {
  Effect effect;
  /// The name under which a loss is reported. It must outlive the verdict.
  std::string_view cause;
  Interval interval;
  /// False for a fault that excuses delay, but must never make a frame time out.
  bool can_time_out = false;
  Nanoseconds round_trip = 0;
  Nanoseconds max_delay = kDetourTime;
  /// How long after its end the fault can still delay a frame.
  Nanoseconds recovery_time = kRecoveryTime;
};

using FaultList = absl::InlinedVector<Fault, 8>;
using HostList = absl::InlinedVector<uint32_t, 2>;

/// A host has a VM from the command that moves it there until the guest runs on its next host.
struct Residence {
  Interval interval;
  uint32_t host;
};

class FaultLog {
 public:
  virtual ~FaultLog() = default;

  /// Each appends at least the faults that overlap `interval`.
  virtual void list_host_faults(uint32_t host, const Interval& interval,
                                FaultList& faults) const = 0;
  virtual void list_guest_faults(uint32_t vm, const Interval& interval,
                                 FaultList& faults) const = 0;
  /// The faults, in either direction, that concern frames from `source` to `destination`.
  virtual void list_link_faults(uint32_t source, uint32_t destination, const Interval& interval,
                                FaultList& faults) const = 0;
  /// In the order of their starts.
  virtual std::span<const Residence> get_residences(uint32_t vm) const = 0;
  /// True if the frames that were blocked during `interval` can have filled the host's queue, with
  /// at least a fair share of them from `source_vm` or for `receiver_vm`.
  virtual bool is_queue_full(uint32_t host, uint32_t source_vm, uint32_t receiver_vm,
                             const Interval& interval) const = 0;
};

}  // namespace overlay::rule
