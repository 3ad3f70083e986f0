#pragma once

#include "datapath/context.h"
#include "protocol/transport/lane_table.h"

namespace overlay::datapath {

/// The frames of up to protocol::kBasePathMtu that a peer's paths may have dropped for their size.
/// They have no receipts, so only a gap in a path's digest reveals them.
class SmallFrameLosses {
 public:
  explicit SmallFrameLosses(Context& context) : context_(context) {}

  static bool is_in_size_range(const SentFrame& frame) {
    return frame.outer_size > protocol::kMinPathMtu && frame.outer_size <= protocol::kBasePathMtu;
  }
  /// `frame` was lost, or may have been, and is not sent again. It is ignored unless
  /// is_in_size_range().
  void add_loss(protocol::PathId path, const SentFrame& frame, bool is_certain = true);
  /// The receiver lacks some of the copies from `first` to `last`, whose hashes add up to
  /// `missing_sum`. The loss is certain if they are all frames above some size in some interval.
  /// Otherwise it may be any of the copies.
  void on_gap(protocol::PathId path, const SentFrame& first, const SentFrame& last,
              uint32_t missing_sum);
  /// Signals the frames whose path has a new measurement, and starts one for the others. A frame
  /// that fits is reported as suspected if its loss is certain.
  void settle_losses(protocol::LaneTable& lanes);
  /// The paths that must be measured.
  protocol::PathSet get_paths() const { return paths_; }

  void save(state::ResendLog& saved) const;
  void restore(const state::ResendLog& saved);

 private:
  struct Loss {
    TooBigSignal signal;
    protocol::Time sent_at;
    /// Outer and tunnel header bytes in the smallest form that the frame may take.
    uint16_t min_overhead;
    protocol::PathId path;
    bool is_certain;
  };

  Context& context_;
  std::vector<Loss> losses_;
  protocol::PathSet paths_ = 0;
};

}  // namespace overlay::datapath
