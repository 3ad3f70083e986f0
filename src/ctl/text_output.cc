#include "ctl/text_output.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>

#include "inventory/mtu.h"
#include "protocol/stage.h"
#include "schema/rule.h"
#include "schema/rule_text.h"

namespace overlay::ctl {
namespace {

namespace api = schema::v1;
using Row = std::vector<std::string>;

constexpr size_t kMaxListedCount = 20;
constexpr const wire::FormatInfo& kNewFormatInfo = wire::kFormatInfo[wire::kNewFormat];

std::string format_table(const std::vector<Row>& rows) {
  std::vector<size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    absl::StripTrailingAsciiWhitespace(&line);
    text += line + "\n";
  }
  return text;
}

/// A heading and the first items, one on each line. Empty if there are no items.
template <typename Items, typename FormatItem>
std::string format_section(std::string_view heading, const Items& items, size_t total_count,
                           FormatItem format_item) {
  if (total_count == 0) {
    return {};
  }
  std::string text = fmt::format("{} ({}):\n", heading, total_count);
  for (int index = 0; index < std::min<int>(items.size(), kMaxListedCount); ++index) {
    text += fmt::format("  {}\n", format_item(items[index]));
  }
  if (const size_t count = std::min<size_t>(items.size(), kMaxListedCount); total_count > count) {
    text += fmt::format("  and {} more; see --json\n", total_count - count);
  }
  return text;
}

std::string format_blockers(std::string_view heading, const auto& blockers) {
  return format_section(heading, blockers, blockers.size(), [](const api::Blocker& blocker) {
    return fmt::format("{} ({}): {}", blocker.host(), blocker.reason(), blocker.detail());
  });
}

std::string format_reductions(const auto& reductions) {
  return format_section("Networks whose usable MTU falls", reductions, reductions.size(),
                        inventory::describe_mtu_reduction);
}

std::string format_path(const api::PathProblem& path) {
  return fmt::format("{} -> {}", path.source(), path.destination());
}

std::string format_findings(std::string_view heading, const auto& findings) {
  return format_section(heading, findings, findings.size(),
                        std::mem_fn(&api::PathFinding::summary));
}

std::string format_bad_path(const api::BadPathState& path) {
  return fmt::format("{} -> {}, {} from source port {}: {}{}", path.source(), path.destination(),
                     path.format(), path.source_port(), path.cause(),
                     path.path_mtu() != 0 ? fmt::format(", MTU {}", path.path_mtu()) : "");
}

std::string format_rule_warnings(const auto& warnings) {
  return format_section("Rules that are not enforced as written", warnings, warnings.size(),
                        std::mem_fn(&api::RuleWarning::summary));
}

std::string format_rule_verdict(const api::RuleVerdict& verdict, bool is_audited) {
  const api::RuleState& rule = verdict.rule();
  std::string cause = verdict.has_rule() ? fmt::format("by rule {} ({}: {})", rule.position(),
                                                       rule.id(), rule.summary())
                                         : "by default";
  if (verdict.basis() == "connection") {
    cause = "as a reply, " + cause;
  } else if (verdict.basis() == "exempt") {
    cause = "in every stateful network";
  } else if (verdict.basis() == "unjudged") {
    cause = "because the receiving host is unmanaged, and applies no rules";
  }
  return fmt::format(
      "{}: {} {}{}", verdict.flow(), verdict.is_allowed() ? "allowed" : "denied", cause,
      is_audited && !verdict.is_allowed() ? ", but delivered because the network audits" : "");
}

std::string format_problems(const api::FleetStatus& status) {
  std::vector<api::PathFinding> losses;
  std::vector<api::PathFinding> fallbacks;
  for (const api::PathFinding& finding : status.path_findings()) {
    (finding.symptom() == "fallback" ? fallbacks : losses).push_back(finding);
  }
  std::vector<std::string> errors;
  for (const api::HostState& host : status.hosts()) {
    if (!host.error().empty()) {
      errors.push_back(fmt::format("{}: {}", host.name(), host.error()));
    }
  }
  return format_findings("Paths that lose every frame", losses) +
         format_section("Hosts that are down or cut off from the controllers",
                        status.absent_hosts(), status.absent_hosts_size(), std::identity()) +
         format_section("Hosts that report an error", errors, errors.size(), std::identity()) +
         format_rule_warnings(status.rule_warnings()) +
         format_findings("Paths that fell back", fallbacks) +
         format_section("Bad underlay paths", status.bad_paths(), status.bad_path_count(),
                        format_bad_path);
}

std::string format_duration(uint64_t milliseconds) {
  return absl::FormatDuration(absl::Seconds(static_cast<int64_t>(milliseconds / 1000)));
}

std::string format_stage_table(const api::FleetStatus& status) {
  constexpr size_t kBarWidth = 30;
  std::vector<Row> rows = {{"STAGE", "TARGET", "PENDING", "CONFIRMED"}};
  for (const protocol::StageInfo& stage : protocol::kStageInfo) {
    size_t target_count = 0;
    size_t pending_count = 0;
    size_t confirmed_count = 0;
    for (const api::HostState& host : status.hosts()) {
      const bool is_assigned = host.is_managed() && host.assigned_stage() == stage.name;
      target_count += host.is_managed() && host.target() == stage.name ? 1 : 0;
      (host.is_confirmed() ? confirmed_count : pending_count) += is_assigned ? 1 : 0;
    }
    const size_t host_count = std::max(status.host_count(), 1U);
    rows.push_back({std::string(stage.name), std::to_string(target_count),
                    std::to_string(pending_count), std::to_string(confirmed_count),
                    std::string((confirmed_count * kBarWidth + host_count - 1) / host_count, '#')});
  }
  return format_table(rows);
}

std::string format_stage_range(const std::string& lowest, const std::string& highest) {
  return highest.empty() || lowest == highest ? lowest : lowest + ".." + highest;
}

std::string format_host_table(const api::FleetStatus& status) {
  std::vector<Row> rows = {
      {"HOST", "ADDRESS", "RACK", "CONNECTION", "FORMATS", "MAY BE", "TARGET", "EPOCH", "ERROR"}};
  for (const api::HostState& host : status.hosts()) {
    const std::string connection = host.is_connected() ? "connected" : "absent";
    const std::string unmanaged_kind = fmt::format(
        "{}{}", host.is_exempt() ? "exempt" : "unmanaged", host.is_adopted() ? ",adopted" : "");
    rows.push_back({host.name(), host.address(), host.rack(),
                    host.is_managed() ? connection : unmanaged_kind,
                    fmt::to_string(fmt::join(host.formats(), ",")),
                    format_stage_range(host.lowest_stage(), host.highest_stage()), host.target(),
                    std::to_string(host.epoch()), host.error()});
  }
  return format_table(rows);
}

}  // namespace

std::string escape_control_characters(const std::string& text) {
  std::string escaped;
  for (const char character : text) {
    if (absl::ascii_iscntrl(character) && character != '\n') {
      escaped += fmt::format("\\x{:02x}", static_cast<uint8_t>(character));
    } else {
      escaped += character;
    }
  }
  return escaped;
}

std::string format_change(const api::ChangeResponse& response) {
  std::string text = fmt::format("{}{}\n{}", response.is_dry_run() ? "dry run: " : "",
                                 response.summary(), format_reductions(response.mtu_reductions()));
  for (const std::string& warning : response.warnings()) {
    text += fmt::format("warning: {}\n", warning);
  }
  return text;
}

std::string format_status(const api::FleetStatus& status, bool lists_hosts) {
  const auto unmanaged_count =
      std::ranges::count(status.hosts(), false, &api::HostState::is_managed);
  const auto exempt_count = std::ranges::count_if(status.hosts(), &api::HostState::is_exempt);
  std::vector<Row> rows = {
      {"Fleet", fmt::format("stage {}, target {}{}",
                            format_stage_range(status.stage(), status.highest_stage()),
                            format_stage_range(status.lowest_target(), status.highest_target()),
                            status.is_finalized() ? ", finalized" : "")},
      {"Hosts", fmt::format("{} of {} connected, {} unmanaged{}", status.connected_host_count(),
                            status.host_count(), unmanaged_count,
                            exempt_count > 0 ? fmt::format(" ({} exempt)", exempt_count) : "")},
      {"Inventory",
       fmt::format("revision {}; networks: {}, VMs: {}, moving: {}, quarantined VNIs: {}",
                   status.revision(), status.network_count(), status.vm_count(),
                   status.moving_vms_size(), status.quarantined_vnis_size())}};
  if (const api::WaveStatus& rollout = status.rollout(); rollout.wave_count() > 0) {
    rows.push_back(
        {"Rollout", fmt::format("{}: to {}, wave {} of {} ({}), baked {} of {}", rollout.state(),
                                rollout.target(), rollout.wave_number(), rollout.wave_count(),
                                rollout.wave_name(), format_duration(rollout.baked_ms()),
                                format_duration(rollout.bake_ms()))});
    if (!rollout.reason().empty()) {
      rows.push_back({"", rollout.reason()});
    }
  }
  if (!status.is_store_available()) {
    rows.push_back({"Warning", "etcd is unavailable; this is the controller's last known state"});
    rows.push_back({"", status.store_error()});
  }
  if (status.is_recovering()) {
    rows.push_back(
        {"Warning", "the store was restored; stages are being read back from the hosts"});
  }
  if (status.awaited_hosts_size() > 0) {
    rows.push_back({"Warning", fmt::format("etcd may have been restored; export, new networks and "
                                           "steps up wait for {} absent hosts, such as {}",
                                           status.awaited_hosts_size(), status.awaited_hosts(0))});
    rows.push_back({"", "if it was not restored, run overlayctl confirm-store"});
  }
  if (status.is_inventory_stale()) {
    rows.push_back({"Warning", "the store was restored; apply the current inventory file"});
  }
  std::string text = format_table(rows) + "\n" + format_stage_table(status) + "\n";
  text += lists_hosts ? format_host_table(status) + "\n" : "";
  text += format_problems(status);
  text += format_blockers("VM moves wait for hosts", status.move_blockers());
  if (!status.blockers().empty()) {
    return text + format_blockers("Waiting for hosts", status.blockers());
  }
  if (!status.is_settled()) {
    return text + "Some managed hosts have not reached their target.\n";
  }
  return text + "Every managed host has confirmed its target.\n" +
         format_blockers("Hosts that would block stage " + status.next_stage(),
                         status.next_stage_blockers());
}

std::string format_preflight(const api::PreflightReport& report) {
  std::vector<Row> waves = {{"WAVE", "NAME", "STAGE", "HOSTS"}};
  for (const api::PlannedWave& wave : report.waves()) {
    waves.push_back({std::to_string(waves.size()), wave.name(), wave.stage(),
                     std::to_string(wave.host_count())});
  }
  std::string text = report.waves().empty()
                         ? "No wave is needed: every target is at or above that stage.\n"
                         : format_table(waves);
  text += fmt::format("\nProbed {} of the {} ordered host pairs that share a network.\n",
                      report.probed_pair_count(), report.pair_count());
  if (report.adopted_host_count() != 0) {
    text += fmt::format("The waves adopt {} hosts.\n", report.adopted_host_count());
  }
  for (const api::Blocker& host : report.unadoptable_hosts()) {
    text += fmt::format("\nHost {} cannot be adopted: {}\n", host.host(), host.detail());
  }
  text += format_blockers("Hosts that did not probe", report.unprobed_hosts());
  text += format_section("Unmanaged hosts, whose paths are not probed", report.unmanaged_hosts(),
                         report.unmanaged_hosts_size(), std::identity());
  text += format_section(fmt::format("Hosts that lack {}", kNewFormatInfo.title),
                         report.hosts_without_geneve(), report.hosts_without_geneve_size(),
                         std::identity());
  text += format_findings("Failing paths", report.path_findings());
  text += format_section(fmt::format("Pairs on which {} (UDP port {}) is blocked",
                                     kNewFormatInfo.title, kNewFormatInfo.udp_port),
                         report.blocked_pairs(), report.blocked_pair_count(), format_path);
  text += format_section("Pairs that answer in no format", report.unreachable_pairs(),
                         report.unreachable_pair_count(), format_path);
  text += format_section(fmt::format("Paths too narrow for their VMs in {}", kNewFormatInfo.title),
                         report.narrow_paths(), report.narrow_path_count(),
                         [](const api::PathProblem& path) {
                           return fmt::format("{}: MTU {}", format_path(path), path.path_mtu());
                         });
  text += format_reductions(report.mtu_reductions());
  if (!report.mtu_reductions().empty()) {
    text += fmt::format("An underlay MTU of {} avoids every reduction.\n",
                        report.required_underlay_mtu());
  } else if (report.is_ready()) {
    text += "No problem found on the probed paths.\n";
  }
  return text;
}

std::string format_trace(const api::TraceResponse& response) {
  const bool is_one_way = response.is_allowed_by_policy() && response.are_replies_denied();
  std::vector<Row> rows = {
      {"Network", fmt::format("{} (VNI {})", response.network(), response.vni())},
      {"VMs", fmt::format("{} -> {}", response.source_vm(), response.destination_vm())},
      {"Hosts", fmt::format("{} -> {}", response.source_host(), response.destination_host())},
      {"Verdict",
       response.verdict() + (is_one_way ? ", but no connection can open: the rules deny the "
                                          "replies, or ARP or neighbor discovery"
                                        : "")}};
  if (response.has_request()) {
    rows.push_back({"Packet", format_rule_verdict(response.request(), response.is_audited())});
  } else {
    rows.push_back({"Policy", response.is_allowed_by_policy() ? "allow" : "deny"});
  }
  if (response.has_reply()) {
    rows.push_back({"Reply", format_rule_verdict(response.reply(), response.is_audited())});
  }
  if (response.outer_source_port() == 0) {
    return format_table(rows);
  }
  rows.push_back(
      {"Lane",
       fmt::format("{} (outer source port {}){}", response.lane(), response.outer_source_port(),
                   response.is_non_ip() ? ", for non-IP frames: set 'ip' on both "
                                          "VMs to trace IP packets"
                                        : "")});
  rows.push_back({"Format", response.format().empty() ? "none yet" : response.format()});
  for (const api::TraceResponse::Lease& lease : response.leases()) {
    const std::string remaining =
        lease.remaining_ms() > 0 ? fmt::format("{} ms left", lease.remaining_ms()) : "none";
    rows.push_back({"Lease", fmt::format("{}: {}{}", lease.format(), remaining,
                                         lease.is_unreachable() ? ", requests unanswered" : "")});
  }
  rows.push_back({"Path MTU", response.path_mtu() == 0
                                  ? "not measured"
                                  : fmt::format("{} (inner IP MTU {})", response.path_mtu(),
                                                response.inner_mtu())});
  if (response.round_trip_us() != 0) {
    rows.push_back({"Round trip", fmt::format("{} us", response.round_trip_us())});
  }
  for (const api::BadPathState& path : response.bad_paths()) {
    rows.push_back({"Bad path", format_bad_path(path)});
  }
  return format_table(rows);
}

std::string format_tag_names(const api::TagNameList& list) {
  std::vector<Row> rows = {{"NAME", "VALUE"}};
  for (const schema::TagName& tag : list.tag_names()) {
    rows.push_back({tag.name(), std::to_string(tag.value())});
  }
  return format_table(rows);
}

std::string format_rule_list(const api::RuleList& list, bool has_counters) {
  const auto format_count = [&](uint64_t count) {
    return has_counters ? std::to_string(count) : "-";
  };
  std::vector<Row> rows = {{"POSITION", "ID", "FRAMES", "RULE", "NAME"}};
  for (const api::RuleState& rule : list.rules()) {
    rows.push_back({std::to_string(rule.position()), rule.id(), format_count(rule.frame_count()),
                    rule.summary(), rule.rule().name()});
  }
  rows.push_back({"", schema::format_rule_id(schema::kDefaultRuleId),
                  format_count(list.default_frame_count()),
                  schema::describe_default(list.is_default_deny())});
  return fmt::format("Network {} is {}{}.\n", list.network(),
                     list.is_stateful() ? "stateful" : "stateless",
                     list.is_audited() ? " and audits: denied frames are delivered" : "") +
         format_table(rows) + format_rule_warnings(list.warnings()) +
         format_blockers("Hosts whose frames are not counted", list.silent_hosts());
}

std::string format_denied_frames(const api::DeniedFrameList& list) {
  std::vector<Row> rows = {
      {"TIME", "HOST", "SOURCE", "DESTINATION", "FLOW", "RESULT", "ID", "RULE"}};
  for (const api::DeniedFrameList::Frame& frame : list.frames()) {
    rows.push_back({frame.time(), frame.host(), frame.source_vm(), frame.destination_vm(),
                    frame.flow(), frame.is_audited() ? "audited" : "dropped", frame.rule_id(),
                    frame.cause()});
  }
  return format_table(rows) + format_blockers("Hosts that did not answer", list.silent_hosts());
}

std::string format_audit_log(const api::AuditLog& log) {
  std::vector<Row> rows = {{"SEQUENCE", "TIME", "ACTOR", "ACTION", "DETAIL"}};
  for (const api::AuditEvent& event : log.events()) {
    rows.push_back({std::to_string(event.sequence()), event.time(), event.actor(), event.action(),
                    event.detail()});
  }
  return format_table(rows);
}

}  // namespace overlay::ctl
