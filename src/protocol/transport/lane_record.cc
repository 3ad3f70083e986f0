#include "protocol/transport/lane_record.h"

#include <mutex>

#include "wire/flow_hash.h"

namespace overlay::protocol {
namespace {

constexpr RecordKey kLayoutKey = {RecordKind::kLane};
/// The index of a peer's entry that belongs to no worker.
constexpr uint32_t kUnleasedIndex = wire::kMaxWorkerCount;

template <typename Entry>
std::optional<Entry> parse_entry(const std::optional<std::string>& value) {
  Entry entry;
  return value && entry.ParseFromString(*value) ? std::optional(entry) : std::nullopt;
}

}  // namespace

LaneRecord::LaneRecord(RuntimeRecord& record, uint32_t worker_index, uint32_t worker_count,
                       wire::DscpClasses dscp_classes, uint64_t random_value, Time now)
    : record_(record),
      worker_index_(worker_index),
      worker_count_(worker_count),
      dscp_classes_(std::move(dscp_classes)),
      random_value_(random_value),
      started_at_(now) {}

const paths::LayoutEntry& LaneRecord::get_layout() {
  if (!layout_) {
    load_layout();
  }
  return layout_.value();
}

Time LaneRecord::get_dscp_change_end() {
  const paths::LayoutEntry& layout = get_layout();
  return layout.has_dscp_changed_at() ? Time(Duration(layout.dscp_changed_at())) + kFenceDuration
                                      : kDistantPast;
}

void LaneRecord::load_layout() {
  // The first worker that needs a mapping begins it for all.
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const auto recorded = parse_entry<paths::LayoutEntry>(record_.find_entry(kLayoutKey));
  const std::vector<uint32_t>& dscp_values = dscp_classes_.get_values();
  const bool has_other_dscp =
      recorded && !std::ranges::equal(recorded->dscp_classes(), dscp_values);
  if (recorded && !has_other_dscp && recorded->worker_count() == worker_count_ &&
      recorded->flow_hash_version() == wire::kFlowHashVersion) {
    layout_ = recorded;
    return;
  }
  paths::LayoutEntry& layout = layout_.emplace();
  layout.set_mapping(random_value_ | uint64_t{1} << 63);
  layout.set_started_at(started_at_.time_since_epoch().count());
  layout.set_worker_count(worker_count_);
  layout.set_flow_hash_version(wire::kFlowHashVersion);
  layout.mutable_dscp_classes()->Assign(dscp_values.begin(), dscp_values.end());
  if (has_other_dscp || (recorded && recorded->has_dscp_changed_at())) {
    layout.set_dscp_changed_at(has_other_dscp ? started_at_.time_since_epoch().count()
                                              : recorded->dscp_changed_at());
  }
  layout.set_origin(has_other_dscp || (recorded && recorded->worker_count() != worker_count_)
                        ? paths::LayoutEntry::ORIGIN_OTHER_WORKERS
                        : paths::LayoutEntry::ORIGIN_UNKNOWN);
  record_.put_entry(kLayoutKey, layout.SerializeAsString());
}

std::optional<paths::LanesEntry> LaneRecord::find_lanes(wire::Ipv4Address peer) {
  return find_entry({RecordKind::kLane, peer, worker_index_});
}

paths::LanesEntry LaneRecord::get_last_lanes(wire::Ipv4Address peer) const {
  return parse_entry<paths::LanesEntry>(
             record_.find_entry({RecordKind::kLane, peer, worker_index_}))
      .value_or(paths::LanesEntry());
}

bool LaneRecord::has_unleased_mapping(wire::Ipv4Address peer) {
  return find_entry({RecordKind::kLane, peer, kUnleasedIndex}).has_value();
}

std::optional<paths::LanesEntry> LaneRecord::find_entry(const RecordKey& key) {
  auto entry = parse_entry<paths::LanesEntry>(record_.find_entry(key));
  return entry && entry->mapping() == get_layout().mapping() ? entry : std::nullopt;
}

bool LaneRecord::is_settled(wire::Ipv4Address peer) {
  return std::ranges::any_of(record_.list_entries(RecordKind::kLane, peer), [&](const auto& item) {
    const auto entry = parse_entry<paths::LanesEntry>(item.second);
    return entry && entry->mapping() == get_layout().mapping() && entry->covers_all_workers();
  });
}

void LaneRecord::put_lanes(wire::Ipv4Address peer, paths::LanesEntry entry) {
  put_entry({RecordKind::kLane, peer, worker_index_}, std::move(entry));
}

void LaneRecord::put_unleased_mapping(wire::Ipv4Address peer) {
  paths::LanesEntry entry;
  entry.set_covers_all_workers(true);
  put_entry({RecordKind::kLane, peer, kUnleasedIndex}, std::move(entry));
}

void LaneRecord::put_entry(const RecordKey& key, paths::LanesEntry entry) {
  entry.set_mapping(get_layout().mapping());
  record_.put_entry(key, entry.SerializeAsString());
}

}  // namespace overlay::protocol
