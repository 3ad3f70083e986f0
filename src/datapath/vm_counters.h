#pragma once

#include <array>
#include <cstdint>

#include "datapath/counters.h"

namespace overlay::datapath {

/// What one local VM has sent and received. "Sent" is from the guest, and "received" is toward it.
enum VmCounter : uint8_t {
  kVmSentFrames,
  kVmSentBytes,
  kVmSentDrops,
  kVmLimitDrops,
  kVmReceivedFrames,
  kVmReceivedBytes,
  kVmReceivedDrops,
  kVmCounterCount
};

inline constexpr std::array<CounterInfo, kVmCounterCount> kVmCounterInfo = {{
    {"sent_frames", "Frames read from the guest"},
    {"sent_bytes", "Bytes of the frames read from the guest"},
    {"sent_drops", "Frames from the guest, or copies of its broadcasts, dropped on this host"},
    {"limit_drops", "The part of sent_drops that exceeded the VM's limits"},
    {"received_frames", "Frames given to the guest"},
    {"received_bytes", "Bytes of the frames given to the guest"},
    {"received_drops",
     "Frames for the guest that were dropped by a rule, overload, a full queue or the port"},
}};

using VmCounters = std::array<uint64_t, kVmCounterCount>;

}  // namespace overlay::datapath
