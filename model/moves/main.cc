#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>

#include "model/moves/search.h"

int main(int argc, char** argv) {
  using namespace overlay::model;
  const std::map<std::string, Rule> rules = {
#define OVERLAY_ENTRY(enumerator, name) {name, Rule::enumerator},
      OVERLAY_MOVE_RULES(OVERLAY_ENTRY)
#undef OVERLAY_ENTRY
  };
  Bounds bounds;
  size_t walk_count = 0;
  uint64_t seed = 1;
  CLI::App app("Checks the model of VM moves. Exits 1, and prints the steps, after a violation.");
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", bounds.host_count)->check(CLI::Range(2, kMaxHostCount));
  app.add_option("--vms", bounds.vm_count)->check(CLI::Range(2, kMaxVmCount));
  app.add_option("--senders", bounds.sender_count)->check(CLI::Range(1, kMaxVmCount));
  app.add_option("--moves", bounds.move_count)->check(CLI::Range(0, 100));
  app.add_option("--edits", bounds.edit_count, "Cold moves, removals with additions, and renames")
      ->check(CLI::Range(0, 100));
  app.add_option("--frames", bounds.frame_count)->check(CLI::Range(1, kMaxFrameCount));
  app.add_option("--faults", bounds.fault_count, "Crashes, reboots, overflows and false timeouts")
      ->check(CLI::Range(0, 100));
  app.add_flag("--silence", bounds.allows_silence, "One host may become silent for ever");
  app.add_flag("--distinct-hosts", bounds.has_distinct_hosts, "No two ports share a host");
  app.add_flag("--only-reboots", bounds.has_only_reboots, "No crashes or overflows");
  app.add_option("--walks", walk_count, "Random walks; 0 visits every state");
  app.add_option("--seed", seed);
  app.add_option("--without", bounds.removed_rule, "Removes a rule")
      ->transform(CLI::CheckedTransformer(rules));
  CLI11_PARSE(app, argc, argv);
  bounds.sender_count = std::min(bounds.sender_count, bounds.vm_count);

  const SearchResult result =
      walk_count == 0 ? search_states(bounds) : run_random_walks(bounds, walk_count, seed);
  const std::string count =
      fmt::format("{} {}", result.count, walk_count == 0 ? "states" : "walks");
  if (!result.violation) {
    fmt::print("passed {}\n", count);
    return 0;
  }
  for (const Label& label : result.trace) {
    fmt::print("  {} {}\n", label.name, fmt::join(label.arguments, " "));
  }
  fmt::print("violation: {}, after {}\n", *result.violation, count);
  return 1;
}
