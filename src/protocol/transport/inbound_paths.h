#pragma once

#include <array>
#include <map>
#include <vector>

#include "common/prefetch.h"
#include "protocol/runtime_record.h"
#include "protocol/state_fields.h"
#include "protocol/transport/last_headers.h"
#include "protocol/transport/path_id.h"
#include "protocol/transport/path_messages.h"
#include "wire/frame_digest.h"

namespace overlay::protocol {

/// The receiver's view of the paths from one worker of a peer: what last arrived on each, and which
/// are fenced. A fence is recorded before it is granted, and only a marker lifts it.
class InboundPaths {
 public:
  /// As in paths::LastFrame.
  struct LastFrame {
    uint32_t ticks;
    uint32_t fingerprint;
    uint32_t hash;
    uint32_t count;
  };

  /// Nothing is known about arrivals before `start_time`.
  InboundPaths(RuntimeRecord& record, wire::Ipv4Address peer, uint8_t worker, Time start_time);

  /// True if a mapping other than `mapping` may still have frames on the way from any worker of
  /// `peer`.
  static bool has_earlier_mapping(const RuntimeRecord& record, wire::Ipv4Address peer,
                                  const paths::SenderMapping& mapping, Time now);

  /// True if a fenced path in `format` from any worker of `peer` may still hold frames.
  static bool has_recent_fence(const RuntimeRecord& record, wire::Ipv4Address peer,
                               wire::Format format, Time now);

  /// The get_expiry() of each recorded entry that has a fence.
  static std::vector<Time> list_expiries(const RuntimeRecord& record);

  PathSet get_fenced_paths() const { return fenced_paths_; }
  /// When the fences end if this host is unmanaged. As for a format that closes, their frames have
  /// then outlived both their lease and kMaxPacketLifetime.
  Time get_expiry() const;
  /// The get_expiry() if the sender has restarted since the fence. A reboot makes it forget the
  /// fence, so it gets time to ask for the frames that were discarded.
  Time get_expiry_after_restart() const;
  /// Every packet that arrived before `read_until` has been processed.
  bool has_expired_fences(Time read_until) const {
    return fenced_paths_ != 0 && read_until >= get_expiry();
  }
  /// Postpones the expiry, because the sender may repeat frames that it sent after the fence.
  void extend_fences(Time now) { extended_at_ = now; }

  /// True if the sender runs release 0.4.0, as far as its last request says.
  bool needs_hashes() const { return needs_hashes_; }
  /// Counts a frame, which is unknown until its headers are in get_header_slot().
  LastFrame on_frame(PathId path, uint32_t body_hash, Time now) {
    const LastFrame frame = {to_ticks(now), wire::kUnknownFingerprint, body_hash,
                             last_frames_[path].count + 1};
    last_frames_[path] = frame;
    return frame;
  }
  /// Takes the place of on_frame() while needs_hashes().
  void on_hashed_frame(PathId path, wire::FrameIdentity identity, Time now) {
    LastFrame& frame = last_frames_[path];
    frame = {to_ticks(now), identity.fingerprint, identity.hash, frame.count + identity.hash};
  }
  /// For a frame that was sent before the path's last one. It is neither the last nor counted.
  void on_overtaken_frame(PathId path, Time now) { last_frames_[path].ticks = to_ticks(now); }
  /// Any number of frames may have been delivered until `now`, and the last one is unknown.
  void on_unknown_frames(PathId path, Time now);
  /// The same until `end_time`. A later frame remains the last one.
  void on_uncounted_frames(PathId path, Time end_time, Time now);
  HeaderSlot& get_header_slot(PathId path) { return headers_.get_slot(path); }
  LastHeaders& get_headers() { return headers_; }
  const LastHeaders& get_headers() const { return headers_; }
  void prefetch_path(PathId path) const {
    common::prefetch_line(&needs_hashes_);
    common::prefetch_line(&last_frames_[path]);
    headers_.prefetch_slot_pointer(path);
  }
  /// `frames` are what the previous process knew while a classifier delivered frames too. They are
  /// true only together with that classifier's record.
  void set_provisional_frames(const std::array<LastFrame, kPathCount>& frames);
  /// From now on a classifier may deliver frames too. If it `has_earlier_record`, the provisional
  /// frames apply to the paths that have had no frame since.
  void start_offload(bool has_earlier_record);
  void invalidate_count(PathId path);
  bool is_offloaded() const { return is_offloaded_; }
  bool is_after_last_frame(PathId path, Time time, Time now) const;
  /// A classifier has delivered `frame_count` more frames, and `last` at `delivered_at`. Without
  /// that time, `last` completes an earlier call in which it was empty. `is_last_on_path`
  /// says whether `last` has arrived after the worker's frames, if that is known.
  void on_offloaded_frames(PathId path, uint32_t frame_count, const HeaderSlot& last,
                           std::optional<Time> delivered_at, Time now,
                           std::optional<bool> is_last_on_path = std::nullopt);
  const LastFrame& get_last_frame(PathId path) const { return last_frames_[path]; }
  /// Never longer than the true one.
  Duration get_idle_time(PathId path, Time now) const;
  uint32_t get_count_seed() const { return count_seed_; }
  /// These two restore what a crashed process had recorded.
  void set_last_frame(PathId path, const LastFrame& frame) {
    last_frames_[path] = frame;
    needs_hashes_ |= frame.fingerprint > wire::kNoFrameFingerprint;
  }
  void set_count_seed(uint32_t count_seed) { count_seed_ = count_seed; }
  /// Call for each frame that a fence holds or discards.
  void on_fenced_frame(PathId path, uint32_t fingerprint) {
    first_fenced_frames_.try_emplace(path, fingerprint);
  }
  void on_discard(Time now) { discarded_at_ = now; }
  /// The paths that have delivered a frame.
  PathSet get_used_paths() const;
  /// The paths whose last delivered frame is known.
  PathSet get_identified_paths() const;
  /// Call as each request arrives.
  void on_request(const wire::ControlMessage& request, Time now);
  /// `issued_at` is the time of the marker's cookie, or kDistantPast if another process issued it.
  void on_marker(const wire::ControlMessage& marker, Time issued_at, Time now);
  /// Call before a lease request is answered.
  void on_lease_request(const paths::SenderMapping& mapping, Time now);
  paths::LastFrame& add_last_frame(PathId path, paths::Status& status) const;
  void add_last_deliveries(paths::Status& status, Time now) const;

  /// Fences those of the requested paths that have been silent since the cookie was issued, and the
  /// lossy ones that have had no marker from after `requested_at`, which is in the sender's clock.
  void fence_silent_paths(const paths::FenceRequest& request, Time requested_at, Time issued_at,
                          Time now, paths::Status& status);
  /// Replaces the last frames that fence_silent_paths() has reported, for a host whose kernel may
  /// have delivered later ones.
  void hide_last_frames(const paths::FenceRequest& request, Time issued_at,
                        paths::Status& status) const;
  /// Fences all paths, unless `mapping` has no predecessor. Returns false if the request's cookie
  /// was issued before the last fence or the last new mapping.
  bool fence_earlier_mappings(const paths::SenderMapping& mapping, Time issued_at, Time now);
  void lift_fences(PathSet paths);
  /// For a host that is or was unmanaged, whose peers may send without a lease or a marker.
  void expire_fences(Time read_until);

  /// The fences are in the runtime record.
  void save(state::Inbound& saved) const;
  void restore(const state::Inbound& saved, Time now);

 private:
  /// An idle time wraps after 78 hours, to a shorter one, which is always the safe side.
  static constexpr int kTickShift = 16;
  static uint32_t to_ticks(Time time) { return time.time_since_epoch().count() >> kTickShift; }

  /// wire::kUnknownFingerprint if no frame has met the path's fence.
  uint32_t find_first_fenced_frame(PathId path) const;
  /// Null unless the path's last frame has its headers there.
  const HeaderSlot* find_last_headers(PathId path) const;
  bool is_identified(PathId path) const;
  bool has_mapping(uint64_t mapping) const;
  void write_entry(PathSet fenced_paths, Time fenced_at, std::optional<uint64_t> new_mapping);

  PathSet fenced_paths_ = 0;
  uint32_t count_seed_;
  bool needs_hashes_ = false;
  bool is_offloaded_ = false;
  LastHeaders headers_;
  /// By path: a provisional frame, and the path's count when that was set.
  std::vector<std::pair<LastFrame, uint32_t>> provisional_frames_;
  std::array<LastFrame, kPathCount> last_frames_;
  /// A fence request needs a later cookie: when a marker last arrived, or a fence was refused.
  std::array<Time, kPathCount> heard_at_;
  /// The same in the clock of `incarnation_`: when that marker or request was sent.
  std::array<Time, kPathCount> request_times_;
  Time fenced_at_ = kDistantPast;
  /// The latest cookie of a fence request. The fenced frames' leases were granted no later.
  Time last_granted_at_ = kDistantPast;
  Time extended_at_ = kDistantPast;
  Time discarded_at_ = kDistantPast;
  std::map<PathId, uint32_t> first_fenced_frames_;
  /// The process of the last request, and when it took the place of another.
  uint64_t incarnation_ = 0;
  Time incarnation_changed_at_ = kDistantPast;
  std::vector<uint64_t> mappings_;
  Time mapping_added_at_ = kDistantPast;
  RuntimeRecord* record_;
  RecordKey key_;
};

}  // namespace overlay::protocol
