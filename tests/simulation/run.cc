#include "tests/simulation/run.h"

#include "protocol/transport/path_messages.h"
#include "tests/simulation/fate_checker.h"
#include "tests/simulation/faults.h"
#include "wire/move_message.h"

namespace overlay::simulation {
namespace {

using protocol::Rollout;

constexpr Duration kReconnectInterval = 100ms;

constexpr Duration kRolloutTimeout = kMaxFaultDuration + 60s;

/// Each seed uses a few kinds of fault, because rare interactions show only when the other kinds
/// leave them alone. Stage changes are usually among them.
std::vector<Fault> select_faults(Random& random, const RunOptions& options) {
  const std::vector<std::string>& allowed_names = options.fault_names;
  const double share = allowed_names.empty() ? random.draw_choice({0.1, 0.2, 0.5}) : 0.8;
  std::vector<Fault> faults;
  for (const Fault& fault : get_faults()) {
    const bool is_allowed =
        allowed_names.empty() || std::ranges::count(allowed_names, fault.name) != 0;
    if (!fault.is_default && (allowed_names.empty() || !is_allowed)) {
      continue;
    }
    if (random.draw_chance(fault.name == "stage" ? 0.7 : share) && is_allowed &&
        std::ranges::count(options.excluded_fault_names, fault.name) == 0) {
      faults.push_back(fault);
    }
  }
  if (faults.empty()) {
    faults.push_back(get_faults().front());
  }
  return faults;
}

void accept_hosts_forever(World& world) {
  world.controller.accept_hosts();
  world.scheduler.run_after(kReconnectInterval, [&world] { accept_hosts_forever(world); });
}

void start_fleet(World& world) {
  Random& random = world.scheduler.random;
  for (const auto& host : world.hosts) {
    if (!host->is_unmanaged()) {
      host->start_process(random.draw_chance(0.05) ? wire::to_set(wire::kVxlan)
                                                   : wire::kAllFormats);
    }
  }
  accept_hosts_forever(world);
  const auto stage = static_cast<schema::Stage>(random.draw_choice({0, 1, 2, 2, 4}));
  world.controller.change_rollout([&](Rollout& rollout) { rollout.set_fleet_target(stage); });
  world.scheduler.advance(random.draw_choice<Duration>({100ms, 6s, 12s}));
  for (int flow = 0; flow < std::ssize(world.fleet.flows); ++flow) {
    world.guests[world.fleet.flows[flow].source_vm]->run_flow(flow);
  }
}

void inject_faults(World& world, std::vector<Fault>& faults) {
  Random& random = world.scheduler.random;
  const Duration max_gap = random.draw_choice<Duration>({1s, 3s, 8s});
  for (int count = random.draw_integer(5, 40); count > 0; --count) {
    const auto inject_fault = [&world, fault = random.draw_element(faults)] {
      world.scheduler.trace("fault: {}", fault.name);
      fault.inject(world);
    };
    if (random.draw_chance(0.3)) {
      // The middle of an exchange is too short to hit by chance.
      using enum wire::MessageType;
      world.underlay.run_after_message(
          random.draw_choice({kLeaseRequest, kLeaseReply, kMarker, kMarkerReply,
                              protocol::kPathFenceRequest, wire::kMoveBatch}),
          [=](int, int) { inject_fault(); });
    } else {
      inject_fault();
    }
    world.scheduler.advance(
        random.draw_duration(random.draw_chance(0.3) ? 100us : max_gap / 30, max_gap));
  }
  world.scheduler.advance(2 * kTriggerTimeout);
}

/// Takes one step toward a finalized fleet of Geneve-only builds. Returns true once it is there.
bool advance_to_end(World& world) {
  const bool is_finalized = world.controller.get_rollout().is_finalized;
  const wire::FormatSet next_build = is_finalized ? wire::to_set(wire::kGeneve) : wire::kAllFormats;
  bool has_next_build = true;
  for (const auto& host : world.hosts) {
    adopt_host(world, host->get_index());
    if (host->get_bound_formats() != next_build) {
      has_next_build = false;
      hand_over_host(world, host->get_index(), next_build, false);
    }
  }
  if (is_finalized) {
    return has_next_build && !world.controller.is_moving() &&
           world.controller.get_rollout().find_blockers().empty();
  }
  world.controller.change_rollout(
      [](Rollout& rollout) { rollout.set_fleet_target(schema::STAGE_CONTRACTED); });
  if (has_next_build && world.controller.get_rollout().find_blockers().empty()) {
    world.controller.change_rollout([](Rollout& rollout) { rollout.finalize(); });
  }
  return false;
}

void finish_rollout(World& world) {
  const Instant deadline = world.scheduler.now() + kRolloutTimeout;
  while (!advance_to_end(world)) {
    if (world.scheduler.now() > deadline) {
      std::string blockers = world.controller.is_moving() ? " a move" : "";
      for (const protocol::Blocker& blocker : world.controller.get_rollout().find_blockers()) {
        blockers += " " + blocker.host;
      }
      world.scheduler.fail(
          "stalled", "the rollout did not finish after the faults ended; blocked by{}", blockers);
    }
    world.scheduler.advance(500ms);
  }
  world.scheduler.advance(2s);
}

void stop_traffic(World& world) {
  world.has_traffic = false;
  world.scheduler.advance(kMaxFaultDuration + 15s);
  const uint64_t control_packet_count = world.underlay.get_control_packet_count();
  world.scheduler.advance(10s);
  if (world.underlay.get_control_packet_count() != control_packet_count) {
    world.scheduler.fail("never idle", "control messages continue without tenant traffic");
  }
}

}  // namespace

RunResult run_seed(uint64_t seed, const RunOptions& options) {
  protocol::disabled_safeguards = options.disabled_safeguards;
  const bool checks_resend = options.checks_resend || options.requires_resend;
  World world(seed, options.is_tracing,
              options.loss_repair_network_count.value_or(checks_resend ? 2 : seed % 3));
  world.shares_kernel_port = options.shares_kernel_port;
  world.awaits_controller = options.awaits_controller;
  world.checks_resend = checks_resend;
  world.requires_resend = options.requires_resend;
  for (const auto& host : world.hosts) {
    if (options.has_fast_path && !host->is_unmanaged() && world.scheduler.random.draw_chance(0.8)) {
      host->add_classifier();
    }
  }
  RunResult result = {};
  std::vector<Fault> faults = select_faults(world.scheduler.random, options);
  for (const Fault& fault : faults) {
    result.fault_names += fmt::format(" {}", fault.name);
  }
  try {
    start_fleet(world);
    inject_faults(world, faults);
    finish_rollout(world);
    stop_traffic(world);
    check_frame_fates(world);
  } catch (const Violation& violation) {
    result.violation = violation;
  } catch (const std::exception& error) {
    result.violation = {
        "exception", fmt::format("at {:.6f}: {}", to_seconds(world.scheduler.now()), error.what())};
  }
  result.digest = world.scheduler.get_digest();
  result.statistics = std::move(world.scheduler.statistics);
  result.statistics["events"] = world.scheduler.get_event_count();
  result.statistics["simulated seconds"] = world.scheduler.now() / 1s;
  return result;
}

}  // namespace overlay::simulation
