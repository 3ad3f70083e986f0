#pragma once

#include <array>
#include <optional>
#include <vector>

#include "lab/rule/rule.h"
#include "tests/simulation/fleet.h"

namespace overlay::simulation {

/// What was observed of one tenant frame.
struct FrameRecord {
  /// One for each VM that must receive the frame.
  struct Copy {
    int vm;
    size_t received_size = 0;
    std::optional<Instant> delivered_at = std::nullopt;
    /// The run of the guest that has received `received_size` bytes.
    ptrdiff_t run = 0;
  };
  /// A path dropped the frame for its size.
  struct SizeLoss {
    Instant time;
    int source;
    int destination;
  };
  /// A fault destroyed a packet that carried the frame, or its too-big signal.
  struct Drop {
    Instant time;
    int source;
    int destination;
    /// A string literal.
    std::string_view cause;
    /// It is in Geneve, on a network with `loss_repair`.
    bool is_repairable = false;
    uint16_t source_port = 0;
    wire::Format format = wire::kVxlan;
    Instant sent_at{};
  };
  /// One stay of the frame in a host.
  struct Visit {
    rule::Location location;
    /// The host has sent the whole frame on, and no other VM awaits a copy.
    bool has_left = false;
  };

  int flow;
  size_t packet_size;
  Instant sent_at;
  std::vector<Copy> copies = {};
  /// The addressed VMs, if the network's rules deny the frame. Its arrival cannot be observed.
  std::vector<int> denied_vms = {};
  /// The first is on the host that took the frame from its guest.
  std::vector<Visit> visits = {};
  std::vector<Drop> drops = {};
  /// The (source host, source port, format) of each packet that carried the frame.
  std::vector<std::tuple<int, uint16_t, wire::Format>> paths = {};
  /// The host to which each of those packets was sent.
  std::vector<int> destinations = {};
  /// The largest outer packet that carried the frame.
  size_t max_outer_size = 0;
  std::optional<SizeLoss> size_loss = std::nullopt;
  std::optional<Instant> signalled_at = std::nullopt;
  bool is_suspected = false;
};

}  // namespace overlay::simulation
