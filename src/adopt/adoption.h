// The take-over and the hand-back. Each step is idempotent and traffic flows between any two, so
// the recovery from a crash is to run either command. Failures throw std::runtime_error.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>

#include "adopt/host_view.h"
#include "adopt/owner_change.h"
#include "adopt/refusal_error.h"
#include "bridge/adoption_record.h"

namespace overlay::adopt {

struct AdoptionOptions {
  std::filesystem::path runtime_directory = "/run/overlayd";
  bridge::AdoptionRecord record;
  uint32_t path_delay_spread_us = 4000;
  /// Addresses outside the inventory that need no connectivity.
  std::set<uint64_t> ignored_macs;
  /// Proceeds although some traffic will be cut off.
  bool is_forced = false;
  /// Records in the inventory whether the host is managed, and waits until that is in effect.
  std::function<void(bool is_managed)> set_managed;
};

/// Each returns no result if the new owner already had the traffic.
std::optional<OwnerChangeResult> take_over_host(const HostView& view,
                                                const AdoptionOptions& options);
std::optional<OwnerChangeResult> hand_back_host(const HostView& view,
                                                const AdoptionOptions& options);

}  // namespace overlay::adopt
