#pragma once

#include "tests/simulation/controller.h"
#include "tests/simulation/delivery_checker.h"
#include "tests/simulation/filter_checker.h"
#include "tests/simulation/history.h"
#include "tests/simulation/host.h"
#include "tests/simulation/stage_checker.h"
#include "tests/simulation/underlay.h"

namespace overlay::simulation {

/// Everything in one run.
struct World {
  World(uint64_t seed, bool is_tracing, int loss_repair_network_count);

  /// Adds the current state of every pair to the history. Call after anything that changes it.
  void record_connectivity();
  /// Makes some flows from and to `host` busy, because that is when a change on it can hurt.
  void start_bursts(int host);

  Scheduler scheduler;
  Fleet fleet;
  History history{fleet};
  DeliveryChecker delivery_checker{*this};
  FilterChecker filter_checker{*this};
  StageChecker stage_checker{*this};
  Underlay underlay{*this};
  Controller controller{*this};
  std::vector<std::unique_ptr<Guest>> guests;
  std::vector<std::unique_ptr<Host>> hosts;
  bool has_traffic = true;
  /// See RunOptions.
  bool shares_kernel_port = false;
  bool awaits_controller = false;
  bool checks_resend = false;
  bool requires_resend = false;
  /// When the last faults started a long, busy flow.
  std::deque<Instant> busy_flow_times;
};

}  // namespace overlay::simulation
