#include "controller/dashboard.h"

#include "controller/adoption/wave_adoption.h"
#include "controller/status.h"
#include "controller/transport/mtu_check.h"
#include "datapath/counters.h"
#include "schema/message_json.h"

namespace overlay::controller {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint32_t kTransactionCount = 200;
constexpr size_t kMaxEventCount = 50;
/// The steps with which the controllers carry out a command. `overlayctl audit` lists them.
constexpr std::array<std::string_view, 3> kRoutineActions = {"assign", "move-vm", "release-vni"};
constexpr std::string_view kEditAction = "change-inventory";
constexpr size_t kMaxProblemCount = 50;

/// Removes the hosts, and shortens every other list that grows with the fleet. Returns the full
/// lengths, by field name.
Json shorten_lists(api::FleetStatus& status) {
  Json counts;
  const google::protobuf::Reflection& reflection = *status.GetReflection();
  for (int index = 0; index < status.GetDescriptor()->field_count(); ++index) {
    if (const auto* field = status.GetDescriptor()->field(index); field->is_repeated()) {
      counts[field->name()] = reflection.FieldSize(status, field);
      while (std::cmp_greater(reflection.FieldSize(status, field), kMaxProblemCount)) {
        reflection.RemoveLast(&status, field);
      }
    }
  }
  status.clear_hosts();
  for (api::PathFinding& finding : *status.mutable_path_findings()) {
    finding.clear_hosts();
  }
  return counts;
}

uint64_t count_lost_pairs(const api::FleetStatus& status) {
  uint64_t count = 0;
  for (const api::PathFinding& finding : status.path_findings()) {
    count += finding.symptom() != kSymptomNames.back() ? finding.pair_count() : 0;
  }
  return count;
}

/// Releases the state between slices of the networks, because a commit waits for every reader.
inventory::MtuReductions check_fleet_mtu(const Replica& replica) {
  constexpr size_t kSliceSize = 4096;
  std::vector<uint32_t> vnis;
  const UnderlayMtus mtus = replica.read_state([&](const FleetState& state) {
    for (const auto& [vni, entry] : state.inventory.get_networks()) {
      vnis.push_back(vni);
    }
    return collect_underlay_mtus(state);
  });
  inventory::MtuReductions reductions;
  for (size_t first = 0; first < vnis.size(); first += kSliceSize) {
    replica.read_state([&](const FleetState& state) {
      for (size_t index = first; index < std::min(first + kSliceSize, vnis.size()); ++index) {
        if (const inventory::NetworkEntry* network = state.inventory.find_network(vnis[index])) {
          check_network_mtu(
              *network, mtus, [](uint32_t) { return true; }, reductions);
        }
      }
    });
  }
  return reductions;
}

/// Consecutive changes of the inventory are one event, so that they displace no other.
void add_events(const api::AuditLog& audit_log, Json& result) {
  Json events = Json::array();
  auto event = audit_log.events().rbegin();
  for (; event != audit_log.events().rend() && events.size() < kMaxEventCount; ++event) {
    if (event->action() == kEditAction && !events.empty() &&
        events.back()["action"] == kEditAction) {
      events.back()["count"] = events.back()["count"].get<int>() + 1;
    } else if (std::ranges::count(kRoutineActions, event->action()) == 0) {
      events.push_back(schema::convert_to_json(*event));
      events.back()["count"] = 1;
    }
  }
  std::reverse(events.begin(), events.end());
  result["events"] = std::move(events);
  result["may_have_earlier_events"] =
      event != audit_log.events().rend() ||
      std::cmp_greater_equal(audit_log.events_size(), kTransactionCount);
}

DashboardView::FrameCounts count_frames(const schema::HostCounters& report) {
  const auto get_count = [&](datapath::Counter counter) {
    const auto entry = report.counters().find(std::string(datapath::kCounterInfo[counter].name));
    return entry != report.counters().end() ? entry->second : 0;
  };
  return {.kernel_count = get_count(datapath::kKernelSent) + get_count(datapath::kKernelDelivered),
          .total_count = get_count(datapath::kSentVxlan) + get_count(datapath::kSentGeneve) +
                         get_count(datapath::kDelivered)};
}

}  // namespace

std::string make_dashboard_json(Replica& replica, const DashboardQuery& query) {
  std::vector<DashboardView::Host> hosts;
  Json adoption;
  api::FleetStatus status = make_status(replica, [&](const FleetState& state) {
    for (const auto& [name, entry] : state.inventory.get_hosts()) {
      const uint32_t address = entry.host.address();
      hosts.push_back({.address = address,
                       .underlay_mtu = get_underlay_mtu(state, address),
                       .is_adopted = entry.host.has_adoption()});
    }
    adoption = {
        {"adopted_count", std::ranges::count(hosts, true, &DashboardView::Host::is_adopted)},
        {"due_count", list_due_hosts(state.plan).size()},
        {"adoptable_count", list_adoptable_hosts(state).size()}};
  });
  HostMessages<schema::HostPeers> peers_by_host = replica.get_directory().get_peers();
  const auto counters_by_host = replica.get_directory().get_counters();
  for (int index = 0; index < status.hosts_size(); ++index) {
    if (const auto report = counters_by_host.find(status.hosts(index).name());
        report != counters_by_host.end() && hosts[index].is_adopted) {
      hosts[index].frame_counts = count_frames(*report->second);
    }
    hosts[index].state = &status.hosts(index);
    hosts[index].peers = peers_by_host[status.hosts(index).name()];
  }
  const DashboardView view(std::move(hosts));
  Json result = {{"version", 2},
                 {"old_format", kOldFormatTitle},
                 {"new_format", kNewFormatTitle},
                 {"stages", view.format_stages()},
                 {"adoption", adoption},
                 {"fast_path_share", view.format_fast_path_share()},
                 {"matrix", view.make_matrix(query)},
                 {"failing_pairs", view.list_failing_pairs(query.pair_search)},
                 {"hosts", view.list_hosts(query.host_search)},
                 {"host_errors", view.list_host_errors()},
                 {"narrow_paths", view.list_narrow_paths()},
                 {"lost_pair_count", count_lost_pairs(status)}};
  result["status_counts"] = shorten_lists(status);
  result["status"] = schema::convert_to_json(status);
  const inventory::MtuReductions reductions = check_fleet_mtu(replica);
  result["mtu_reduction_count"] = reductions.get_networks().size();
  Json& listed = result["mtu_reductions"] = Json::array();
  for (const auto& [name, reduction] : reductions.get_networks()) {
    if (listed.size() < kMaxProblemCount) {
      listed.push_back(schema::convert_to_json(reduction));
    }
  }
  api::AuditLog audit_log;
  try {
    if (status.is_store_available()) {
      audit_log = replica.get_log().read_audit_log(kTransactionCount);
    }
  } catch (const store::StoreUnavailable&) {
    result["status"]["is_store_available"] = false;
  }
  add_events(audit_log, result);
  return result.dump();
}

}  // namespace overlay::controller
