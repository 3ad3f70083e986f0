// The top byte of a control message's capabilities is its sender's kGeneration. It tells what the
// slot that two generations do not share means in the message's format sets.
#pragma once

#include "wire/control_message.h"

namespace overlay::wire {

inline constexpr unsigned kGenerationShift = 24;
inline constexpr CapabilitySet kGenerationBits = kGeneration << kGenerationShift;
static_assert(kLocalCapabilities >> kGenerationShift == 0);

/// Makes a sender of another generation appear as a build that has only the shared format.
inline void convert_format_sets(ControlMessage& message) {
  if (const uint32_t generation = message.capabilities >> kGenerationShift;
      generation != kGeneration) {
    for (FormatSet* formats :
         {&message.build_formats, &message.offered_formats, &message.open_formats}) {
      *formats = convert_formats(*formats, generation);
    }
  }
}

}  // namespace overlay::wire
