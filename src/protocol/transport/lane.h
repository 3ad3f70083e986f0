#pragma once

#include "common/prefetch.h"
#include "protocol/transport/path.h"

namespace overlay::protocol {

/// The flows of one hash bucket toward one peer, and their change from one path to another.
///
/// The ordering invariant: a lane's frames are on one path at a time. join_path() alone changes it,
/// and only once its frames are covered by a proof. The choice of the next path affects delay but
/// never order.
class Lane {
 public:
  enum class Phase : uint8_t {
    kSettled,
    /// The old path still works, and the lane sends on it while markers try to drain it.
    kMarking,
    /// It holds its frames for a limited time, so that the next marker's reply drains the path.
    kHolding,
    /// It cannot use the old path, and holds its frames until that is drained or fenced.
    kLeaving,
  };

  PathId get_path() const { return path_; }
  Phase get_phase() const { return phase_; }
  bool is_open() const { return phase_ <= Phase::kMarking; }
  Time get_last_sent() const { return last_sent_; }
  bool has_sent() const { return has_sent_; }
  /// True if the lane has carried a frame within a lease duration.
  bool is_active(Time now) const { return has_sent_ && now - last_sent_ < kLeaseDuration; }
  /// True if some of its frames were sent on the current path.
  bool has_used_path() const { return last_sent_ > left_until_; }
  /// True if its frames up to `time` are behind `proven_until`, a proof about the current path.
  bool is_covered(Time time, Time proven_until) const {
    return std::min(last_sent_, time) <= std::max(left_until_, proven_until);
  }

  void prefetch_for_sent() const { common::prefetch_line(this); }
  void on_sent(Time now) {
    advance_time(last_sent_, now);
    has_sent_ = true;
  }
  /// An earlier process may have sent on `path` until `time`.
  void inherit_path(PathId path, Time time);
  void join_path(PathId path);
  void cancel_switch() { reset_switch(Phase::kSettled); }
  void start_leaving() { reset_switch(Phase::kLeaving); }
  /// Advances a switch away from a working path. Returns true if that needs a marker.
  bool advance_switch(const Path& old_path, bool may_hold, Time now);
  /// When advance_switch() has work.
  Time get_deadline(Time now) const { return deadline_ > now ? deadline_ : kNever; }

  /// The lane stays on paths that have carried `size` since `time`.
  void require_size(uint16_t size, Time time);
  /// What lowered the MTU of the lane's path at `time` may have lowered the others' too.
  void on_mtu_lowered(Time time) { advance_time(required_since_, time); }
  bool is_wide_enough(const PathMtu& mtu) const {
    return required_size_ == 0 ||
           (mtu.get_limit() >= required_size_ && mtu.get_passed_at() >= required_since_);
  }
  /// The outer size of the first held frame while that waits for a measurement or a path, or 0.
  uint16_t get_awaited_size() const { return awaited_size_; }
  void set_awaited_size(uint16_t size) { awaited_size_ = size; }

  void save(state::Lane& saved) const;
  void restore(const state::Lane& saved);

 private:
  void reset_switch(Phase phase);

  Time last_sent_ = kDistantPast;
  bool has_sent_ = false;
  PathId path_ = make_path_id(wire::kOldFormat, 0);
  Phase phase_ = Phase::kSettled;
  uint8_t marker_count_ = 0;
  uint8_t abandoned_hold_count_ = 0;
  uint16_t required_size_ = 0;
  uint16_t awaited_size_ = 0;
  Time required_since_ = kDistantPast;
  /// The frames up to this time took earlier paths, which are proven empty of them.
  Time left_until_ = kDistantPast;
  /// The end of the hold, or the earliest start of the next one.
  Time deadline_ = kDistantPast;
};

}  // namespace overlay::protocol
