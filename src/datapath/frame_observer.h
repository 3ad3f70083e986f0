#pragma once

#include <span>

#include "wire/bytes.h"

namespace overlay::datapath {

/// Sees the frames that are read from a port and those that its guest accepts. Several workers may
/// call it at once, and it must not block them.
class FrameObserver {
 public:
  virtual ~FrameObserver() = default;
  virtual void on_frames(std::span<const wire::Bytes> frames) = 0;
};

}  // namespace overlay::datapath
