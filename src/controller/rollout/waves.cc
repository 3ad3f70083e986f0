#include "controller/rollout/waves.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "controller/adoption/wave_adoption.h"
#include "controller/rack_name.h"
#include "inventory/edit.h"
#include "inventory/request_error.h"

namespace overlay::controller {
namespace {

using inventory::RequestError;
using schema::WavePlan;

/// Bake time is stored in steps, so a restart of every replica repeats at most one step.
constexpr uint64_t kBakeStepCount = 20;
constexpr uint64_t kMinBakeStepMs = 500;
constexpr uint64_t kMaxBakeStepMs = 60'000;
/// A failure reaches the gates within a lease, a host's report interval and a replica's relay.
constexpr uint64_t kMaxReportDelayMs = 5000;
/// A short bake is extended by at most this fraction.
constexpr uint64_t kReportDelayDivisor = 4;

void require_state(const WavePlan& plan, bool is_permitted, std::string_view command) {
  if (!is_permitted) {
    throw RequestError(RequestError::kRefused,
                       fmt::format("cannot {} a rollout: the state of the current one is {}",
                                   command, get_state_name(plan)));
  }
}

void start_current_wave(Decision& decision) {
  WavePlan& plan = decision.plan.edit();
  const schema::Wave& wave = plan.waves(static_cast<int>(plan.wave_index()));
  plan.set_baked_ms(0);
  plan.set_period(plan.period() + 1);
  const std::set<std::string> names(wave.hosts().begin(), wave.hosts().end());
  for (auto& [name, host] : decision.rollout.edit().hosts) {
    if (names.empty() || names.contains(name)) {
      host.target = std::max(host.target, wave.stage());
    }
  }
  if (names.empty()) {
    decision.rollout.edit().fleet_target = std::max(decision.rollout->fleet_target, wave.stage());
  }
  decision.record_event("start-wave",
                        fmt::format("wave {} of {} ({}) to stage {}", plan.wave_index() + 1,
                                    plan.waves_size(), wave.name(), get_stage_name(wave.stage())));
}

bool is_wave_confirmed(const protocol::Rollout& rollout, const schema::Wave& wave) {
  const auto is_confirmed = [&](const protocol::HostRollout& host) {
    return !host.is_managed || (host.is_confirmed() && host.stage >= wave.stage());
  };
  if (wave.hosts().empty()) {
    return std::ranges::all_of(rollout.hosts,
                               [&](const auto& entry) { return is_confirmed(entry.second); });
  }
  return std::ranges::all_of(wave.hosts(), [&](const std::string& name) {
    const auto host = rollout.hosts.find(name);
    return host == rollout.hosts.end() || is_confirmed(host->second);
  });
}

void validate_options(const FleetState& state, const schema::WaveOptions& options,
                      const std::vector<std::string>& hosts_to_adopt) {
  if (!schema::Stage_IsValid(options.target()) || options.target() == schema::STAGE_LEGACY) {
    throw RequestError(RequestError::kInvalid, "a rollout's target must be a stage above legacy");
  }
  uint32_t previous = 0;
  for (const uint32_t percentage : options.percentages()) {
    if (percentage <= std::exchange(previous, percentage) || percentage > 100) {
      throw RequestError(RequestError::kInvalid, "percentages must ascend within 1 to 100");
    }
  }
  for (const std::string& name : options.canary_hosts()) {
    if (inventory::get_host(state.inventory, name).host.unmanaged() &&
        !std::ranges::binary_search(hosts_to_adopt, name)) {
      throw RequestError(RequestError::kRefused,
                         fmt::format("the canary host '{}' is unmanaged", name));
    }
  }
}

}  // namespace

std::vector<schema::Wave> plan_waves(const FleetState& state, const schema::WaveOptions& options) {
  const std::vector<std::string> hosts_to_adopt = list_hosts_to_adopt(state, options);
  validate_options(state, options, hosts_to_adopt);
  const schema::Stage first_stage = std::min(options.target(), schema::STAGE_SWITCHED);
  // The hosts that no wave lists yet, ordered by rack and name.
  std::set<std::pair<std::string, std::string>> remaining;
  for (const auto& [name, entry] : state.inventory.get_hosts()) {
    if (entry.host.unmanaged() ? std::ranges::binary_search(hosts_to_adopt, name)
                               : state.rollout.hosts.at(name).target < first_stage) {
      remaining.emplace(entry.host.rack(), name);
    }
  }
  const size_t host_count = remaining.size();

  std::vector<schema::Wave> waves;
  const auto add_wave = [&](const std::string& name, schema::Stage stage) -> schema::Wave& {
    waves.emplace_back().set_name(name);
    waves.back().set_stage(stage);
    return waves.back();
  };
  // Takes the remaining hosts for which is_included(rack, name, hosts taken so far) holds.
  const auto add_host_wave = [&](const std::string& wave_name, const auto& is_included) {
    schema::Wave& wave = add_wave(wave_name, first_stage);
    size_t taken_count = host_count - remaining.size();
    std::erase_if(remaining, [&](const auto& host) {
      const bool is_taken = is_included(host.first, host.second, taken_count);
      if (is_taken) {
        wave.add_hosts(host.second);
        ++taken_count;
      }
      return is_taken;
    });
    if (wave.hosts().empty()) {
      waves.pop_back();
    }
  };

  add_host_wave("canary", [&](const std::string&, const std::string& name, size_t taken_count) {
    return options.canary_hosts().empty() ? taken_count < options.canary_count()
                                          : std::ranges::count(options.canary_hosts(), name) > 0;
  });
  while (options.is_by_rack() && !remaining.empty()) {
    const std::string rack = remaining.begin()->first;
    add_host_wave(rack.empty() ? "no rack" : describe_rack(rack),
                  [&](const std::string& host_rack, const auto&...) { return host_rack == rack; });
  }
  for (const uint32_t percentage : options.percentages()) {
    add_host_wave(fmt::format("{}%", percentage),
                  [&](const auto&, const auto&, size_t taken_count) {
                    return taken_count * 100 < host_count * percentage;
                  });
  }
  // The last wave of the first stage takes the whole fleet, hosts added meanwhile included.
  if (!remaining.empty() || waves.empty()) {
    add_wave("all hosts", first_stage);
  }
  waves.back().clear_hosts();
  for (int stage = first_stage + 1; stage <= options.target(); ++stage) {
    add_wave("all hosts", static_cast<schema::Stage>(stage));
  }
  return waves;
}

bool is_active(const WavePlan& plan) {
  return plan.state() == WavePlan::STATE_RUNNING || plan.state() == WavePlan::STATE_PAUSED;
}

std::string get_state_name(const WavePlan& plan) {
  return absl::AsciiStrToLower(WavePlan::State_Name(plan.state()).substr(sizeof("STATE")));
}

void restore_wave_target(Decision& decision, const std::string& host_name) {
  const WavePlan& plan = *decision.plan;
  for (int index = 0; is_active(plan) && index <= static_cast<int>(plan.wave_index()); ++index) {
    const schema::Wave& wave = plan.waves(index);
    if (decision.rollout->hosts.at(host_name).target < wave.stage() &&
        (wave.hosts().empty() || std::ranges::count(wave.hosts(), host_name) > 0)) {
      decision.rollout.edit().hosts.at(host_name).target = wave.stage();
    }
  }
}

void pause_emptied_wave(Decision& decision, const schema::InventoryChange& change) {
  const WavePlan& plan = *decision.plan;
  if (plan.state() != WavePlan::STATE_RUNNING) {
    return;
  }
  const schema::Wave& wave = plan.waves(static_cast<int>(plan.wave_index()));
  const auto has_host = [&](const protocol::Rollout& rollout, const auto& written_hosts) {
    return std::ranges::any_of(wave.hosts(), [&](const std::string& name) {
      const auto host = rollout.hosts.find(name);
      if (host == rollout.hosts.end() || host->second.is_managed) {
        return host != rollout.hosts.end();
      }
      const auto written = std::ranges::find(written_hosts, name, &schema::Host::name);
      return plan.wave_index() == 0 && std::ranges::binary_search(plan.unadopted_hosts(), name) &&
             is_adoptable(written != written_hosts.end()
                              ? *written
                              : decision.state.inventory.find_host(name)->host);
    });
  };
  if (has_host(decision.state.rollout, std::vector<schema::Host>()) &&
      !has_host(*decision.rollout, change.hosts())) {
    pause_waves(decision, fmt::format("no managed host remains in wave {} ({})",
                                      plan.wave_index() + 1, wave.name()));
  }
}

void start_waves(Decision& decision, const schema::WaveOptions& options, double too_big_rate) {
  require_state(*decision.plan, !is_active(*decision.plan), "start");
  if (decision.rollout->is_finalized) {
    throw RequestError(RequestError::kRefused, "the rollout is finalized");
  }
  const std::vector<schema::Wave> waves = plan_waves(decision.state, options);
  WavePlan plan;
  plan.set_state(WavePlan::STATE_RUNNING);
  *plan.mutable_options() = options;
  plan.mutable_waves()->Add(waves.begin(), waves.end());
  for (std::string& name : list_hosts_to_adopt(decision.state, options)) {
    plan.add_unadopted_hosts(std::move(name));
  }
  plan.set_baseline_too_big_rate(too_big_rate);
  plan.set_period(decision.plan->period());
  plan.set_initial_fleet_target(decision.rollout->fleet_target);
  for (const auto& [name, host] : decision.rollout->hosts) {
    if (host.target != plan.initial_fleet_target()) {
      (*plan.mutable_initial_targets())[name] = host.target;
    }
  }
  decision.plan.edit() = std::move(plan);
  decision.record_event("start-rollout",
                        fmt::format("to stage {} in {} waves, with a bake time of {} s",
                                    get_stage_name(options.target()), waves.size(),
                                    static_cast<double>(options.bake_ms()) / 1000));
  start_current_wave(decision);
}

void pause_waves(Decision& decision, const std::string& reason) {
  require_state(*decision.plan, is_active(*decision.plan), "pause");
  decision.plan.edit().set_state(WavePlan::STATE_PAUSED);
  decision.plan.edit().set_reason(reason);
  decision.record_event("pause-rollout", reason);
}

void resume_waves(Decision& decision, const schema::HealthGates& changed_gates) {
  WavePlan& plan = decision.plan.edit();
  require_state(plan, is_active(plan), "resume");
  plan.set_state(WavePlan::STATE_RUNNING);
  plan.clear_reason();
  plan.set_period(plan.period() + 1);
  for (const auto& [name, host] : decision.state.rollout.hosts) {
    restore_wave_target(decision, name);
  }
  if (const schema::Wave& wave = plan.waves(static_cast<int>(plan.wave_index()));
      wave.hosts().empty() && decision.rollout->fleet_target < wave.stage()) {
    decision.rollout.edit().fleet_target = wave.stage();
  }
  schema::HealthGates& gates = *plan.mutable_options()->mutable_gates();
  gates.MergeFrom(changed_gates);
  decision.record_event(
      "resume-rollout",
      fmt::format("wave {} of {}; at most {} fallbacks, {} mismatches, {} more too-big signals per "
                  "second, {} lost hosts and {} unreachable pairs",
                  plan.wave_index() + 1, plan.waves_size(), gates.max_fallbacks(),
                  gates.max_mismatches(), gates.max_too_big_rate(), gates.max_lost_hosts(),
                  gates.max_unreachable_pairs()));
}

void abort_waves(Decision& decision, const std::string& reason) {
  const WavePlan& plan = *decision.plan;
  require_state(plan, is_active(plan), "abort");
  decision.rollout.edit().fleet_target = plan.initial_fleet_target();
  for (auto& [name, host] : decision.rollout.edit().hosts) {
    const auto initial = plan.initial_targets().find(name);
    host.target =
        initial != plan.initial_targets().end() ? initial->second : plan.initial_fleet_target();
  }
  stop_waves(decision, reason + "; hosts return to their targets from before the rollout");
}

void stop_waves(Decision& decision, const std::string& reason) {
  if (is_active(*decision.plan)) {
    decision.plan.edit().set_state(WavePlan::STATE_ABORTED);
    decision.plan.edit().set_reason(reason);
    decision.record_event("abort-rollout", reason);
  } else {
    WavePlan plan;
    plan.set_period(decision.plan->period());
    decision.plan.edit() = plan;
  }
}

void WaveDriver::decide(Decision& decision, const HealthMonitor& health,
                        const HostDirectory& directory, Clock::time_point now) {
  if (decision.plan->state() != WavePlan::STATE_RUNNING) {
    return reset_timer();
  }
  WavePlan& plan = decision.plan.edit();
  if (const auto failure = health.find_failed_gate(decision.state, directory)) {
    plan.set_baked_ms(0);
    const auto react = plan.options().is_rollback_automatic() ? abort_waves : pause_waves;
    return react(decision, "a health gate failed: " + *failure);
  }
  remove_adopted_hosts(decision.state, plan);
  if (!list_due_hosts(plan).empty() ||
      !is_wave_confirmed(*decision.rollout, plan.waves(static_cast<int>(plan.wave_index())))) {
    return reset_timer();
  }
  if (const std::pair progress(plan.period(), plan.baked_ms()); timed_progress_ != progress) {
    timed_progress_ = progress;
    timer_start_time_ = now;
  }
  const uint64_t bake_ms = plan.options().bake_ms();
  const uint64_t step_ms =
      std::min(std::clamp(bake_ms / kBakeStepCount, kMinBakeStepMs, kMaxBakeStepMs),
               bake_ms - plan.baked_ms());
  // The last step also waits for the reports on the end of the bake time.
  const uint64_t report_delay_ms = plan.baked_ms() + step_ms == bake_ms
                                       ? std::min(kMaxReportDelayMs, bake_ms / kReportDelayDivisor)
                                       : 0;
  if (now - timer_start_time_ < std::chrono::milliseconds(step_ms + report_delay_ms)) {
    return;
  }
  plan.set_baked_ms(plan.baked_ms() + step_ms);
  if (plan.baked_ms() < bake_ms) {
    return;
  }
  if (plan.wave_index() + 1 < static_cast<uint32_t>(plan.waves_size())) {
    plan.set_wave_index(plan.wave_index() + 1);
    return start_current_wave(decision);
  }
  plan.set_state(WavePlan::STATE_COMPLETED);
  decision.record_event("complete-rollout",
                        "every host confirmed stage " + get_stage_name(plan.options().target()));
}

}  // namespace overlay::controller
