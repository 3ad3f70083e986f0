#pragma once

#include <array>
#include <optional>
#include <vector>

#include "tests/simulation/fleet.h"

namespace overlay::simulation {

/// What happened to one tenant frame.
struct FrameRecord {
  /// One for each VM that must receive the frame.
  struct Copy {
    int vm;
    size_t received_size = 0;
    bool is_delivered = false;
    /// Why the copy may be missing. Null if it may not.
    const char* excuse = nullptr;
  };
  /// A path dropped the frame for its size.
  struct SizeLoss {
    Instant time;
    int source;
    int destination;
    wire::Format format;
    int route;
    size_t outer_size;
  };

  int flow;
  size_t packet_size;
  std::vector<Copy> copies;
  /// When a host took the frame from its guest.
  std::optional<Instant> taken_at;
  /// When each host first and last read the frame, and whether the host may still hold it.
  std::array<std::optional<Instant>, kMaxHostCount> first_read_at = {};
  std::array<std::optional<Instant>, kMaxHostCount> read_at = {};
  std::array<bool, kMaxHostCount> is_held = {};
  /// The largest outer packet that carried the frame.
  size_t max_outer_size = 0;
  std::optional<SizeLoss> size_loss;
  /// A fault dropped a packet that carried the frame.
  bool was_dropped = false;
  /// The VM that got a suspected too-big event.
  std::optional<int> suspecting_vm;
  bool has_too_big_signal = false;
};

}  // namespace overlay::simulation
