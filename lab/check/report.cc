#include "lab/check/report.h"

#include "lab/check/checkers.h"
#include "lab/check/max_delay.h"
#include "lab/check/metrics.h"
#include "lab/check/tolerances.h"

namespace overlay::check {
namespace {

constexpr int kReportVersion = 1;
constexpr std::array<std::string_view, 7> kPromiseNames = {
    "format", "isolation", "order", "stage", "size", "no outage", "containment"};
constexpr size_t kMaxExcusedDetailCount = 30;
constexpr size_t kMaxPrintedDetailCount = 6;

/// Frames that arrived from another host without a wire record, so that nothing checked their tags.
uint64_t count_unrecorded_frames(const Run& run) {
  uint64_t count = 0;
  for (const Channel& channel : run.plan.channels) {
    const ChannelEvidence& evidence = run.evidence.channels[channel.index];
    const HostList sources = run.history.find_hosts(channel.source_vm, Interval());
    if (channel.destination_vm == kNoIndex ||
        std::ranges::find_first_of(
            sources, run.history.find_hosts(channel.destination_vm, Interval())) != sources.end()) {
      continue;
    }
    SequenceSet unrecorded = evidence.get_reception(channel.destination_vm).received;
    for (const Track& track : evidence.tracks) {
      unrecorded.remove_all(track.sequences);
    }
    count += unrecorded.count();
  }
  return count;
}

/// A declared flood is expected to fill its receivers' queues, and must cost other streams nothing.
bool is_flooded(const Run& run, uint32_t host, const Interval& interval) {
  return std::ranges::any_of(run.plan.channels, [&](const Channel& channel) {
    return channel.exceeds_capacity &&
           std::ranges::any_of(
               run.evidence.channels[channel.index].tracks, [&](const Track& track) {
                 return track.destination_host == host && track.interval.overlaps(interval);
               });
  });
}

uint64_t count_overload_drops(const Run& run) {
  uint64_t count = 0;
  for (uint32_t host = 0; host < run.history.hosts.size(); ++host) {
    for (const ReceiveOverflow& overflow : run.history.hosts[host].receive_overflows) {
      if (run.history.is_overload(host, overflow) && !is_flooded(run, host, overflow.interval)) {
        count += overflow.packet_count;
      }
    }
  }
  return count;
}

std::vector<std::string> find_void_reasons(const Run& run, const Accounting& accounting,
                                           Nanoseconds scheduling_room) {
  const Evidence& evidence = run.evidence;
  std::vector<std::string> reasons;
  const auto add_if_any = [&](uint64_t count, std::string_view description) {
    if (count > 0) {
      reasons.push_back(fmt::format("{} {}", count, description));
    }
  };
  add_if_any(evidence.fabric_overflow_count, "packets overflowed the fabric");
  add_if_any(evidence.guest_overflow_count, "frames overflowed the guests' own sockets");
  add_if_any(count_overload_drops(run), "packets overflowed hosts' receive queues without a fault");
  if (evidence.malformed_packet_count == 0) {
    add_if_any(count_unrecorded_frames(run), "frames passed between hosts without a wire record");
  }
  if (evidence.max_link_delay > kMaxPacketLifetime) {
    reasons.push_back(fmt::format(
        "a link between machines queued a packet for {} ms, longer than a packet's lifetime",
        evidence.max_link_delay / kMillisecond));
  }
  if (scheduling_room > kMaxSchedulingRoom) {
    reasons.push_back(
        fmt::format("a frame needed {} ms of room for scheduling", scheduling_room / kMillisecond));
  }
  add_if_any(evidence.lost_event_count, "too-big events were not read in time");
  add_if_any(evidence.unconnected_vms.size(), "guests never connected to their hosts");
  add_if_any(std::ranges::count_if(run.plan.channels,
                                   [&](const Channel& channel) {
                                     return !run.history.vms[channel.source_vm].presences.empty() &&
                                            evidence.channels[channel.index].transmissions.empty();
                                   }),
             "channels are in no generator's result");
  const uint64_t offered_count = accounting.sent_count + accounting.shortfall_count;
  if (accounting.shortfall_count > kMaxShortfall * offered_count) {
    reasons.push_back(fmt::format(
        "{} of {} frames were not sent, because a ring was full or a generator was late (by up to "
        "{} ms)",
        accounting.shortfall_count, offered_count, evidence.max_generator_lag / kMillisecond));
  }
  if (accounting.delivered_count == 0) {
    reasons.emplace_back("no frame was delivered");
  }
  return reasons;
}

/// The lowest stage that a host of the fleet last confirmed.
Stage get_final_stage(const History& history) {
  Stage stage = kContracted;
  for (const HostHistory& host : history.hosts) {
    if (host.get_rollout_exit_time() == kNever) {
      stage = std::min(stage, host.samples.empty() ? kLegacy : host.samples.back().confirmed);
    }
  }
  return stage;
}

/// Describes the largest groups of excused frames, so that a reader can judge the excuses.
std::vector<std::string> describe_excused_loss(const Run& run, const Accounting& accounting) {
  absl::btree_multimap<uint64_t, const MissingFrames*, std::greater<>> groups;
  for (const MissingFrames& frames : accounting.missing) {
    if (frames.explanation.fate == Fate::kExcused) {
      groups.emplace(frames.sequences.count(), &frames);
    }
  }
  std::vector<std::string> descriptions;
  for (const auto& [count, frames] : groups) {
    if (descriptions.size() < kMaxExcusedDetailCount) {
      descriptions.push_back(describe_frames(run, *frames->channel, frames->receiver,
                                             frames->sequences, frames->explanation.cause));
    }
  }
  return descriptions;
}

void add_frame_counts(const Run& run, const Accounting& accounting, Json& report) {
  absl::btree_map<Fate, uint64_t> fate_counts;
  std::map<std::string, uint64_t> excused_counts;
  for (const MissingFrames& frames : accounting.missing) {
    fate_counts[frames.explanation.fate] += frames.sequences.count();
    if (frames.explanation.fate == Fate::kExcused) {
      excused_counts[std::string(frames.explanation.cause)] += frames.sequences.count();
    }
  }
  std::map<std::string, uint64_t> signal_counts;
  uint64_t signal_count = 0;
  uint64_t ecn_change_count = 0;
  for (const ChannelEvidence& channel : run.evidence.channels) {
    for (const auto& [vm, reception] : channel.receptions) {
      for (const auto& [ecn, sequences] : reception.ecn_changes) {
        ecn_change_count += sequences.count();
      }
    }
    for (const Signals& signals : channel.signals) {
      const uint64_t count = signals.signalled.count();
      signal_counts[signals.is_suspected ? "suspected" : std::to_string(signals.ip_mtu)] += count;
      signal_count += signals.is_suspected ? 0 : count;
    }
  }
  const Evidence& evidence = run.evidence;
  const double seconds =
      std::max(static_cast<double>(evidence.stop_time - evidence.origin) / kSecond, 1e-3);
  const uint64_t skipped_count = accounting.shortfall_count + accounting.excused_skip_count;
  report.update({
      {"traffic_seconds", seconds},
      {"offered_fps", std::llround((accounting.sent_count + skipped_count) / seconds)},
      {"frames_sent", accounting.sent_count},
      {"frames_short_of_rate", accounting.shortfall_count},
      {"frames_skipped_in_outage", accounting.excused_skip_count},
      {"frames_expected", accounting.expected_count},
      {"frames_delivered", accounting.delivered_count},
      {"frames_refused", fate_counts[Fate::kRefused]},
      {"frames_filtered", fate_counts[Fate::kFiltered]},
      {"frames_without_vm", fate_counts[Fate::kNoVm]},
      {"excused_loss", fate_counts[Fate::kExcused]},
      {"excused_loss_by_fault", excused_counts},
      {"excused_loss_details", describe_excused_loss(run, accounting)},
      {"too_big_signals", signal_count},
      {"too_big_signals_by_mtu", signal_counts},
      {"ecn_changes", ecn_change_count},
      {"frames_by_format",
       {{"vxlan", evidence.tenant_packet_counts[kVxlan]},
        {"geneve", evidence.tenant_packet_counts[kGeneve]}}},
      {"control_packets", evidence.control_packet_count},
      {"generator_max_lag_ms", static_cast<double>(evidence.max_generator_lag) / kMillisecond},
      {"generator_cpu_seconds", evidence.generator_cpu_seconds},
  });
}

/// Nothing records which frames and control messages an overflow dropped, so after one a missing
/// frame or signal, or a late one, proves nothing. Nor does a closed format after a packet outlived
/// its lifetime between two machines. Every other violation still does.
bool has_proven_violation(const Run& run, const Findings& findings) {
  const bool has_expired_packet = run.evidence.max_link_delay > kMaxPacketLifetime;
  const bool has_overflow = has_expired_packet || run.evidence.fabric_overflow_count > 0 ||
                            run.evidence.guest_overflow_count > 0 || count_overload_drops(run) > 0;
  for (size_t index = 0; index < kViolationCount; ++index) {
    const auto violation = static_cast<Violation>(index);
    const bool is_loss = violation == kUnexplainedLoss || violation == kSilentTooBig ||
                         violation == kUncontainedDelay ||
                         (violation == kFormatMismatch && has_expired_packet);
    if (findings.get_count(violation) > 0 && !(is_loss && has_overflow)) {
      return true;
    }
  }
  return false;
}

void add_violations(const Findings& findings, Json& report) {
  std::array<uint64_t, kPromiseNames.size()> promise_counts = {};
  report["details"] = Json::object();
  for (size_t index = 0; index < kViolationCount; ++index) {
    const auto violation = static_cast<Violation>(index);
    const std::string name(kViolationInfo[index].name);
    report["violations"][name] = findings.get_count(violation);
    promise_counts[kViolationInfo[index].promise - 1] += findings.get_count(violation);
    for (const auto& [time, text] : findings.get_details(violation)) {
      report["details"][name].push_back(text);
    }
  }
  for (size_t index = 0; index < promise_counts.size(); ++index) {
    report["promises"][fmt::format("P{}", index + 1)] = promise_counts[index] == 0;
  }
}

std::string format_promise(const Json& report, size_t promise) {
  const bool has_held = report["promises"][fmt::format("P{}", promise)];
  const std::string_view failure = report["verdict"] == "void" ? "not judged" : "VIOLATED";
  std::string text = fmt::format("P{} {:<11} {}\n", promise, kPromiseNames[promise - 1],
                                 has_held ? "held" : failure);
  for (const ViolationInfo& info : kViolationInfo) {
    const std::string name(info.name);
    if (info.promise != promise || report["violations"][name] == 0) {
      continue;
    }
    text += fmt::format("  {}: {}\n", name, report["violations"][name].dump());
    const Json& details = report["details"][name];
    for (size_t index = 0; index < std::min(details.size(), kMaxPrintedDetailCount); ++index) {
      text += fmt::format("    {}\n", details[index].get<std::string>());
    }
  }
  return text;
}

}  // namespace

Json judge_run(const Plan& plan, History history, const Evidence& evidence) {
  shorten_outages(plan, evidence, history);
  const Run run = {plan, history, evidence};
  const MtuModel mtu_model(run);
  const FaultLog fault_log(run);
  const Accounting accounting = account_for_frames(run, fault_log, mtu_model);
  Findings findings(run);
  check_format(accounting, findings);
  check_isolation(run, findings);
  check_order(run, findings);
  check_stage(run, findings);
  check_size(run, fault_log, mtu_model, accounting, findings);
  check_delivery(run, mtu_model, accounting, findings);
  check_ecn(run, findings);
  const Nanoseconds scheduling_room = check_delay(run, fault_log, findings);

  Json report = measure_timing(run);
  add_max_delay(run, report);
  report.update({{"version", kReportVersion},
                 {"hosts", plan.hosts.size()},
                 {"vms", plan.vms.size()},
                 {"networks", plan.networks.size()},
                 {"channels", plan.channels.size()},
                 {"scheduling_room_ms", static_cast<double>(scheduling_room) / kMillisecond},
                 {"origin_ns", evidence.origin},
                 {"final_stage", kStageNames[get_final_stage(history)]},
                 {"void_reasons", find_void_reasons(run, accounting, scheduling_room)}});
  add_frame_counts(run, accounting, report);
  add_violations(findings, report);
  report["verdict"] = has_proven_violation(run, findings) ? "failed"
                      : report["void_reasons"].empty()    ? "passed"
                                                          : "void";
  return report;
}

std::string format_report(const Json& report) {
  const auto get_text = [&](const char* key) { return report[key].dump(); };
  std::string text = fmt::format(
      "{} hosts, {} VMs, {} frames/s, final stage {}\n"
      "{} frames sent for {} receptions: {} delivered, {} refused as too big, {} filtered, {} "
      "without a VM, {} lost to faults {}\n",
      get_text("hosts"), get_text("vms"), get_text("offered_fps"),
      report["final_stage"].get<std::string>(), get_text("frames_sent"),
      get_text("frames_expected"), get_text("frames_delivered"), get_text("frames_refused"),
      get_text("frames_filtered"), get_text("frames_without_vm"), get_text("excused_loss"),
      get_text("excused_loss_by_fault"));
  if (report["frames_short_of_rate"] != 0) {
    text += fmt::format("{} frames were due on live hosts but not sent\n",
                        get_text("frames_short_of_rate"));
  }
  for (size_t promise = 1; promise <= kPromiseNames.size(); ++promise) {
    text += format_promise(report, promise);
  }
  for (const char* key : {"switch_extra_delay_us", "steady_extra_delay_us", "upgrade_gap_us",
                          "restart_delay_ms", "new_vm_reachable_ms", "moved_vm_reachable_ms"}) {
    if (report.contains(key) && report[key]["samples"] != 0) {
      const Json& summary = report[key];
      text += fmt::format("{}: p50 {:.0f}, p99 {:.0f}, p99.9 {:.0f}, max {:.0f} ({} samples)\n",
                          key, summary["p50"].get<double>(), summary["p99"].get<double>(),
                          summary["p999"].get<double>(), summary["max"].get<double>(),
                          summary["samples"].dump());
    }
  }
  text += fmt::format("fault_free_delay_ms: max {:.1f}; scheduling_room_ms: max {:.1f}\n",
                      report["fault_free_delay_ms"].get<double>(),
                      report["scheduling_room_ms"].get<double>());
  if (report.contains("rollback_ms")) {
    text += fmt::format("rollback_ms: {:.1f}\n", report["rollback_ms"].get<double>());
  }
  for (const Json& reason : report["void_reasons"]) {
    text += fmt::format("void: {}\n", reason.get<std::string>());
  }
  return text + fmt::format("verdict: {}\n", report["verdict"].get<std::string>());
}

}  // namespace overlay::check
