// A Linux bridge learns an address only from the frames that the rules allow to one of its guests.
// So overlayd writes this frame to a relay when a shared address has got an owner elsewhere.
#pragma once

#include <array>

#include "wire/headers.h"

namespace overlay::wire {

/// The classifier gives a frame with this destination to no guest.
inline constexpr MacAddress kOwnerChangeDestination = 0;

inline std::array<uint8_t, kEthernetHeaderSize> make_owner_change_frame(MacAddress address) {
  std::array<uint8_t, kEthernetHeaderSize> frame = {};
  store_mac(frame.data(), kOwnerChangeDestination);
  store_mac(&frame[6], address);
  return frame;
}

}  // namespace overlay::wire
