#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "lab/check/history.h"
#include "lab/check/tolerances.h"

namespace overlay::check {
namespace {

using traffic::find_choice;

constexpr std::array<std::string_view, 4> kOutageCauses = {"kill", "power_loss", "stop", "pause"};

/// Ends the last period when `change` ends, and starts the next one when `change` starts.
template <typename Value>
void add_period(std::vector<Period<Value>>& periods, const Interval& change, Value value) {
  if (!periods.empty()) {
    periods.back().interval.end = change.end;
  }
  periods.push_back({{change.start, kNever}, std::move(value)});
}

/// Applies records in the order of their times.
class HistoryBuilder {
 public:
  explicit HistoryBuilder(const Plan& plan) : plan_(plan) {
    history_.hosts.resize(plan.hosts.size());
    for (const traffic::Vm& vm : plan.vms) {
      VmHistory& history = history_.vms.emplace_back();
      history.locations = {{{}, vm.host}};
      history.tags = {{{}, vm.tags}};
      if (vm.is_present) {
        history.presences = {{{-kNever, -kNever}}};
      }
    }
  }

  void add_record(const Json& record) {
    traffic::reject_unknown_keys(record, "a record",
                                 {"type",
                                  "time_ns",
                                  "end_ns",
                                  "note",
                                  "host",
                                  "hosts",
                                  "sources",
                                  "destinations",
                                  "vm",
                                  "build",
                                  "cause",
                                  "format",
                                  "delay_ms",
                                  "tags",
                                  "stage",
                                  "assigned",
                                  "confirmed",
                                  "epoch",
                                  "confirmed_epoch",
                                  "packet_count",
                                  "ecn",
                                  "is_partial",
                                  "drops_arp",
                                  "samples",
                                  "started_ns",
                                  "probability",
                                  "is_previous_release"});
    const std::string type = record.at("type");
    const Interval interval = {record.at("time_ns"),
                               find_number<Nanoseconds>(record, "end_ns").value_or(kNever)};
    if (std::ranges::find(PairFault::kTypeNames, type) != PairFault::kTypeNames.end()) {
      add_pair_fault(type, record, interval);
    } else if (type == "mtu_change") {
      history_.mtu_changes.push_back(interval);
    } else if (type == "path_delay") {
      history_.max_path_delay = read_delay(record);
    } else if (type == "scheduling_delay") {
      add_scheduling_delays(record);
    } else if (type == "store_restored") {
      history_.store_restores.push_back(interval);
    } else if (type == "stage_command") {
      add_stage_command(record, interval.start);
    } else if (type == "upgrade" || type == "controller_fault") {
      const HostSet hosts = read_hosts(record, "hosts");
      for (uint32_t index = 0; index < hosts.size(); ++index) {
        HostHistory& host = history_.hosts[index];
        if (hosts[index]) {
          (type == "upgrade" ? host.upgrades : host.controller_faults).push_back(interval);
        }
      }
    } else if (type != "note" && !add_vm_record(type, record, interval) &&
               !add_host_record(type, record, interval)) {
      throw common::InputError(fmt::format("'{}' is not a record type", type));
    }
  }

  History take_history() {
    for (const traffic::Vm& vm : plan_.vms) {
      if (vm.is_present && history_.hosts[vm.host].builds.empty()) {
        throw common::InputError(fmt::format("host '{}' runs VM '{}' but has no host_live record",
                                             plan_.hosts[vm.host].name, vm.name));
      }
    }
    for (VmHistory& vm : history_.vms) {
      for (const auto& [period, host] : vm.locations) {
        vm.way_periods.push_back({period.widen(0, rule::kMoveDuration), host});
      }
    }
    return std::move(history_);
  }

 private:
  template <typename Number>
  static std::optional<Number> find_number(const Json& record, const char* key) {
    return record.contains(key) && !record[key].is_null() ? std::optional(record[key].get<Number>())
                                                          : std::nullopt;
  }

  template <typename Choice, typename Names>
  static Choice read_choice(const Json& record, const char* key, const Names& names) {
    return static_cast<Choice>(find_choice(names, record.at(key).get<std::string>(), key));
  }

  static Stage read_stage(const Json& record, const char* key) {
    return read_choice<Stage>(record, key, kStageNames);
  }

  HostSet read_hosts(const Json& record, const char* key) const {
    HostSet hosts(plan_.hosts.size(), !record.contains(key));
    for (const Json& name : record.value(key, Json::array())) {
      hosts[plan_.host_names.get_index(name)] = true;
    }
    return hosts;
  }

  static Nanoseconds read_delay(const Json& record) {
    return static_cast<Nanoseconds>(record.at("delay_ms").get<double>() * kMillisecond);
  }

  void add_scheduling_delays(const Json& record) {
    DelaySeries& series = history_.scheduling_delays.emplace_back();
    series.hosts = read_hosts(record, "hosts");
    for (const Json& sample : record.at("samples")) {
      series.samples.push_back({{sample.at(0), sample.at(1)}, sample.at(2)});
    }
  }

  void add_pair_fault(const std::string& type, const Json& record, const Interval& interval) {
    PairFault fault = {
        static_cast<PairFault::Type>(find_choice(PairFault::kTypeNames, type, "type")), interval,
        read_hosts(record, "sources"), read_hosts(record, "destinations")};
    fault.is_partial = record.value("is_partial", false);
    fault.probability = record.value("probability", 1.0);
    fault.drops_arp = record.value("drops_arp", false);
    if (fault.type == PairFault::kPortFilter) {
      fault.format = read_choice<Format>(record, "format", kFormatNames);
    } else if (fault.type == PairFault::kDelay) {
      fault.delay = read_delay(record);
    } else if (fault.type == PairFault::kEcnMarking) {
      fault.ecn = read_choice<wire::Ecn>(record, "ecn", traffic::kEcnNames);
    }
    (fault.type == PairFault::kEcnMarking ? history_.ecn_markings : history_.pair_faults)
        .push_back(std::move(fault));
  }

  void add_stage_command(const Json& record, Nanoseconds time) {
    StageCommand command = {time, read_stage(record, "stage"), read_hosts(record, "hosts")};
    for (uint32_t host = 0; host < command.hosts.size(); ++host) {
      if (auto& targets = history_.hosts[host].targets; command.hosts[host]) {
        command.is_rollback |= command.stage < targets.back().value;
        add_period(targets, {time, time}, command.stage);
      }
    }
    history_.stage_commands.push_back(std::move(command));
  }

  bool add_vm_record(const std::string& type, const Json& record, const Interval& interval) {
    const auto get_vm = [&]() -> VmHistory& {
      return history_.vms[plan_.vm_names.get_index(record.at("vm"))];
    };
    if (type == "guest_stall") {
      get_vm().stalls.push_back(interval);
    } else if (type == "guest_stopped") {
      get_vm().downtimes.push_back(interval);
    } else if (type == "vm_added") {
      get_vm().presences.push_back({interval});
    } else if (type == "vm_removed") {
      if (get_vm().presences.empty()) {
        throw common::InputError(fmt::format("VM {} was never present", record["vm"].dump()));
      }
      get_vm().presences.back().removal_time = interval.start;
    } else if (type == "vm_moved") {
      add_period(get_vm().locations, interval, plan_.host_names.get_index(record.at("host")));
      get_vm().moves.push_back(interval);
    } else if (type == "tags_changed") {
      add_period(get_vm().tags, interval, record.at("tags").get<Tags>());
    } else {
      return false;
    }
    return true;
  }

  bool add_host_record(const std::string& type, const Json& record, const Interval& interval) {
    const Nanoseconds time = interval.start;
    const auto get_host = [&]() -> HostHistory& {
      return history_.hosts[plan_.host_names.get_index(record.at("host"))];
    };
    if (type == "host_live") {
      add_live_record(get_host(), read_choice<Build>(record, "build", kBuildNames),
                      record.value("is_previous_release", false), time);
    } else if (type == "host_down") {
      std::vector<Outage>& outages = get_host().outages;
      if (!outages.empty()) {
        outages.back().interval.end = std::min(outages.back().interval.end, time);
      }
      outages.push_back(
          {{time, kNever},
           std::string(kOutageCauses[read_choice<size_t>(record, "cause", kOutageCauses)])});
    } else if (type == "stage_sample") {
      add_sample(get_host().samples, record, time);
    } else if (type == "saved_stage") {
      get_host().saved_stages.push_back(
          {time, read_stage(record, "stage"), find_number<uint64_t>(record, "epoch")});
    } else if (type == "disk_sample") {
      get_host().disk_samples.push_back(
          {interval, read_stage(record, "stage"), record.at("epoch")});
    } else if (type == "receive_overflow") {
      get_host().receive_overflows.push_back({interval, record.at("packet_count")});
    } else if (type == "host_stack") {
      get_host().stack_packet_count += record.at("packet_count").get<uint64_t>();
    } else if (type == "host_evicted") {
      get_host().eviction_time = time;
    } else if (type == "host_exempted") {
      get_host().exemption_time = std::min(get_host().exemption_time, time);
    } else {
      return false;
    }
    return true;
  }

  static void add_sample(std::vector<StageSample>& samples, const Json& record, Nanoseconds time) {
    StageSample sample = {time, read_stage(record, "assigned"), kLegacy,
                          find_number<uint64_t>(record, "confirmed_epoch")};
    if (!record.at("confirmed").get<std::string>().empty()) {
      sample.confirmed = read_stage(record, "confirmed");
    } else if (!samples.empty() && samples.back().confirmed_epoch == sample.confirmed_epoch) {
      sample.confirmed = samples.back().confirmed;
      sample.is_confirmed_inferred = samples.back().is_confirmed_inferred;
    } else {
      // The host confirmed an assignment between two polls: at best the step before this one.
      const Stage previous = samples.empty() ? kLegacy : samples.back().confirmed;
      sample.confirmed =
          static_cast<Stage>(std::clamp<int>(previous, sample.assigned - 1, sample.assigned + 1));
      sample.is_confirmed_inferred = true;
    }
    samples.push_back(sample);
  }

  static void add_live_record(HostHistory& host, Build build, bool is_previous_release,
                              Nanoseconds time) {
    // The new build took over at some time during the outage or the upgrade.
    Interval change = {time, time};
    if (!host.outages.empty() && host.outages.back().interval.end == kNever) {
      host.outages.back().interval.end = time;
      change = {host.outages.back().interval.start, host.outages.back().interval.start};
    } else if (host.builds.empty()) {
      host.outages.push_back({{-kNever, time}, "start"});
      change.start = -kNever;
    }
    // An adoption can span a crash or a handover.
    for (const Interval& upgrade : host.upgrades) {
      if (upgrade.end >= time) {
        change = {std::min(change.start, upgrade.start), time};
      }
    }
    add_period(host.builds, change, build);
    add_period(host.is_previous_release, change, is_previous_release);
  }

  const Plan& plan_;
  History history_;
};

}  // namespace

History parse_history(const Plan& plan, std::string_view text) {
  struct Line {
    Nanoseconds time;
    size_t number;
    Json record;
  };
  size_t line_number = 0;
  HistoryBuilder builder(plan);
  try {
    std::vector<Line> lines;
    for (const absl::string_view line :
         absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
      ++line_number;
      if (!absl::StripAsciiWhitespace(line).empty()) {
        Json record = Json::parse(line);
        lines.push_back({record.at("time_ns"), line_number, std::move(record)});
      }
    }
    std::ranges::stable_sort(lines, {}, &Line::time);
    for (const Line& line : lines) {
      line_number = line.number;
      builder.add_record(line.record);
    }
  } catch (const std::exception& error) {
    throw common::InputError(fmt::format("history line {}: {}", line_number, error.what()));
  }
  return builder.take_history();
}

}  // namespace overlay::check
