#include "lab/check/transitions.h"

#include "lab/check/tolerances.h"

namespace overlay::check {
namespace {

/// Milliseconds from the command until a status showed all its hosts at the stage, or null.
Json measure_confirmation(const Run& run, const StageCommand& command, Nanoseconds end) {
  Nanoseconds latest = command.time;
  for (uint32_t host = 0; host < command.hosts.size(); ++host) {
    const HostHistory& history = run.history.hosts[host];
    if (!command.hosts[host] || history.get_rollout_exit_time() < end) {
      continue;
    }
    std::optional<Nanoseconds> time;
    for (const StageSample& sample : history.samples) {
      if (sample.time <= command.time || (!time && sample.time < end)) {
        time = sample.confirmed == command.stage ? std::optional(sample.time) : std::nullopt;
      }
    }
    if (!time) {
      return nullptr;
    }
    latest = std::max(latest, *time);
  }
  return static_cast<double>(latest - command.time) / kMillisecond;
}

/// Milliseconds from the command until its hosts sent their last frame in the old format, or null.
Json measure_wire_change(const std::vector<Transition>& transitions, const StageCommand& command,
                         Nanoseconds end) {
  std::optional<Nanoseconds> latest;
  for (const Transition& transition : transitions) {
    if (command.hosts[transition.hosts.first] &&
        (transition.new_format == kGeneve) == (command.stage >= kSwitched) &&
        transition.interval.end >= command.time && transition.interval.end < end) {
      latest = std::max(latest.value_or(command.time), transition.interval.start);
    }
  }
  return latest ? Json(static_cast<double>(*latest - command.time) / kMillisecond) : Json();
}

}  // namespace

std::vector<Transition> find_transitions(const Run& run) {
  struct FormatRun {
    HostPair hosts;
    uint32_t first;
    uint32_t end;
    Format format;
  };
  std::vector<Transition> transitions;
  for (const Channel& channel : run.plan.channels) {
    // The flows of a channel interleave on many lanes, so one track has very short runs.
    const std::vector<Track>& tracks = run.evidence.channels[channel.index].tracks;
    absl::btree_map<std::pair<HostPair, Format>, SequenceSet> frames;
    for (const Track& track : tracks) {
      frames[{{track.source_host, track.destination_host}, track.format}].insert_all(
          track.sequences);
    }
    std::vector<FormatRun> runs;
    for (const auto& entry : frames) {
      entry.second.visit_runs([&](uint32_t first, uint32_t end) {
        runs.push_back({entry.first.first, first, end, entry.first.second});
      });
    }
    std::ranges::sort(runs, {},
                      [](const FormatRun& run) { return std::pair(run.hosts, run.first); });
    for (size_t index = 1; index < runs.size(); ++index) {
      const FormatRun& previous = runs[index - 1];
      const FormatRun& next = runs[index];
      if (previous.hosts == next.hosts && previous.format != next.format) {
        const auto track = std::ranges::find_if(tracks, [&](const Track& other) {
          return HostPair(other.source_host, other.destination_host) == next.hosts &&
                 other.format == next.format && other.sequences.contains(next.first);
        });
        transitions.push_back({next.hosts,
                               track->source_port,
                               next.format,
                               {run.evidence.get_due_time(channel, previous.end - 1),
                                run.evidence.get_due_time(channel, next.first)}});
      }
    }
  }
  // The channels of one lane see one switch at different times. The earliest one has its time.
  const auto get_lane = [](const Transition& transition) {
    return std::tuple(transition.hosts, transition.source_port, transition.new_format);
  };
  std::ranges::sort(transitions, {}, [&](const Transition& transition) {
    return std::pair(get_lane(transition), transition.interval.end);
  });
  std::vector<Transition> merged;
  for (const Transition& transition : transitions) {
    if (!merged.empty() && get_lane(merged.back()) == get_lane(transition) &&
        transition.interval.overlaps(merged.back().interval)) {
      merged.back().interval.start =
          std::max(merged.back().interval.start, transition.interval.start);
    } else {
      merged.push_back(transition);
    }
  }
  std::erase_if(merged, [&](const Transition& transition) {
    return run.history.has_fault(transition.hosts.first, transition.hosts.second,
                                 transition.interval.widen(kReconnectTime, kInFlightTime));
  });
  return merged;
}

void add_stage_changes(const Run& run, const std::vector<Transition>& transitions, Json& report) {
  const std::vector<StageCommand>& commands = run.history.stage_commands;
  report["stage_changes"] = Json::array();
  for (size_t index = 0; index < commands.size(); ++index) {
    const StageCommand& command = commands[index];
    const Nanoseconds end = index + 1 < commands.size() ? commands[index + 1].time : kNever;
    const Json confirmed_ms = measure_confirmation(run, command, end);
    const Json wire_ms = measure_wire_change(transitions, command, end);
    report["stage_changes"].push_back(
        {{"at_s", static_cast<double>(command.time - run.evidence.origin) / kSecond},
         {"stage", kStageNames[command.stage]},
         {"is_rollback", command.is_rollback},
         {"confirmed_ms", confirmed_ms},
         {"wire_ms", wire_ms}});
    if (const Json& rollback_ms = wire_ms.is_null() ? confirmed_ms : wire_ms;
        command.is_rollback && !rollback_ms.is_null()) {
      report["rollback_ms"] = std::max(report.value("rollback_ms", 0.0), rollback_ms.get<double>());
    }
  }
}

}  // namespace overlay::check
