#pragma once

#include "datapath/context.h"
#include "protocol/lane_table.h"

namespace overlay::datapath {

/// The frames of up to protocol::kBasePathMtu that a peer's paths may have dropped for their size.
/// They have no receipts, so only a gap in a path's digest reveals them.
class SmallFrameLosses {
 public:
  explicit SmallFrameLosses(Context& context) : context_(context) {}

  static bool is_in_size_range(const SentFrame& frame) {
    return frame.outer_size > protocol::kMinPathMtu && frame.outer_size <= protocol::kBasePathMtu;
  }
  /// `frame` was lost and is not sent again. It is ignored unless is_in_size_range().
  void add_loss(protocol::PathId path, const SentFrame& frame);
  /// The receiver lacks some of the copies from `first` to `last`, whose hashes add up to
  /// `missing_sum`. They are kept if they are all frames above some size in some interval.
  void on_gap(protocol::PathId path, const SentFrame& first, const SentFrame& last,
              uint32_t missing_sum);
  /// Signals the frames whose path has a new measurement, as suspected if they fit it, and starts
  /// one for the others.
  void settle_losses(protocol::LaneTable& lanes);
  /// The paths that must be measured.
  protocol::PathSet get_paths() const;

 private:
  struct Loss {
    TooBigSignal signal;
    protocol::Time sent_at;
    uint16_t outer_size;
    /// Outer and tunnel header bytes in the smallest form that the frame may take.
    uint16_t min_overhead;
    protocol::PathId path;
  };

  Context& context_;
  std::vector<Loss> losses_;
};

}  // namespace overlay::datapath
