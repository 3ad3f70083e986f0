#include <absl/container/btree_set.h>

#include "lab/check/checkers.h"
#include "lab/check/tolerances.h"

namespace overlay::check {
namespace {

class StageChecker {
 public:
  StageChecker(const Run& run, Findings& findings)
      : run_(run), hosts_(run.history.hosts), findings_(findings) {
    for (const HostHistory& host : hosts_) {
      for (const StageSample& sample : host.samples) {
        status_times_.insert(sample.time);
      }
    }
  }

  void check_hosts() {
    for (uint32_t host = 0; host < hosts_.size(); ++host) {
      const std::vector<StageSample>& samples = hosts_[host].samples;
      for (size_t index = 1; index < samples.size(); ++index) {
        // A host that was absent during a restore shows the backup's stage until it confirms one.
        const bool shows_backup =
            is_store_restored(samples[index - 1].time) && !samples[index].confirmed_epoch;
        if (!is_store_restored(samples[index].time) && !shows_backup) {
          check_barriers(host, samples[index - 1], samples[index]);
          check_confirmation(host, index);
        }
      }
      for (const SavedStage& saved : hosts_[host].saved_stages) {
        check_saved_stage(host, saved);
      }
      check_disk_barriers(host);
    }
  }

  /// A host sends Geneve only after an operator has asked for `switched` or later.
  void check_wire() {
    for (const Channel& channel : run_.plan.channels) {
      for (const Track& track : run_.evidence.channels[channel.index].tracks) {
        // A command through `overlay-lab ctl` has no record, and shows only in the next status.
        const Nanoseconds time = track.interval.start + kInFlightTime;
        const auto status = status_times_.lower_bound(time);
        const bool is_unrecorded =
            status != status_times_.end() && *status <= time + kSettleTime &&
            std::ranges::none_of(run_.history.stage_commands,
                                 [&](const StageCommand& command) { return command.time > time; });
        const Interval before = {-kNever, is_unrecorded ? *status : time};
        if (track.format == kGeneve &&
            run_.history.get_stage_range(track.source_host, before).highest < kSwitched) {
          findings_.add_frames(kUnconfirmedStage, channel, channel.destination_vm, track.sequences,
                               "sent in Geneve by a host that was never switched");
        }
      }
    }
  }

 private:
  void add_violation(uint32_t host, Nanoseconds time, const std::string& cause) {
    findings_.add_violation(kUnconfirmedStage, 1, time, [&] {
      return fmt::format("{} at {}: {}", run_.plan.hosts[host].name, format_time(run_, time),
                         cause);
    });
  }

  /// A restored store shows old values until the hosts' state has been read back in.
  bool is_store_restored(Nanoseconds time) const {
    return std::ranges::any_of(run_.history.store_restores, [&](const Interval& restore) {
      return restore.widen(0, kRejoinTime).overlaps({time, time});
    });
  }

  /// An unmanaged host is in the fleet without being in the status. A host that joins later is in
  /// neither.
  bool is_member(uint32_t host, const Interval& interval) const {
    const HostHistory& history = hosts_[host];
    const bool has_sample = !history.samples.empty() && history.samples[0].time <= interval.start;
    return history.get_rollout_exit_time() > interval.end &&
           (has_sample || (run_.history.find_outage(host, interval) == nullptr &&
                           run_.history.may_run(host, interval, [](Build build) {
                             return build == Build::kUnmanaged;
                           })));
  }

  Nanoseconds get_previous_status_time(Nanoseconds time) const {
    const auto current = status_times_.lower_bound(time);
    return current == status_times_.begin() ? -kNever : *std::prev(current);
  }

  /// An assignment was made between two statuses, so either of them may show its precondition. If
  /// the operator reversed a command between them, neither has to.
  void check_barriers(uint32_t host, const StageSample& previous, const StageSample& sample) {
    if (sample.assigned == previous.assigned) {
      return;
    }
    const Interval gap = {get_previous_status_time(sample.time), sample.time};
    const bool is_forward = sample.assigned > previous.assigned;
    if (std::ranges::any_of(run_.history.stage_commands, [&](const StageCommand& command) {
          return command.is_rollback == is_forward && gap.contains({command.time, command.time});
        })) {
      return;
    }
    // A host that returns without Geneve is at `legacy` whatever the fleet's stage.
    if (!is_forward &&
        run_.history.may_run(host, gap, [](Build build) { return !has_format(build, kGeneve); })) {
      return;
    }
    const auto is_blocking = [&](uint32_t other, Nanoseconds time) {
      const StageSample state = hosts_[other].get_sample(time);
      if (is_forward) {
        return (sample.assigned >= kCommitted || (sample.assigned == kSwitched && other == host)) &&
               state.confirmed + 1 < sample.assigned;
      }
      return sample.assigned <= kSwitched &&
             state.assigned > std::max<int>(sample.assigned + 1, kSwitched);
    };
    for (uint32_t other = 0; other < hosts_.size(); ++other) {
      if (is_member(other, gap) && is_blocking(other, gap.start) && is_blocking(other, gap.end)) {
        const StageSample state = hosts_[other].get_sample(gap.end);
        add_violation(host, sample.time,
                      fmt::format("assigned {} while {} was assigned {} and had confirmed {}",
                                  kStageNames[sample.assigned], run_.plan.hosts[other].name,
                                  kStageNames[state.assigned], kStageNames[state.confirmed]));
        return;
      }
    }
  }

  /// A host that was down ever since before a stage was assigned cannot have confirmed it.
  void check_confirmation(uint32_t host, size_t index) {
    const std::vector<StageSample>& samples = hosts_[host].samples;
    const StageSample& sample = samples[index];
    if (sample.confirmed <= samples[index - 1].confirmed) {
      return;
    }
    while (index > 0 && samples[index - 1].assigned >= sample.confirmed) {
      --index;
    }
    const Interval pending = {get_previous_status_time(samples[index].time), sample.time};
    for (const Outage& outage : hosts_[host].outages) {
      if (outage.interval.start > -kNever &&
          outage.interval.contains(pending.widen(kStopTime, kReconnectTime))) {
        add_violation(
            host, sample.time,
            fmt::format("shown as having confirmed {}, but down since {}",
                        kStageNames[sample.confirmed], format_time(run_, outage.interval.start)));
      }
    }
  }

  void check_saved_stage(uint32_t host, const SavedStage& saved) {
    const StageSample sample = hosts_[host].get_sample(saved.time);
    // Without epochs, the disk may hold any stage on the way from the confirmed one to a target.
    StageRange range = {std::min(sample.confirmed, sample.assigned),
                        std::max(sample.confirmed, sample.assigned)};
    for (const auto& [period, target] : hosts_[host].targets) {
      if (period.overlaps({sample.time, saved.time})) {
        range = {std::min(range.lowest, target), std::max(range.highest, target)};
      }
    }
    const bool is_stale =
        saved.epoch && sample.confirmed_epoch
            ? *saved.epoch < *sample.confirmed_epoch ||
                  (*saved.epoch == *sample.confirmed_epoch && !sample.is_confirmed_inferred &&
                   saved.stage != sample.confirmed)
            : saved.stage < range.lowest || saved.stage > range.highest;
    if (is_stale) {
      add_violation(host, saved.time,
                    fmt::format("its disk holds {} (epoch {}), but it confirmed {} (epoch {})",
                                kStageNames[saved.stage], saved.epoch.value_or(0),
                                kStageNames[sample.confirmed], sample.confirmed_epoch.value_or(0)));
    }
  }

  /// The stage that the disk held throughout `interval`, if the samples around it show one.
  std::optional<Stage> find_disk_stage(uint32_t host, const Interval& interval) const {
    const std::vector<DiskSample>& samples = hosts_[host].disk_samples;
    const auto before = std::ranges::partition_point(
        samples, [&](const DiskSample& sample) { return sample.interval.end <= interval.start; });
    const auto after = std::ranges::partition_point(
        samples, [&](const DiskSample& sample) { return sample.interval.start < interval.end; });
    if (before == samples.begin() || after == samples.end() ||
        hosts_[host].get_rollout_exit_time() <= interval.end ||
        std::prev(before)->epoch != after->epoch || std::prev(before)->stage != after->stage) {
      return std::nullopt;
    }
    return after->stage;
  }

  /// The barriers keep every host within one stage of any host above `switched`. A restored store
  /// can be wrong about both hosts, so this reads only their disks. Each assignment counts once.
  void check_disk_barriers(uint32_t host) {
    Nanoseconds last_above_legacy = -kNever;
    std::optional<uint64_t> reported_epoch;
    for (const DiskSample& sample : hosts_[host].disk_samples) {
      last_above_legacy = sample.stage > kLegacy ? sample.interval.start : last_above_legacy;
      // A host that returns without Geneve is at `legacy` whatever the fleet's stage.
      const bool has_lost_geneve =
          sample.stage == kLegacy &&
          run_.history.may_run(host, {last_above_legacy, sample.interval.end},
                               [](Build build) { return !has_format(build, kGeneve); });
      if (has_lost_geneve || hosts_[host].get_rollout_exit_time() <= sample.interval.end) {
        continue;
      }
      for (uint32_t other = 0; other < hosts_.size() && reported_epoch != sample.epoch; ++other) {
        const std::optional<Stage> stage = find_disk_stage(other, sample.interval);
        if (stage && *stage > kSwitched && *stage > sample.stage + 1) {
          reported_epoch = sample.epoch;
          add_violation(host, sample.interval.start,
                        fmt::format("its disk holds {} while the disk of {} holds {}",
                                    kStageNames[sample.stage], run_.plan.hosts[other].name,
                                    kStageNames[*stage]));
        }
      }
    }
  }

  const Run& run_;
  const std::vector<HostHistory>& hosts_;
  Findings& findings_;
  absl::btree_set<Nanoseconds> status_times_;
};

}  // namespace

void check_stage(const Run& run, Findings& findings) {
  StageChecker checker(run, findings);
  checker.check_hosts();
  checker.check_wire();
}

}  // namespace overlay::check
