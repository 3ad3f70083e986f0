// What a LaneTable passes to the next process: through the runtime record, and in a handover.
#include "protocol/transport/lane_table.h"

namespace overlay::protocol {

using wire::kLaneCount;

void LaneTable::load_record() {
  if (std::exchange(is_loaded_, true)) {
    return;
  }
  restore_quarantines();
  const std::optional<paths::LanesEntry> entry = record_.find_lanes(peer_);
  if (entry && entry->lane_paths().size() == kLaneCount) {
    PathSet used_paths = 0;
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      lanes_[lane].inherit_path(static_cast<uint8_t>(entry->lane_paths()[lane]) % kPathCount,
                                record_.get_start_time());
      used_paths |= to_path_set(lanes_[lane].get_path());
    }
    was_spread_ = std::cmp_greater(std::popcount(used_paths), kLaneCount / 2);
    earlier_mapping_.mark_settled();
    is_recorded_ = true;
  } else if (record_.is_settled(peer_)) {
    earlier_mapping_.mark_settled();
    inherit_unleased_paths();
  }
}

void LaneTable::restore_quarantines() {
  const paths::LanesEntry entry = record_.get_last_lanes(peer_);
  for (const auto& [path, end] : entry.quarantine_ends()) {
    edit_path(path % kPathCount).set_quarantine_end(Time(Duration(end)));
  }
}

void LaneTable::inherit_unleased_paths() {
  if (record_.has_unleased_mapping(peer_)) {
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      lanes_[lane].inherit_path(make_path_id(wire::kOldFormat, lane), record_.get_start_time());
    }
  }
}

void LaneTable::write_record() {
  paths::LanesEntry entry;
  for (const Lane& lane : lanes_) {
    entry.mutable_lane_paths()->push_back(static_cast<char>(lane.get_path()));
  }
  entry.set_covers_all_workers(true);
  visit_paths(paths_.get_used_paths(), [&](PathId path) {
    if (const Time end = paths_[path].get_quarantine_end(); end > record_.get_start_time()) {
      (*entry.mutable_quarantine_ends())[path] = write_time(end);
    }
  });
  record_.put_lanes(peer_, std::move(entry));
  is_recorded_ = true;
}

void LaneTable::save(state::Peer& saved) const {
  // A table that was never recorded has sent nothing, and is loaded as after a restart.
  if (!is_recorded_) {
    return;
  }
  for (const Lane& lane : lanes_) {
    lane.save(*saved.add_lanes());
  }
  visit_paths(paths_.select_paths(&Path::has_state),
              [&](PathId path) { paths_[path].save(*saved.add_paths()); });
  saved.set_covers_all_workers(true);
}

void LaneTable::restore(const state::Peer& saved, uint16_t link_mtu, Time now) {
  if (saved.lanes().empty()) {
    return;
  }
  is_loaded_ = is_recorded_ = true;
  earlier_mapping_.mark_settled();
  check_state(saved.lanes_size() == kLaneCount, "lane count");
  for (size_t index = 0; index < kLaneCount; ++index) {
    lanes_[index].restore(saved.lanes(static_cast<int>(index)));
  }
  for (const state::Path& saved_path : saved.paths()) {
    check_state(saved_path.id() < kPathCount, "path");
    edit_path(saved_path.id()).restore(saved_path, link_mtu, now);
  }
  restore_quarantines();
}

}  // namespace overlay::protocol
