// Brings the bridges and VXLAN devices of an unmanaged host up to one view of the inventory.
#pragma once

#include <optional>

#include "adopt/fdb_sync.h"

namespace overlay::adopt {

struct SyncOptions {
  /// See fdb_sync.h.
  bool is_forced = false;
  /// Prints the changes, and makes none.
  bool is_dry_run = false;
  /// If false, a running take-over or hand-back postpones the changes.
  bool waits_for_lock = true;
};

struct SyncResult {
  /// See SyncOptions::waits_for_lock. The other fields then mean nothing.
  bool is_postponed = false;
  /// Names the devices that were left out or send from another address. The others are current.
  std::string error;
  /// No entry leads to an earlier host of a VM that awaits this one.
  bool acknowledges_moves = true;
  /// The VNI and MAC address of each VM that moves here, and whose guest has sent a frame.
  std::vector<std::pair<uint32_t, uint64_t>> arrived_vms;
};

class HostSync {
 public:
  explicit HostSync(SyncOptions options) : options_(options) {}

  const SyncOptions& get_options() const { return options_; }

  /// Changes nothing, and returns no result, if overlayd has the traffic.
  std::optional<SyncResult> apply_view(const HostView& view);

 private:
  /// Returns the count of changes.
  size_t write_entries(Netlink& netlink, const HostView& view, const FdbPlan& plan);

  SyncOptions options_;
  /// The flood destinations that this object has added, and may therefore remove.
  std::set<std::pair<int, uint32_t>> flood_destinations_;
};

/// Logs the hosts outside the inventory to which the kernel forwards.
void warn_of_foreign_entries(const FdbPlan& plan);

}  // namespace overlay::adopt
