// The changes of a guest's location that the classifier must see in one step.
#pragma once

#include <atomic>

#include "bridge/steering_maps.h"

namespace overlay::bridge {

template <typename Value>
Value load_shared(Value& value) {
  return std::atomic_ref(value).load();
}

template <typename Value>
void store_shared(Value& value, std::type_identity_t<Value> new_value) {
  std::atomic_ref(value).store(new_value);
}

/// Any thread may call these two.
void begin_residency(SteeringState& state, SteeringSlot& slot);
/// Does nothing unless the guest is a resident. `location` is kRemote or kArriving.
void end_residency(SteeringState& state, SteeringSlot& slot, GuestLocation location);

}  // namespace overlay::bridge
