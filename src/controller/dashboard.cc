#include "controller/dashboard.h"

#include "controller/status.h"
#include "controller/transport/mtu_check.h"
#include "schema/message_json.h"

namespace overlay::controller {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint32_t kTransactionCount = 200;
constexpr size_t kMaxEventCount = 50;
/// The steps with which the controllers carry out a command. `overlayctl audit` lists them.
constexpr std::array<std::string_view, 3> kRoutineActions = {"assign", "move-vm", "release-vni"};
constexpr size_t kMaxProblemCount = 50;
constexpr char kFallbackCell = '4';
constexpr char kUnreachableCell = '5';

struct HostColumn {
  size_t index;
  uint32_t underlay_mtu;
};

/// `formats` is an element of HostPeers.formats.
char select_cell(uint32_t formats) {
  if ((formats & kUnreachableFlag) != 0) {
    return kUnreachableCell;
  }
  if ((formats & kFallbackFlag) != 0) {
    return kFallbackCell;
  }
  return static_cast<char>('0' + (wire::has_format(formats, wire::kOldFormat) ? 1 : 0) +
                           (wire::has_format(formats, wire::kNewFormat) ? 2 : 0));
}

/// Adds the format matrix, and the paths that carry less than both of their hosts are set to.
void add_paths(const api::FleetStatus& status,
               const absl::flat_hash_map<uint32_t, HostColumn>& columns,
               const HostMessages<schema::HostPeers>& peers_by_host, Json& result) {
  std::vector<std::string> rows(columns.size());
  // (path MTU, source index, destination index)
  std::vector<std::tuple<uint32_t, int, int>> narrow_paths;
  for (const auto& [address, source] : columns) {
    const auto entry = peers_by_host.find(status.hosts(static_cast<int>(source.index)).name());
    if (entry == peers_by_host.end()) {
      continue;
    }
    const schema::HostPeers& peers = *entry->second;
    std::string& row = rows[source.index];
    row.assign(columns.size(), '0');
    for (int index = 0; index < peers.addresses_size(); ++index) {
      const auto column = columns.find(peers.addresses(index));
      if (column == columns.end()) {
        continue;
      }
      const HostColumn& destination = column->second;
      const uint32_t formats = peers.formats(index);
      row[destination.index] = select_cell(formats);
      if (const uint32_t mtu = peers.path_mtus(index);
          mtu != 0 && mtu < std::min(source.underlay_mtu, destination.underlay_mtu)) {
        narrow_paths.emplace_back(mtu, source.index, destination.index);
      }
    }
  }
  result["matrix"] = std::move(rows);
  result["narrow_path_count"] = narrow_paths.size();
  Json& listed = result["narrow_paths"] = Json::array();
  std::ranges::sort(narrow_paths);
  narrow_paths.resize(std::min(narrow_paths.size(), kMaxProblemCount));
  for (const auto& [mtu, source, destination] : narrow_paths) {
    listed.push_back({{"source", status.hosts(source).name()},
                      {"destination", status.hosts(destination).name()},
                      {"path_mtu", mtu}});
  }
}

Json select_events(const api::AuditLog& audit_log) {
  Json events = Json::array();
  for (auto event = audit_log.events().rbegin();
       event != audit_log.events().rend() && events.size() < kMaxEventCount; ++event) {
    if (std::ranges::count(kRoutineActions, event->action()) == 0) {
      events.push_back(schema::convert_to_json(*event));
    }
  }
  std::reverse(events.begin(), events.end());
  return events;
}

}  // namespace

std::string make_dashboard_json(Replica& replica) {
  absl::flat_hash_map<uint32_t, HostColumn> columns;
  inventory::MtuReductions reductions;
  const api::FleetStatus status = make_status(replica, [&](const FleetState& state) {
    inventory::AddressSet addresses;
    for (const auto& [name, entry] : state.inventory.get_hosts()) {
      const uint32_t address = entry.host.address();
      columns[address] = {addresses.size(), get_underlay_mtu(state, address)};
      addresses.insert(address);
    }
    reductions = check_switch_mtu(state, addresses);
  });

  Json result = {{"version", 1},
                 {"old_format", kOldFormatTitle},
                 {"new_format", kNewFormatTitle},
                 {"status", schema::convert_to_json(status)}};
  add_paths(status, columns, replica.get_directory().get_peers(), result);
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
  result["events"] = select_events(audit_log);
  return result.dump();
}

}  // namespace overlay::controller
