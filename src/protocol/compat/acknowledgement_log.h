#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "protocol/state_fields.h"
#include "wire/control_message.h"

namespace overlay::protocol::compat {

/// The large frames that arrived from one worker of release 0.4.0: a digest per lane, which sums
/// their hashes, and the newest hashes themselves. The sender reads those when digests cannot tell
/// it which frames were lost.
class AcknowledgementLog {
 public:
  using Digests = std::array<uint64_t, wire::kLaneCount>;

  const Digests& get_digests() const { return digests_; }

  void add(uint8_t lane, uint64_t hash) {
    digests_[lane] += hash;
    if (current_.size() == kGenerationSize) [[unlikely]] {
      rotate();
    }
    current_.push_back({hash, lane});
  }

  /// Frames may have been delivered without a receipt, so no sender may take earlier ones as lost.
  void invalidate(Time now);
  /// Forgets old receipts. Call for every request.
  void expire(Time now);
  /// Adds the receipts of `reply.lane` that follow `reply.receipt_digest`. If that digest is
  /// unknown, it starts from the oldest receipt and sets the digest before it.
  void fill_reply(wire::ControlMessage& reply) const;

  void save(state::Inbound& saved) const;
  void restore(const state::Inbound& saved);

 private:
  /// A sender asks for the digests at least every 512 large frames.
  static constexpr size_t kGenerationSize = 1024;

  struct Receipt {
    uint64_t hash;
    uint8_t lane;
  };

  void rotate();

  Digests digests_ = {};
  std::vector<Receipt> current_;
  std::vector<Receipt> previous_;
  Time generation_started_at_ = kNever;
};

}  // namespace overlay::protocol::compat
