#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "datapath/transport/small_frame_losses.h"
#include "protocol/transport/path.h"

namespace overlay::datapath {

class Backlog;
class HeldFrameCodec;

/// The frames toward one peer that are not yet acknowledged. A dead path and a slow one look the
/// same, and a fence discards what either still holds, so those frames are sent again. No other
/// frame is, because its original could still arrive.
///
/// Replies name each path's last delivered frame by its hash. Equal frames are told apart by the
/// path's digest, which is the sum of the hashes. Where that fails, the latest of them counts as
/// delivered, so that none arrives twice.
class ResendLog {
 public:
  ResendLog(Context& context, const protocol::PeerSession& session)
      : context_(context), session_(session), small_losses_(context) {}
  ~ResendLog();

  using LossHandler = std::function<void(const SentFrame&)>;

  /// False until the first lease reply.
  bool has_digest_seed() const { return digest_seed_ != 0; }
  uint32_t get_digest_seed() const { return digest_seed_; }
  bool has_frames(protocol::PathId path) const {
    return path < queues_.size() && queues_[path] && queues_[path]->head != nullptr;
  }
  /// See protocol::LaneDemand.
  protocol::PathSet get_full_window_paths() const;

  void add_frame(protocol::PathId path, uint8_t lane,
                 const std::shared_ptr<const Encapsulation>& encapsulation,
                 const ValidatedFrame& frame, size_t outer_size);
  /// True if a reply since the last call has shown a lost frame before a delivered one.
  bool take_gap_flag() { return std::exchange(has_found_gap_, false); }
  /// The frame that was last added to `path` repeats a lost one.
  void mark_repeat(protocol::PathId path) {
    if (has_frames(path)) {
      queues_[path]->tail->is_repeat = true;
    }
  }

  /// Frees the copies that `status` acknowledges. Returns the paths whose last frame it lacks.
  protocol::PathSet on_lease_reply(const paths::Status& status, protocol::Time request_time);
  /// The paths on which a fence could discard a frame that would not be sent again.
  protocol::PathSet get_unrepeatable_paths(const protocol::LaneTable& lanes,
                                           const Backlog& backlog) const;
  /// Protects the copies of `paths`, and of no others, from eviction.
  void pin_paths(protocol::PathSet paths);
  /// Passes the frames of a fenced path that certainly were not delivered to `on_loss`, oldest
  /// first, and frees all its copies. No delivered frame was sent after `last_delivery`.
  void take_lost_frames(const paths::LastFrame& last_frame, protocol::Time last_delivery,
                        protocol::Time drained_until, const LossHandler& on_loss);
  /// For the report of the marker of `marker_time`: the oldest of the path's last frames that it
  /// did not find. Their copies stay for a fence. Returns nothing if the frames are given up,
  /// because they exceed `path_mtu`, `should_repeat` is false or a later frame has arrived.
  std::optional<protocol::MissingFrame> find_missing_frame(
      const paths::LastFrame& last_frame, protocol::Time marker_time, protocol::Time drained_until,
      size_t path_mtu, const std::function<bool(const protocol::MissingFrame&)>& should_repeat);

  /// `last_frame` is from a marker that followed all frames of its path. If their copies were freed
  /// without an acknowledgement, only this report says what the next frame follows.
  void on_final_report(const paths::LastFrame& last_frame);

  /// True if the marker of `marker_time` found no new frame on its path, although one without a
  /// receipt and over protocol::kMinPathMtu was sent between `start_time` and the marker.
  bool has_missing_small_frame(const paths::LastFrame& last_frame, protocol::Time start_time,
                               protocol::Time marker_time);

  SmallFrameLosses& get_small_losses() { return small_losses_; }
  const SmallFrameLosses& get_small_losses() const { return small_losses_; }

  void save(state::Peer& saved, HeldFrameCodec& codec) const;
  void restore(const state::Peer& saved, const HeldFrameCodec& codec);

 private:
  SentQueue& get_queue(protocol::PathId path);
  /// If `digest` shows that the receiver's process has had no frame of the path, frees the copies
  /// that its predecessor may have delivered. Returns true if no other copy has been delivered.
  bool discard_ambiguous_frames(SentQueue& queue, uint32_t digest);
  /// The copies from `first` on are lost. Those after `drained_until` go to `on_loss`. Later frames
  /// may have overtaken the others, which can only get a too-big signal.
  void take_frames(protocol::PathId path, const SentFrame* first, protocol::Time drained_until,
                   const LossHandler& on_loss);
  /// Frees the copies up to the last delivered frame. Returns false if that is unknown. If a route
  /// has become shorter, later frames may have been delivered before it, and are freed too. A
  /// request that was sent at `arrival_time` would have arrived together with that frame.
  bool acknowledge_frames(SentQueue& queue, const paths::LastFrame& last_frame,
                          protocol::Time last_delivery,
                          protocol::Time arrival_time = protocol::kDistantPast);

  Context& context_;
  /// Paths whose copies a handover left out. get_queue() applies this to their queues.
  protocol::PathSet uncopied_paths_ = 0;
  /// Identifies the receiver's digests, which all begin at this value.
  uint32_t digest_seed_ = 0;
  /// Later frames have reached no process with an earlier seed.
  protocol::Time digest_seed_received_at_ = protocol::kDistantPast;
  /// The receiver cannot name their last frames.
  protocol::PathSet unidentified_paths_ = 0;
  bool has_found_gap_ = false;
  const protocol::PeerSession& session_;
  /// By path. The queues are allocated on first use.
  std::vector<std::unique_ptr<SentQueue>> queues_;
  SmallFrameLosses small_losses_;
};

/// A time after which no frame that a path has delivered was sent.
protocol::Time get_last_delivery(protocol::Duration idle_time, protocol::Time now);

}  // namespace overlay::datapath
