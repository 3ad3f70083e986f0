// The simulation disables safeguards to prove that its checkers notice. In the
// product, is_enabled() is a constant.
#pragma once

#include <cstdint>

namespace overlay::protocol {

enum class Safeguard : uint8_t {
  kDrain,
  kRestartDrain,
  kArrivalOrder,
  kStartBarrier,
  kDiskDistrust,
  kCloseDelay,
  kRollbackBarrier,
  kLeaseFromRequest,
  kCrossCheck,
  kLanePause,
  kMappingFence,
  kFenceRecord,
  kTakeOverOrder,
  kHolderRecord,
  kReleaseDrain,
  kWitnessCheck,
  kRouteDrain,
  kSourceDrain,
  kPullBeforeGrant,
  kColdBroadcastDiscard,
  kGrantPruning,
  kRemovalRelease,
  kRenameKeepsPlacement,
  kLateFrames,
};

#ifdef OVERLAY_SIMULATION
/// One bit for each Safeguard.
inline thread_local uint32_t disabled_safeguards = 0;
inline bool is_enabled(Safeguard safeguard) {
  return (disabled_safeguards >> static_cast<int>(safeguard) & 1) == 0;
}
#else
constexpr bool is_enabled(Safeguard /*safeguard*/) { return true; }
#endif

}  // namespace overlay::protocol
