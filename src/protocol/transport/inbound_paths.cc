#include "protocol/transport/inbound_paths.h"

#include "common/prefetch.h"
#include "protocol/leases/request_sink.h"
#include "protocol/safeguard.h"
#include "wire/flow_hash.h"

namespace overlay::protocol {
namespace {

using std::chrono::duration_cast;

/// A replayed request can name a mapping that has ended.
constexpr size_t kMaxMappingCount = 4;
/// Longer idle times are reported as this one, which takes two bytes.
constexpr std::chrono::milliseconds kMaxReportedIdleTime(16383);
/// The longest that a discard postpones the expiry. After a lease, this still ends within
/// UnleasedBarrier's timeout for a silent peer.
constexpr Duration kDiscardReportTimeout = 2 * kFenceDuration - add_drift_margin(kLeaseDuration);

/// The sender takes a count that is this far from its own for that of another seed.
constexpr uint32_t kUnknownFrameCount = 0x4F1BBCDC;

paths::InboundEntry parse_entry(const std::string& value) {
  paths::InboundEntry entry;
  if (!entry.ParseFromString(value)) {
    entry.Clear();
  }
  return entry;
}

/// True if the sender's earlier frames may still arrive under a grant that the record lacks.
bool may_lack_grants(const RuntimeRecord& record, const paths::SenderMapping& mapping, Time now) {
  return mapping.is_recent() && now - kFormatCloseDelay < record.get_complete_since();
}

Time compute_expiry(Time last_granted_at, Time fenced_at) {
  return std::max(last_granted_at + add_drift_margin(kLeaseDuration), fenced_at + kFenceDuration);
}

}  // namespace

InboundPaths::InboundPaths(RuntimeRecord& record, wire::Ipv4Address peer, uint8_t worker,
                           Time start_time)
    : count_seed_(wire::mix_bits(write_time(start_time))),
      record_(&record),
      key_{RecordKind::kFence, peer, worker} {
  last_frames_.fill({to_ticks(start_time), wire::kNoFrameFingerprint, 0, count_seed_});
  heard_at_.fill(start_time);
  request_times_.fill(kNever);
  const paths::InboundEntry entry = parse_entry(record.find_entry(key_).value_or(""));
  mappings_.assign(entry.mappings().begin(), entry.mappings().end());
  if (entry.fenced_paths() != 0 && is_enabled(Safeguard::kFenceRecord)) {
    fenced_paths_ = entry.fenced_paths() & kAllPaths;
    fenced_at_ = Time(Duration(entry.fenced_at()));
    last_granted_at_ = read_time(entry.last_granted_at());
    visit_paths(fenced_paths_,
                [&](PathId path) { last_frames_[path].ticks = to_ticks(fenced_at_); });
  }
}

bool InboundPaths::has_earlier_mapping(const RuntimeRecord& record, wire::Ipv4Address peer,
                                       const paths::SenderMapping& mapping, Time now) {
  const std::vector<RuntimeRecord::Entry> entries = record.list_entries(RecordKind::kFence, peer);
  return (entries.size() < wire::kMaxWorkerCount && may_lack_grants(record, mapping, now)) ||
         std::ranges::any_of(entries, [&](const RuntimeRecord::Entry& item) {
           return std::ranges::count(parse_entry(item.second).mappings(), mapping.mapping()) == 0;
         });
}

bool InboundPaths::has_recent_fence(const RuntimeRecord& record, wire::Ipv4Address peer,
                                    wire::Format format, Time now) {
  return std::ranges::any_of(record.list_entries(RecordKind::kFence, peer),
                             [&](const RuntimeRecord::Entry& item) {
                               const paths::InboundEntry entry = parse_entry(item.second);
                               return (entry.fenced_paths() & get_format_paths(format)) != 0 &&
                                      now < Time(Duration(entry.fenced_at())) + kFenceDuration;
                             });
}

std::vector<Time> InboundPaths::list_expiries(const RuntimeRecord& record) {
  std::vector<Time> expiries;
  for (const auto& [key, value] : record.list_entries(RecordKind::kFence)) {
    if (const paths::InboundEntry entry = parse_entry(value); entry.fenced_paths() != 0) {
      expiries.push_back(
          compute_expiry(read_time(entry.last_granted_at()), read_time(entry.fenced_at())));
    }
  }
  return expiries;
}

Time InboundPaths::get_expiry() const {
  const bool may_have_restarted = incarnation_ == 0 || incarnation_changed_at_ > fenced_at_;
  return may_have_restarted ? get_expiry_after_restart()
                            : compute_expiry(last_granted_at_, std::max(fenced_at_, extended_at_));
}

Time InboundPaths::get_expiry_after_restart() const {
  const Time expiry = compute_expiry(last_granted_at_, std::max(fenced_at_, extended_at_));
  return std::max(expiry, std::min(discarded_at_, expiry) + kDiscardReportTimeout);
}

const HeaderSlot* InboundPaths::find_last_headers(PathId path) const {
  const HeaderSlot* slot = headers_.find_slot(path);
  return slot != nullptr && slot->count == last_frames_[path].count && !needs_hashes_ &&
                 slot->frame_size >= wire::kEthernetHeaderSize &&
                 last_frames_[path].fingerprint == wire::kUnknownFingerprint
             ? slot
             : nullptr;
}

bool InboundPaths::is_identified(PathId path) const {
  return last_frames_[path].fingerprint > wire::kNoFrameFingerprint ||
         find_last_headers(path) != nullptr;
}

PathSet InboundPaths::get_used_paths() const {
  PathSet paths = 0;
  visit_paths(kAllPaths, [&](PathId path) {
    paths |= last_frames_[path].fingerprint != wire::kNoFrameFingerprint ? to_path_set(path) : 0;
  });
  return paths;
}

PathSet InboundPaths::get_identified_paths() const {
  PathSet paths = 0;
  visit_paths(kAllPaths,
              [&](PathId path) { paths |= is_identified(path) ? to_path_set(path) : 0; });
  return paths;
}

void InboundPaths::on_unknown_frames(PathId path, Time now) {
  on_frame(path, 0, now);
  invalidate_count(path);
}

void InboundPaths::on_uncounted_frames(PathId path, Time end_time, Time now) {
  if (find_last_headers(path) == nullptr || is_after_last_frame(path, end_time, now)) {
    const bool is_idle = last_frames_[path].fingerprint == wire::kNoFrameFingerprint ||
                         is_after_last_frame(path, end_time, now);
    return on_unknown_frames(path, is_idle ? end_time : now);
  }
  invalidate_count(path);
  headers_.get_slot(path).count = last_frames_[path].count;
}

void InboundPaths::invalidate_count(PathId path) { last_frames_[path].count += kUnknownFrameCount; }

void InboundPaths::set_provisional_frames(const std::array<LastFrame, kPathCount>& frames) {
  provisional_frames_.clear();
  visit_paths(kAllPaths, [&](PathId path) {
    provisional_frames_.emplace_back(frames[path], last_frames_[path].count);
  });
}

void InboundPaths::start_offload(bool has_earlier_record) {
  is_offloaded_ = true;
  const auto provisional_frames = std::exchange(provisional_frames_, {});
  visit_paths(kAllPaths, [&](PathId path) {
    if (HeaderSlot* slot = headers_.find_slot(path)) {
      slot->is_offloaded = 1;
    }
    if (has_earlier_record && !provisional_frames.empty() &&
        provisional_frames[path].second == last_frames_[path].count) {
      last_frames_[path] = provisional_frames[path].first;
    }
  });
}

bool InboundPaths::is_after_last_frame(PathId path, Time time, Time now) const {
  return time != kDistantPast &&
         to_ticks(now) - to_ticks(std::min(time, now)) <= to_ticks(now) - last_frames_[path].ticks;
}

void InboundPaths::on_offloaded_frames(PathId path, uint32_t frame_count, const HeaderSlot& last,
                                       std::optional<Time> delivered_at, Time now,
                                       std::optional<bool> is_last_on_path) {
  LastFrame& frame = last_frames_[path];
  HeaderSlot& slot = headers_.get_slot(path);
  const bool is_current = slot.count == frame.count;
  frame.count += frame_count;
  // The worker can deliver a later frame within the same tick.
  const bool is_followed =
      is_last_on_path == false && delivered_at && to_ticks(*delivered_at) == frame.ticks;
  if (delivered_at && ((is_after_last_frame(path, *delivered_at, now) && !is_followed) ||
                       frame.fingerprint == wire::kNoFrameFingerprint)) {
    frame = {is_after_last_frame(path, *delivered_at, now) ? to_ticks(*delivered_at) : frame.ticks,
             wire::kUnknownFingerprint, 0, frame.count};
    slot = last;
  } else if (is_last_on_path == true) {
    frame = {frame.ticks, wire::kUnknownFingerprint, 0, frame.count};
    slot = last;
  } else if (!is_current) {
    return;
  } else if (!delivered_at && slot.frame_size == 0) {
    slot = last;
  }
  slot.is_offloaded = 1;
  slot.count = frame.count;
}

void InboundPaths::on_request(const wire::ControlMessage& request, Time now) {
  needs_hashes_ = !wire::has_capability(request.capabilities, wire::Capability::kPathCounts);
  // A process knows nothing of the fence requests that its predecessor has in flight.
  if (std::exchange(incarnation_, request.incarnation) != request.incarnation) {
    incarnation_changed_at_ = now;
    request_times_.fill(kDistantPast);
  }
}

void InboundPaths::on_marker(const wire::ControlMessage& marker, Time issued_at, Time now) {
  const PathId path = make_path_id(marker.format, marker.lane);
  heard_at_[path] = now;
  advance_time(request_times_[path], get_request_time(marker));
  // The marker was sent after the fence, so the frames that the fence is for came before it.
  if (has_path(fenced_paths_, path) && issued_at >= fenced_at_ &&
      parse_payload<paths::Marker>(marker).lifts_fence()) {
    lift_fences(to_path_set(path));
  }
}

void InboundPaths::on_lease_request(const paths::SenderMapping& mapping, Time now) {
  if (has_mapping(mapping.mapping()) || (mapping.is_unsettled() && !mappings_.empty())) {
    return;
  }
  // The reply may let the sender begin, so no request of its mapping may fence these paths later.
  const bool is_known = !may_lack_grants(*record_, mapping, now);
  write_entry(fenced_paths_, fenced_at_, is_known ? mapping.mapping() : 0);
  if (is_known) {
    mapping_added_at_ = now;
  }
}

Duration InboundPaths::get_idle_time(PathId path, Time now) const {
  const uint32_t tick_count = to_ticks(now) - last_frames_[path].ticks;
  return Duration(int64_t{std::max(tick_count, 1U) - 1} << kTickShift);
}

paths::LastFrame& InboundPaths::add_last_frame(PathId path, paths::Status& status) const {
  const LastFrame& last = last_frames_[path];
  paths::LastFrame& frame = *status.add_last_frames();
  frame.set_path(path);
  frame.set_fingerprint(last.fingerprint);
  frame.set_hash(last.hash);
  frame.set_count(last.count);
  frame.set_is_offloaded(is_offloaded_ && !needs_hashes_);
  if (const HeaderSlot* slot = find_last_headers(path)) {
    const wire::Bytes headers = slot->get_headers();
    frame.set_header_hash(slot->is_aggregate ? 0 : wire::hash_headers(headers, slot->frame_size));
    const std::optional<wire::TcpRange> range = wire::find_tcp_range(headers, slot->frame_size);
    frame.set_repeat_count(is_offloaded_ ? 0 : slot->repeat_count);
    frame.set_tcp_end_key(range && last.hash == 0 ? range->end_key : 0);
  } else if (last.fingerprint == wire::kUnknownFingerprint) {
    frame.clear_hash();
  }
  return frame;
}

void InboundPaths::add_last_deliveries(paths::Status& status, Time now) const {
  common::prefetch_object(&last_frames_);
  for (PathId path = 0; path < kPathCount; ++path) {
    if (const HeaderSlot* slot = headers_.find_slot(path)) {
      common::prefetch_object(slot);
    }
  }
  status.set_count_seed(count_seed_);
  status.mutable_idle_ms()->Reserve(kPathCount);
  for (size_t path = 0; path < kPathCount; ++path) {
    const auto idle_time = duration_cast<std::chrono::milliseconds>(get_idle_time(path, now));
    const bool is_unused = last_frames_[path].fingerprint == wire::kNoFrameFingerprint;
    status.add_idle_ms(
        (is_unused ? kMaxReportedIdleTime : std::min(idle_time, kMaxReportedIdleTime)).count());
    if (idle_time < kLeaseDuration && (needs_hashes_ ? is_identified(path) : !is_unused)) {
      add_last_frame(path, status);
    } else if (!is_unused && !needs_hashes_) {
      paths::LastFrame& frame = *status.add_last_frames();
      frame.set_path(path);
      frame.set_count(last_frames_[path].count);
    }
  }
}

void InboundPaths::fence_silent_paths(const paths::FenceRequest& request, Time requested_at,
                                      Time issued_at, Time now, paths::Status& status) {
  PathSet silent_paths = 0;
  visit_paths(request.paths() & ~request.reported_paths() & ~fenced_paths_, [&](PathId path) {
    // A lossy path works, so the copies of the marker that has found the loss are still arriving.
    const bool is_due =
        has_path(request.lossy_paths(), path)
            ? requested_at > request_times_[path]
            : issued_at > heard_at_[path] && get_idle_time(path, now) > kPathTimeout / 2;
    if (is_due && issued_at >= incarnation_changed_at_) {
      silent_paths |= to_path_set(path);
    }
  });
  if (silent_paths != 0) {
    advance_time(last_granted_at_, issued_at);
    write_entry(fenced_paths_ | silent_paths, now, std::nullopt);
  }
  visit_paths(request.paths(), [&](PathId path) {
    if (!has_path(fenced_paths_, path)) {
      // The sender may use the path again, so no copy of this request may be granted later.
      advance_time(heard_at_[path], issued_at);
      advance_time(request_times_[path], requested_at);
      return;
    }
    paths::LastFrame& frame = add_last_frame(path, status);
    frame.set_idle_us(duration_cast<std::chrono::microseconds>(get_idle_time(path, now)).count());
    if (frame.fingerprint() == wire::kUnknownFingerprint && !is_identified(path)) {
      frame.set_first_discarded_fingerprint(find_first_fenced_frame(path));
    }
  });
}

uint32_t InboundPaths::find_first_fenced_frame(PathId path) const {
  const auto entry = first_fenced_frames_.find(path);
  return entry == first_fenced_frames_.end() ? wire::kUnknownFingerprint : entry->second;
}

void InboundPaths::hide_last_frames(const paths::FenceRequest& request, Time issued_at,
                                    paths::Status& status) const {
  auto& frames = *status.mutable_last_frames();
  for (auto frame = frames.begin(); frame != frames.end();) {
    const PathId path = frame->path();
    if (get_format(path) != wire::kOldFormat) {
      ++frame;
      continue;
    }
    frame->Clear();
    frame->set_path(path);
    frame->set_first_discarded_fingerprint(find_first_fenced_frame(path));
    // While the first frame to be discarded may be in flight, the sender has to ask again.
    const bool is_final = first_fenced_frames_.contains(path) || heard_at_[path] > issued_at ||
                          has_path(request.expired_paths(), path);
    frame = is_final ? std::next(frame) : frames.erase(frame);
  }
}

bool InboundPaths::fence_earlier_mappings(const paths::SenderMapping& mapping, Time issued_at,
                                          Time now) {
  if (has_mapping(mapping.mapping()) ||
      (mappings_.empty() && !may_lack_grants(*record_, mapping, now))) {
    return true;
  }
  // Mappings have no order, and a delayed request can name one that has ended. Only a mapping that
  // was running after the last one was accepted can have a later cookie.
  if (issued_at < std::max(fenced_at_, mapping_added_at_)) {
    return false;
  }
  advance_time(last_granted_at_, issued_at);
  write_entry(kAllPaths, now, mapping.mapping());
  return true;
}

void InboundPaths::lift_fences(PathSet paths) {
  fenced_paths_ &= ~paths;
  std::erase_if(first_fenced_frames_,
                [&](const auto& entry) { return has_path(paths, entry.first); });
  write_entry(fenced_paths_, fenced_at_, std::nullopt);
}

void InboundPaths::expire_fences(Time read_until) {
  if (has_expired_fences(read_until)) {
    lift_fences(kAllPaths);
  }
}

void InboundPaths::save(state::Inbound& saved) const {
  if (extended_at_ != kDistantPast) {
    saved.set_fences_extended_at(write_time(extended_at_));
  }
  if (discarded_at_ != kDistantPast) {
    saved.set_discarded_at(write_time(discarded_at_));
  }
  saved.mutable_first_fenced_frames()->insert(first_fenced_frames_.begin(),
                                              first_fenced_frames_.end());
  for (const LastFrame& frame : last_frames_) {
    saved.add_last_frames(uint64_t{frame.ticks} << 32 | frame.fingerprint);
    saved.add_frame_counts(uint64_t{frame.hash} << 32 | frame.count);
  }
  visit_paths(kAllPaths, [&](PathId path) {
    if (const HeaderSlot* slot = find_last_headers(path)) {
      state::HeaderSlot& saved_slot = *saved.add_header_slots();
      saved_slot.set_path(path);
      saved_slot.set_frame_size(slot->frame_size);
      saved_slot.set_repeat_count(slot->repeat_count);
      saved_slot.set_headers(slot->get_headers().data(), slot->get_headers().size());
    }
  });
  saved.set_is_counted(!needs_hashes_);
  saved.set_is_offloaded(is_offloaded_);
  saved.set_count_seed(count_seed_);
}

void InboundPaths::restore(const state::Inbound& saved, Time now) {
  mapping_added_at_ = now;
  if (saved.has_fences_extended_at()) {
    extended_at_ = std::min(read_time(saved.fences_extended_at()), now);
  }
  if (saved.has_discarded_at()) {
    discarded_at_ = std::min(read_time(saved.discarded_at()), now);
  }
  for (const auto& [path, fingerprint] : saved.first_fenced_frames()) {
    check_state(path < kPathCount, "fenced path");
    on_fenced_frame(path, fingerprint);
  }
  for (int path = 0; path < std::min<int>(saved.last_frames_size(), kPathCount); ++path) {
    last_frames_[path].ticks = saved.last_frames(path) >> 32;
    last_frames_[path].fingerprint = saved.last_frames(path);
  }
  for (int path = 0; path < std::min<int>(saved.frame_counts_size(), kPathCount); ++path) {
    last_frames_[path].hash = saved.frame_counts(path) >> 32;
    last_frames_[path].count = saved.frame_counts(path);
    count_seed_ = saved.count_seed();
  }
  needs_hashes_ = !saved.is_counted();
  for (const state::HeaderSlot& slot : saved.header_slots()) {
    check_state(slot.path() < kPathCount && slot.headers().size() <= wire::kRecordedHeadersSize,
                "header slot");
    get_header_slot(slot.path())
        .set_frame({reinterpret_cast<const uint8_t*>(slot.headers().data()), slot.headers().size()},
                   slot.frame_size(), slot.repeat_count(), last_frames_[slot.path()].count);
  }
  if (saved.is_offloaded()) {
    const std::array<LastFrame, kPathCount> frames = last_frames_;
    // The classifier has gone on since the export. A path that was unused may have had frames too.
    visit_paths(kAllPaths, [&](PathId path) {
      if (last_frames_[path].fingerprint == wire::kNoFrameFingerprint) {
        last_frames_[path].ticks = to_ticks(now);
        invalidate_count(path);
      } else {
        on_unknown_frames(path, now);
      }
    });
    set_provisional_frames(frames);
  }
}

bool InboundPaths::has_mapping(uint64_t mapping) const {
  return std::ranges::find(mappings_, mapping) != mappings_.end();
}

void InboundPaths::write_entry(PathSet fenced_paths, Time fenced_at,
                               std::optional<uint64_t> new_mapping) {
  std::vector<uint64_t> mappings = mappings_;
  if (new_mapping && !has_mapping(*new_mapping)) {
    mappings.push_back(*new_mapping);
  }
  if (mappings.size() > kMaxMappingCount) {
    mappings.erase(mappings.begin());
  }
  paths::InboundEntry entry;
  entry.set_fenced_paths(fenced_paths);
  entry.set_fenced_at(write_time(fenced_at));
  entry.set_last_granted_at(write_time(last_granted_at_));
  entry.mutable_mappings()->Assign(mappings.begin(), mappings.end());
  record_->put_entry(key_, entry.SerializeAsString());
  fenced_paths_ = fenced_paths;
  fenced_at_ = fenced_at;
  mappings_ = std::move(mappings);
}

}  // namespace overlay::protocol
