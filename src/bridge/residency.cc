#include "bridge/residency.h"

#include <mutex>

namespace overlay::bridge {
namespace {

/// A slot's interval is written before the generation in which it changes begins. The location is
/// written last, so the next process repeats a change that a crash has interrupted.
std::mutex generation_mutex;

}  // namespace

void begin_residency(SteeringState& state, SteeringSlot& slot) {
  const std::scoped_lock lock(generation_mutex);
  const GuestLocation location = load_shared(slot.location);
  if (location == kLocal) {
    return;
  }
  const uint32_t generation = state.generation + 1;
  // A guest that starts here has no earlier frames, so nothing needs to be drained.
  if (location == kRemote) {
    store_shared(slot.diversion, generation);
  }
  store_shared(slot.first_generation, location == kRemote ? 0 : generation);
  store_shared(slot.end_generation, UINT32_MAX);
  store_shared(state.generation, generation);
  store_shared(slot.location, kLocal);
}

void end_residency(SteeringState& state, SteeringSlot& slot, GuestLocation location) {
  const std::scoped_lock lock(generation_mutex);
  if (load_shared(slot.location) == kLocal) {
    const uint32_t generation = state.generation + 1;
    store_shared(slot.end_generation, generation);
    store_shared(state.generation, generation);
    store_shared(slot.location, location);
  }
}

}  // namespace overlay::bridge
