// The commands that move hosts between stages.
#include <absl/time/time.h>

#include "common/toml_reader.h"
#include "ctl/fleet_commands.h"
#include "ctl/text_output.h"
#include "inventory/request_error.h"

namespace overlay::ctl {
namespace {

using inventory::RequestError;

struct Arguments {
  std::optional<schema::Stage> stage;
  bool is_all = false;
  std::vector<std::string> hosts;
  std::vector<std::string> racks;
  uint32_t canary_count = 1;
  bool is_by_rack = false;
  std::vector<uint32_t> percentages = {10, 50, 100};
  std::string bake_time = "10m";
  schema::HealthGates gates;
  std::string failure_action = "pause";
  uint32_t max_peer_count = 16;
  uint32_t lane_count = 0;
  bool skips_preflight = false;
  bool is_forced = false;
  bool skips_adoption = false;
  std::vector<std::string> take_over_options;
  bool hands_back = false;
};
using SharedArguments = std::shared_ptr<Arguments>;

/// Path MTU discovery causes a few too-big signals for each pair that switches.
constexpr double kDefaultMaxTooBigRate = 100;

schema::WaveOptions make_wave_options(const Arguments& arguments) {
  absl::Duration bake_time;
  if (!absl::ParseDuration(arguments.bake_time, &bake_time) || bake_time < absl::ZeroDuration() ||
      bake_time > absl::Hours(365 * 24)) {
    throw common::InputError(
        fmt::format("--bake '{}' is not a duration of at most 8760h, such as 30s, 10m or 48h",
                    arguments.bake_time));
  }
  schema::WaveOptions options;
  options.set_target(arguments.stage.value_or(schema::STAGE_SWITCHED));
  options.mutable_canary_hosts()->Assign(arguments.hosts.begin(), arguments.hosts.end());
  options.set_canary_count(arguments.canary_count);
  options.set_is_by_rack(arguments.is_by_rack);
  options.mutable_percentages()->Assign(arguments.percentages.begin(), arguments.percentages.end());
  options.set_bake_ms(absl::ToInt64Milliseconds(bake_time));
  options.mutable_gates()->set_max_too_big_rate(kDefaultMaxTooBigRate);
  options.mutable_gates()->MergeFrom(arguments.gates);
  options.set_is_rollback_automatic(arguments.failure_action == "rollback");
  options.set_adopts_hosts(!arguments.skips_adoption);
  options.mutable_take_over_options()->Assign(arguments.take_over_options.begin(),
                                              arguments.take_over_options.end());
  return options;
}

api::PreflightReport run_preflight(CommandContext& context, const Arguments& arguments) {
  api::PreflightRequest request;
  *request.mutable_options() = make_wave_options(arguments);
  request.set_max_peer_count(arguments.max_peer_count);
  request.set_lane_count(arguments.lane_count);
  api::PreflightReport report = context.get_client().run_preflight(request);
  if (report.adopted_host_count() != 0) {
    add_adoption_obstacles(context, arguments.take_over_options, report);
  }
  return report;
}

void require_preflight(CommandContext& context, const Arguments& arguments) {
  const api::PreflightReport report = run_preflight(context, arguments);
  const bool needs_acceptance = !report.mtu_reductions().empty() &&
                                !context.get_change_options().accepts_mtu_reduction &&
                                arguments.stage != schema::STAGE_EXPANDED;
  if (!report.is_ready() || needs_acceptance) {
    throw RequestError(
        RequestError::kRefused,
        fmt::format("preflight failed; fix the problems below, or pass {}\n{}",
                    report.is_ready() ? "--accept-mtu-reduction" : "--skip-preflight",
                    format_preflight(report)));
  }
}

void add_plan_options(CLI::App& command, const SharedArguments& arguments) {
  add_stage_option(
      command, "--to", [arguments](schema::Stage stage) { arguments->stage = stage; },
      "The last stage (default: switched)");
  auto* canary_count =
      command.add_option("--canary", arguments->canary_count, "Hosts in the first wave")
          ->capture_default_str();
  add_list_option(command, "--canary-hosts", arguments->hosts, "The hosts of the first wave")
      ->excludes(canary_count);
  auto* by_rack =
      command.add_flag("--by-rack", arguments->is_by_rack, "Then one wave for each rack");
  add_list_option(command, "--percent", arguments->percentages, "Then waves up to these shares")
      ->capture_default_str()
      ->excludes(by_rack);
  command
      .add_option("--max-peers", arguments->max_peer_count, "Peers that each host probes; 0: all")
      ->capture_default_str();
  command.add_option("--lanes", arguments->lane_count, "Lanes to probe for each pair; 0: all")
      ->check(CLI::Range(0, 16))
      ->capture_default_str();
  auto* no_adoption = command.add_flag("--no-adoption", arguments->skips_adoption,
                                       "Leave the hosts that report their ports unmanaged");
  add_list_option(command, "--take-over-option", arguments->take_over_options,
                  "An option for `overlay-adopt take-over`, as in --take-over-option=--force")
      ->excludes(no_adoption);
}

void add_gate_options(CLI::App& command, const SharedArguments& arguments) {
  schema::HealthGates* gates = &arguments->gates;
  command.add_option_function<uint32_t>(
      "--max-fallbacks", [gates](uint32_t limit) { gates->set_max_fallbacks(limit); },
      "Host pairs that may fall back to the old format (initially 0)");
  command.add_option_function<uint32_t>(
      "--max-mismatches", [gates](uint32_t limit) { gates->set_max_mismatches(limit); },
      "Frames that may be dropped for their format in one wave (initially 0)");
  command.add_option_function<uint32_t>(
      "--max-too-big-rate", [gates](uint32_t limit) { gates->set_max_too_big_rate(limit); },
      "Too-big signals per second above the rate before the rollout (initially 100)");
  command.add_option_function<uint32_t>(
      "--max-lost-hosts", [gates](uint32_t limit) { gates->set_max_lost_hosts(limit); },
      "Hosts that may be absent for over 10 s (initially 0)");
  command.add_option_function<uint32_t>(
      "--max-unreachable-pairs",
      [gates](uint32_t limit) { gates->set_max_unreachable_pairs(limit); },
      "Pairs of connected hosts that may lose every frame for over 10 s (initially 0)");
}

void add_stage_commands(CLI::App& app, CommandContext& context, const SharedArguments& arguments) {
  const auto set_stage = [arguments](schema::Stage stage) { arguments->stage = stage; };
  CLI::App& stage = context.add_change_command(
      app, "stage", "Set the target stage of hosts or of the fleet",
      [arguments](api::ChangeRequest& request) {
        if (arguments->is_all == (!arguments->hosts.empty() || !arguments->racks.empty())) {
          throw common::InputError("pass either --all, or --hosts or --rack");
        }
        request.mutable_set_stage()->set_stage(arguments->stage.value_or(schema::STAGE_LEGACY));
        api::HostSelector& selector = *request.mutable_set_stage()->mutable_selector();
        selector.set_is_all(arguments->is_all);
        selector.mutable_hosts()->Assign(arguments->hosts.begin(), arguments->hosts.end());
        selector.mutable_racks()->Assign(arguments->racks.begin(), arguments->racks.end());
      });
  add_stage_option(stage, "stage", set_stage, "Target stage")->required();
  stage.add_flag("--all", arguments->is_all, "The whole fleet, and hosts added later");
  add_list_option(stage, "--hosts", arguments->hosts, "These hosts");
  add_list_option(stage, "--rack", arguments->racks, "The hosts in these racks");

  CLI::App& rollback = context.add_change_command(
      app, "rollback", "Lower every target above a stage",
      [&context, arguments](api::ChangeRequest& request) {
        if (arguments->hands_back) {
          if (arguments->stage.value_or(schema::STAGE_LEGACY) != schema::STAGE_LEGACY) {
            throw common::InputError("--hand-back needs the stage legacy");
          }
          arguments->stage = schema::STAGE_LEGACY;
          context.finish_change = [&context] { hand_back_hosts(context); };
        }
        api::ChangeRequest::RollBack& command = *request.mutable_roll_back();
        command.set_is_forced(arguments->is_forced);
        if (arguments->stage) {
          command.set_stage(*arguments->stage);
        }
      });
  add_stage_option(rollback, "stage", set_stage, "Default: one below the highest target");
  rollback.add_flag("--hand-back", arguments->hands_back,
                    "Return to legacy, and then give the traffic of the hosts that report their "
                    "ports to their kernels");
  rollback.add_flag("--force", arguments->is_forced,
                    "Also cut off the pairs on which the old format is blocked");

  context.add_change_command(app, "finalize", "Give up the old format and rollback for good",
                             [](api::ChangeRequest& request) { request.mutable_finalize(); });
  context.add_change_command(app, "confirm-store",
                             "State that etcd was not restored, so that no absent host is awaited",
                             [](api::ChangeRequest& request) { request.mutable_confirm_store(); });
}

void add_wave_commands(CLI::App& app, CommandContext& context, const SharedArguments& arguments) {
  CLI::App& group = CommandContext::add_group(app, "rollout", "Preflight, and a rollout in waves");
  add_plan_options(context.add_command(
                       group, "plan", "Probe the paths and name what a rollout would hurt",
                       [&context, arguments] {
                         const api::PreflightReport report = run_preflight(context, *arguments);
                         context.print_result(report, format_preflight(report));
                         if (!report.is_ready() || !report.mtu_reductions().empty()) {
                           throw RequestError(RequestError::kRefused, "preflight found problems");
                         }
                       }),
                   arguments);

  CLI::App& start =
      context.add_change_command(group, "start", "Run preflight, then start the waves",
                                 [&context, arguments](api::ChangeRequest& request) {
                                   *request.mutable_start_rollout() = make_wave_options(*arguments);
                                   if (!arguments->skips_preflight) {
                                     require_preflight(context, *arguments);
                                   }
                                 });
  add_plan_options(start, arguments);
  add_gate_options(start, arguments);
  start
      .add_option("--bake", arguments->bake_time,
                  "Healthy time after each wave, such as 30s or 48h")
      ->capture_default_str();
  start.add_option("--on-failure", arguments->failure_action, "What a failed health gate does")
      ->transform(CLI::IsMember({"pause", "rollback"}, CLI::ignore_case))
      ->capture_default_str();
  start.add_flag("--skip-preflight", arguments->skips_preflight, "Do not probe the paths first");

  context.add_change_command(group, "pause", "Start no further wave",
                             [](api::ChangeRequest& request) { request.mutable_pause_rollout(); });
  add_gate_options(
      context.add_change_command(group, "resume", "Continue, optionally with other limits",
                                 [arguments](api::ChangeRequest& request) {
                                   *request.mutable_resume_rollout() = arguments->gates;
                                 }),
      arguments);
  context.add_change_command(group, "abort", "End the rollout and return to the earlier targets",
                             [](api::ChangeRequest& request) { request.mutable_abort_rollout(); });
}

}  // namespace

void add_rollout_commands(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<Arguments>();
  add_stage_commands(app, context, arguments);
  add_wave_commands(app, context, arguments);
}

}  // namespace overlay::ctl
