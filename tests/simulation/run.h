#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/safeguard.h"
#include "tests/simulation/scheduler.h"

namespace overlay::simulation {

struct RunOptions {
  /// See protocol::disabled_safeguards.
  uint32_t disabled_safeguards = 0;
  /// The faults to draw from. Empty: all.
  std::vector<std::string> fault_names;
  /// Faults that are never drawn.
  std::vector<std::string> excluded_fault_names;
  bool is_tracing = false;
  /// Each engine assumes that a kernel receives its VXLAN while its host is unmanaged.
  bool shares_kernel_port = false;
  /// Most hosts that start managed have a classifier.
  bool has_fast_path = false;
  /// A starting host waits for a controller until its timeout. Otherwise its first attempt to
  /// connect fails at once.
  bool awaits_controller = false;
  /// Between managed hosts, a drop by a partition, a filter or a dead path is itself no excuse.
  bool checks_resend = false;
  /// Nor is the receiver's reboot or a gap's timeout. It implies `checks_resend`.
  bool requires_resend = false;
  /// How many of the two networks have `loss_repair`. By default both do with `checks_resend`, and
  /// otherwise the seed decides.
  std::optional<int> loss_repair_network_count;
};

struct RunResult {
  std::optional<Violation> violation;
  /// The faults that the seed selected.
  std::string fault_names;
  uint64_t digest;
  std::map<std::string_view, uint64_t> statistics;
};

/// Starts a fleet, injects faults under traffic, finishes the rollout and accounts for every frame.
RunResult run_seed(uint64_t seed, const RunOptions& options);

}  // namespace overlay::simulation
