// The take-over and the hand-back. Each step is idempotent and traffic flows between any two, so
// the recovery from a crash is to run either command. Failures throw std::runtime_error.
#pragma once

#include <chrono>
#include <functional>
#include <optional>

#include "adopt/delivery_check.h"
#include "adopt/host_view.h"
#include "adopt/owner_change.h"
#include "adopt/refusal_error.h"
#include "adopt/state_directory.h"
#include "bridge/adoption_record.h"
#include "common/file_descriptor.h"

namespace overlay::adopt {

struct AdoptionOptions {
  DaemonPaths paths;
  bridge::AdoptionRecord record;
  /// Measured if absent.
  std::optional<uint32_t> path_delay_spread_us;
  /// Addresses outside the inventory that need no connectivity.
  std::set<uint64_t> ignored_macs;
  /// Proceeds although some traffic will be cut off.
  bool is_forced = false;
  /// A hand-back needs no acknowledgement from the hosts of `list_absent_hosts`.
  bool skips_absent_peers = false;
  /// A take-over only checks what it can without a change.
  bool is_dry_run = false;
  /// Throws if the controllers would refuse set_managed(true). Changes nothing.
  std::function<void()> check_manageable;
  ListEchoHosts list_echo_hosts;
  /// The addresses of the managed hosts that no controller hears.
  std::function<std::set<uint32_t>()> list_absent_hosts;
  /// Asks a controller for the current inventory.
  std::function<HostView()> read_view;
  /// Returns once overlayd has applied the current revision.
  std::function<void()> wait_for_tables;
  /// Records in the inventory whether the host is managed, and waits until that is in effect.
  /// Throws RefusalError if the controllers refuse to make it managed.
  std::function<void(bool is_managed)> set_managed;
  /// Makes this port the fleet's. Throws RefusalError if another host disagrees.
  std::function<void(uint16_t)> set_vxlan_port;
};

/// While the descriptor is open, no other process of this network namespace writes the kernel's
/// forwarding entries or starts an owner change. Without `is_blocking`, the result is empty if
/// another process has the lock.
common::FileDescriptor acquire_entry_lock(bool is_blocking = true);

/// True if the classifier gives the traffic to overlayd.
bool is_daemon_owner();

/// Each returns no result if the new owner already had the traffic.
std::optional<OwnerChangeResult> take_over_host(const HostView& view,
                                                const AdoptionOptions& options);
std::optional<OwnerChangeResult> hand_back_host(const HostView& view,
                                                const AdoptionOptions& options);

}  // namespace overlay::adopt
