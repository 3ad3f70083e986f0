// The command's part in an owner change, which overlayd carries out
// (bridge/owner_change.h). Failures throw std::runtime_error.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>

#include "adopt/bridge_types.h"
#include "daemon/admin_channel.h"

namespace overlay::adopt {

struct OwnerChangeOptions {
  std::filesystem::path runtime_directory;
  uint32_t host_address = 0;
  std::set<uint32_t> peers;
  /// A hand-back does not need their acknowledgements.
  std::set<uint32_t> absent_peers;
  /// Measured for each peer if absent.
  std::optional<std::chrono::microseconds> path_delay_spread;
  /// Proceeds although frames may be lost or reordered.
  bool is_forced = false;
};

struct OwnerChangeResult {
  /// No packet was delayed by more.
  std::chrono::microseconds hold_duration{};
  uint64_t held_packet_count = 0;
};

/// Gives the devices of `ifindexes` their clsact qdiscs. Throws RefusalError for one that would
/// lose packets.
void add_clsact_qdiscs(daemon::AdminChannel& channel, std::span<const int> ifindexes,
                       bool is_forced);

/// These return once the new owner has the traffic, which can be before the frames for every peer
/// have left. If they throw before the owner has changed, no frame was delayed.
/// `before_start` runs after the slow steps, and may throw.
void give_traffic_to_daemon(daemon::AdminChannel& channel, const OwnerChangeOptions& options,
                            const std::function<void()>& before_start);
/// Works without overlayd too.
void give_traffic_to_kernel(Steering& steering, const OwnerChangeOptions& options,
                            const std::function<void()>& before_start);

/// Waits until no owner change delays a frame, and returns the result of the last one. That is
/// empty if overlayd does not run.
OwnerChangeResult wait_for_owner_change(const OwnerChangeOptions& options);

}  // namespace overlay::adopt
