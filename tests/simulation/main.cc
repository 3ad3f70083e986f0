#include <malloc.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>
#include <thread>

#include "tests/simulation/faults.h"
#include "tests/simulation/run.h"

namespace overlay::simulation {
namespace {

using protocol::Safeguard;

struct Arguments {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  unsigned job_count = 1;
  bool checks_determinism = false;
  std::string expected_violation;
  RunOptions options;
};

struct Summary {
  uint64_t run_count = 0;
  std::map<std::string, uint64_t> violation_counts;
  std::map<std::string_view, uint64_t> statistics;
  bool has_expected_violation = false;
};

Summary run_seeds(const Arguments& arguments) {
  Summary summary;
  std::mutex mutex;
  std::atomic<uint64_t> next_index = 0;
  const auto run_job = [&] {
    for (uint64_t index = next_index++; index < arguments.seed_count; index = next_index++) {
      const uint64_t seed = arguments.first_seed + index;
      RunResult result = run_seed(seed, arguments.options);
      if (arguments.checks_determinism &&
          run_seed(seed, arguments.options).digest != result.digest) {
        result.violation = {"nondeterministic", "a second run of the seed differed"};
      }
      const std::scoped_lock lock(mutex);
      ++summary.run_count;
      for (const auto& [name, value] : result.statistics) {
        summary.statistics[name] += value;
      }
      if (const std::optional<Violation>& violation = result.violation) {
        fmt::print("seed {}: {} {} (faults:{})\n", seed, violation->kind, violation->detail,
                   result.fault_names);
        std::fflush(stdout);
        ++summary.violation_counts[violation->kind];
        if (!arguments.expected_violation.empty() &&
            violation->kind.starts_with(arguments.expected_violation)) {
          summary.has_expected_violation = true;
          next_index = arguments.seed_count;
        }
      }
    }
  };
  {
    std::vector<std::jthread> jobs(arguments.job_count);
    std::ranges::generate(jobs, [&] { return std::jthread(run_job); });
  }
  return summary;
}

int run_program(int argument_count, char** argument_values) {
  const std::map<std::string, Safeguard> safeguards = {
      {"drain", Safeguard::kDrain},
      {"restart-drain", Safeguard::kRestartDrain},
      {"arrival-order", Safeguard::kArrivalOrder},
      {"start-barrier", Safeguard::kStartBarrier},
      {"disk-distrust", Safeguard::kDiskDistrust},
      {"close-delay", Safeguard::kCloseDelay},
      {"rollback-barrier", Safeguard::kRollbackBarrier},
      {"lease-from-request", Safeguard::kLeaseFromRequest},
      {"cross-check", Safeguard::kCrossCheck},
      {"lane-pause", Safeguard::kLanePause},
      {"mapping-fence", Safeguard::kMappingFence},
      {"fence-record", Safeguard::kFenceRecord},
      {"holder-record", Safeguard::kHolderRecord},
      {"release-drain", Safeguard::kReleaseDrain},
      {"witness-check", Safeguard::kWitnessCheck},
      {"take-over-order", Safeguard::kTakeOverOrder},
      {"route-drain", Safeguard::kRouteDrain},
      {"source-drain", Safeguard::kSourceDrain},
      {"pull-before-grant", Safeguard::kPullBeforeGrant},
      {"cold-broadcast-discard", Safeguard::kColdBroadcastDiscard},
      {"grant-pruning", Safeguard::kGrantPruning},
      {"removal-release", Safeguard::kRemovalRelease},
      {"rename-keeps-placement", Safeguard::kRenameKeepsPlacement},
      {"late-frames", Safeguard::kLateFrames},
  };
  std::vector<std::string> fault_names;
  for (const Fault& fault : get_faults()) {
    fault_names.emplace_back(fault.name);
  }
  Arguments arguments;
  std::vector<std::string> disabled_safeguards;
  CLI::App app(
      "Runs the engine, the host state and the rollout against a virtual clock, network and disk.");
  app.add_option("--seed", arguments.first_seed, "First seed")->capture_default_str();
  app.add_option("--count", arguments.seed_count, "Number of consecutive seeds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--jobs", arguments.job_count, "Threads")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  app.add_option("--faults", arguments.options.fault_names, "Draw only from these faults")
      ->delimiter(',')
      ->check(CLI::IsMember(fault_names));
  app.add_option("--exclude-faults", arguments.options.excluded_fault_names,
                 "Never draw these faults")
      ->delimiter(',')
      ->check(CLI::IsMember(fault_names));
  app.add_option("--disable", disabled_safeguards, "Safeguards to disable")
      ->check(CLI::IsMember(safeguards));
  app.add_option("--expect", arguments.expected_violation,
                 "Succeed at the first violation whose kind starts with this text");
  app.add_flag("--share-kernel-port", arguments.options.shares_kernel_port,
               "Configure the engines as on adopted hosts");
  app.add_flag("--fast-path", arguments.options.has_fast_path,
               "Give most hosts a classifier that sends and delivers frames");
  app.add_flag("--await-controller", arguments.options.awaits_controller,
               "Let a starting host wait for a controller, instead of failing to connect at once");
  app.add_option("--loss-repair", arguments.options.loss_repair_network_count,
                 "How many networks have loss_repair")
      ->check(CLI::Range(0, 2));
  app.add_flag("--check-resend", arguments.options.checks_resend,
               "Require that what an outage or a dead path has dropped is sent again");
  app.add_flag("--require-resend", arguments.options.requires_resend,
               "Require a resend also after a receiver's reboot or a gap's timeout");
  app.add_flag("--trace", arguments.options.is_tracing, "Print every event");
  app.add_flag("--check-determinism", arguments.checks_determinism,
               "Run each seed twice and compare the runs");
  CLI11_PARSE(app, argument_count, argument_values);
  for (const std::string& name : disabled_safeguards) {
    arguments.options.disabled_safeguards |= 1U << static_cast<int>(safeguards.at(name));
  }

  // Each engine reserves megabytes that it rarely touches. Mapping them anew would dominate a run.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  const Summary summary = run_seeds(arguments);
  for (const auto& [name, value] : summary.statistics) {
    fmt::print("{:>14} {}\n", value, name);
  }
  fmt::print("{:>14} seeds\n", summary.run_count);
  for (const auto& [kind, count] : summary.violation_counts) {
    fmt::print("{:>14} FAILED: {}\n", count, kind);
  }
  const bool has_succeeded = arguments.expected_violation.empty() ? summary.violation_counts.empty()
                                                                  : summary.has_expected_violation;
  return has_succeeded ? 0 : 1;
}

}  // namespace
}  // namespace overlay::simulation

int main(int argc, char** argv) try {
  return overlay::simulation::run_program(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "overlay-simulation: %s\n", error.what());
  return 2;
}
