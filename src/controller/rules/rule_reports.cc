#include "controller/rules/rule_reports.h"

#include <absl/time/time.h>

#include "common/address.h"
#include "controller/rules/enforcement.h"
#include "inventory/edit.h"
#include "schema/rule.h"
#include "schema/rule_text.h"

namespace overlay::controller {
namespace {

using Blockers = google::protobuf::RepeatedPtrField<api::Blocker>;
using ReportsByHost = std::map<std::string, schema::RuleReport>;

constexpr auto kCommandTimeout = std::chrono::seconds(3);
constexpr uint32_t kDefaultFrameLimit = 100;

/// Asks the managed hosts of the network `name`, and lists those without an answer. It also asks
/// all other connected hosts, because any may have had a VM of the network.
ReportsByHost collect_reports(Replica& replica, const std::string& name, bool lists_denied_frames,
                              Blockers& silent_hosts) {
  std::map<std::string, schema::Command> commands;
  std::set<std::string> member_names;
  const auto presence = replica.get_directory().get_presence();
  replica.read_state([&](const FleetState& state) {
    const inventory::NetworkEntry& network = inventory::get_network(state.inventory, name);
    schema::Command command;
    command.mutable_rules()->set_vni(network.network.vni());
    command.mutable_rules()->set_lists_denied_frames(lists_denied_frames);
    command.mutable_rules()->set_added_revision(network.added_revision);
    command.mutable_rules()->set_is_default_deny(network.network.default_deny());
    for (const auto& [host_name, entry] : state.inventory.get_hosts()) {
      if (!entry.host.unmanaged() && presence->contains(host_name) &&
          !lacks_connection_rules(state, host_name)) {
        commands[host_name] = command;
      }
    }
    for (const auto& [address, port_count] : network.port_counts) {
      const schema::Host& host = state.inventory.find_host(address)->host;
      if (host.unmanaged()) {
        continue;
      }
      if (!presence->contains(host.name())) {
        *silent_hosts.Add() = make_blocker(host.name(), "absent", "it is not connected");
      } else if (lacks_connection_rules(state, host.name())) {
        *silent_hosts.Add() =
            make_blocker(host.name(), "old_release", "it needs overlayd 0.5.0 or later");
      } else {
        member_names.insert(host.name());
      }
    }
  });
  ReportsByHost reports;
  for (auto& [host_name, result] : replica.get_broker().run_commands(commands, kCommandTimeout)) {
    if (result.error().empty()) {
      reports[host_name] = std::move(*result.mutable_rules());
    } else if (member_names.contains(host_name)) {
      *silent_hosts.Add() = make_blocker(host_name, "error", result.error());
    }
  }
  std::ranges::sort(silent_hosts, {}, &api::Blocker::host);
  return reports;
}

std::string describe_cause(const schema::DeniedFrame& frame, const schema::Network& network,
                           const inventory::TagNames& names) {
  if (!frame.cause().empty()) {
    return frame.cause();
  }
  if (frame.rule_id() == schema::kDefaultRuleId) {
    return schema::describe_default(/*is_default_deny=*/true);
  }
  const auto rule = std::ranges::find(network.rules(), frame.rule_id(), schema::get_rule_id);
  return rule != network.rules().end() ? names.describe_rule(*rule) : "a rule that was removed";
}

}  // namespace

api::RuleState make_rule_state(const schema::Network& network, int index,
                               const inventory::TagNames& names) {
  const schema::Rule& rule = network.rules(index);
  api::RuleState state;
  state.set_position(index + 1);
  state.set_id(schema::format_rule_id(schema::get_rule_id(rule)));
  *state.mutable_rule() = rule;
  state.set_summary(names.describe_rule(rule));
  return state;
}

api::RuleList list_rules(Replica& replica, const api::RulesRequest& request) {
  api::RuleList list;
  absl::flat_hash_map<uint32_t, uint64_t> frame_counts;
  if (!request.omits_counters()) {
    for (const auto& [host_name, report] :
         collect_reports(replica, request.network(), /*lists_denied_frames=*/false,
                         *list.mutable_silent_hosts())) {
      for (const schema::RuleCounter& counter : report.counters()) {
        frame_counts[counter.rule_id()] += counter.frame_count();
      }
    }
  }
  replica.read_state([&](const FleetState& state) {
    const schema::Network& network =
        inventory::get_network(state.inventory, request.network()).network;
    list.set_network(network.name());
    list.set_is_default_deny(network.default_deny());
    list.set_is_stateful(network.stateful());
    list.set_is_audited(network.audit());
    for (int index = 0; index < network.rules_size(); ++index) {
      api::RuleState& rule = *list.add_rules() =
          make_rule_state(network, index, state.inventory.get_tag_names());
      // Of two equal rules, only the first decides.
      rule.set_frame_count(std::exchange(frame_counts[schema::get_rule_id(rule.rule())], 0));
    }
    for (api::RuleWarning& warning : list_rule_warnings(state, network.vni())) {
      *list.add_warnings() = std::move(warning);
    }
  });
  list.set_default_frame_count(frame_counts[schema::kDefaultRuleId]);
  return list;
}

api::DeniedFrameList list_denied_frames(Replica& replica, const api::DeniedFramesRequest& request) {
  api::DeniedFrameList list;
  const ReportsByHost reports = collect_reports(
      replica, request.network(), /*lists_denied_frames=*/true, *list.mutable_silent_hosts());
  std::vector<std::pair<const std::string*, const schema::DeniedFrame*>> frames;
  for (const auto& [host_name, report] : reports) {
    for (const schema::DeniedFrame& frame : report.denied_frames()) {
      frames.emplace_back(&host_name, &frame);
    }
  }
  std::ranges::stable_sort(frames, {},
                           [](const auto& entry) { return entry.second->unix_time_ms(); });
  const size_t limit = request.limit() != 0 ? request.limit() : kDefaultFrameLimit;
  replica.read_state([&](const FleetState& state) {
    const schema::Network& network =
        inventory::get_network(state.inventory, request.network()).network;
    const auto get_vm_name = [&](uint64_t mac) {
      const schema::Vm* vm = state.inventory.find_vm(network.vni(), mac);
      return vm != nullptr ? vm->name() : common::format_mac(mac);
    };
    for (const auto& [host_name, denied] : std::span(frames).last(std::min(limit, frames.size()))) {
      api::DeniedFrameList::Frame& frame = *list.add_frames();
      frame.set_time(absl::FormatTime(
          "%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(denied->unix_time_ms()), absl::UTCTimeZone()));
      frame.set_host(*host_name);
      frame.set_source_vm(get_vm_name(denied->source_mac()));
      frame.set_destination_vm(get_vm_name(denied->destination_mac()));
      frame.set_flow(denied->flow());
      frame.set_rule_id(denied->cause().empty() ? schema::format_rule_id(denied->rule_id()) : "");
      frame.set_cause(describe_cause(*denied, network, state.inventory.get_tag_names()));
      frame.set_is_audited(denied->is_audited());
    }
  });
  return list;
}

}  // namespace overlay::controller
