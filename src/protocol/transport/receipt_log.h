#pragma once

#include <vector>

#include "protocol/paths.pb.h"
#include "protocol/state_fields.h"
#include "protocol/transport/path_id.h"
#include "wire/frame_sample.h"

namespace overlay::protocol {

/// The record of a delivered frame that a small MTU could have dropped.
struct Receipt {
  wire::FrameSample sample;
  /// The path's count after the frame.
  uint32_t count;
  uint16_t frame_size;
  uint16_t path;
};

/// The newest receipts for one worker of a peer. A path's count tells the sender how many frames
/// are missing, and it then reads the receipts to learn which.
class ReceiptLog {
 public:
  /// A reply with this many fits a control message.
  static constexpr int kPageSize = 120;
  /// The log has at least this many receipts, and at most twice as many.
  static constexpr size_t kGenerationSize = 1024;

  void add_receipt(const Receipt& receipt, Time now) { append_receipt(now) = receipt; }
  /// The caller fills the result.
  [[gnu::always_inline]] Receipt& append_receipt(Time now) {
    if (current_.size() == kGenerationSize) [[unlikely]] {
      rotate_generations(now);
    }
    return current_.emplace_back();
  }

  /// Frames may have been delivered without a receipt until `time`.
  void mark_incomplete(Time time) { advance_time(complete_since_, time); }
  /// Forgets old receipts. Call for every request.
  void expire_receipts(Time now);
  paths::ReceiptPage read_page(const paths::ReceiptQuery& query, Time now) const;

  void save(state::Inbound& saved) const;
  void restore(const state::Inbound& saved, Time now);

 private:
  void rotate_generations(Time now);

  std::vector<Receipt> current_;
  std::vector<Receipt> previous_;
  /// The index of the first of `previous_`, among all receipts that this log has had.
  uint64_t first_index_ = 0;
  Time complete_since_ = kDistantPast;
  /// When `previous_` ended.
  Time rotated_at_ = kDistantPast;
};

}  // namespace overlay::protocol
