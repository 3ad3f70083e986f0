// The simulation disables one safeguard at a time to prove that its checkers notice. In the
// product, is_enabled() is a constant.
#pragma once

#include <cstdint>

namespace overlay::protocol {

enum class Safeguard : uint8_t {
  kNone,
  kDrain,
  kRestartDrain,
  kArrivalOrder,
  kStartGate,
  kDiskDistrust,
  kCloseDelay,
  kRollbackBarrier,
  kLeaseFromRequest,
  kCrossCheck,
  kEpochFence,
  kFenceRecord,
  kTakeOverOrder,
  kHolderRecord,
  kReleaseDrain,
  kWitnessCheck,
  kRouteDrain,
  kSourceDrain,
  kPullBeforeGrant,
};

#ifdef OVERLAY_SIMULATION
inline thread_local Safeguard disabled_safeguard = Safeguard::kNone;
inline bool is_enabled(Safeguard safeguard) { return safeguard != disabled_safeguard; }
#else
constexpr bool is_enabled(Safeguard /*safeguard*/) { return true; }
#endif

}  // namespace overlay::protocol
