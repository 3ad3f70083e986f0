#include "protocol/compat/acknowledgement_log.h"

#include <algorithm>

namespace overlay::protocol::compat {
namespace {

/// Outlasts the time for which a sender keeps a frame's headers.
constexpr Duration kGenerationDuration = std::chrono::seconds(6);

}  // namespace

void AcknowledgementLog::rotate() {
  previous_.swap(current_);
  current_.clear();
  generation_started_at_ = kNever;
}

void AcknowledgementLog::invalidate(Time now) {
  current_.clear();
  previous_.clear();
  // Any change that is no sum of hashes keeps a sender's digest from being found or explained.
  for (uint64_t& digest : digests_) {
    digest += now.time_since_epoch().count();
  }
}

void AcknowledgementLog::expire(Time now) {
  if (generation_started_at_ != kNever && now - generation_started_at_ > kGenerationDuration) {
    rotate();
  }
  generation_started_at_ = std::min(generation_started_at_, now);
}

void AcknowledgementLog::fill_reply(wire::ControlMessage& reply) const {
  std::vector<uint64_t> hashes;
  for (const auto* generation : {&previous_, &current_}) {
    for (const Receipt& receipt : *generation) {
      if (receipt.lane == reply.lane) {
        hashes.push_back(receipt.hash);
      }
    }
  }
  uint64_t digest = digests_[reply.lane];
  size_t start = hashes.size();
  while (start != 0 && digest != reply.receipt_digest) {
    digest -= hashes[--start];
  }
  reply.receipt_digest = digest;
  const auto page = std::span(hashes).subspan(start);
  reply.receipts.assign(page.begin(), page.begin() + std::min(page.size(), wire::kMaxReceiptCount));
}

void AcknowledgementLog::save(state::Inbound& saved) const {
  saved.mutable_digests()->Add(digests_.begin(), digests_.end());
  for (const auto* generation : {&previous_, &current_}) {
    for (const Receipt& receipt : *generation) {
      saved.add_receipt_hashes(receipt.hash);
      saved.mutable_receipt_lanes()->push_back(static_cast<char>(receipt.lane));
    }
  }
}

void AcknowledgementLog::restore(const state::Inbound& saved) {
  const std::string& lanes = saved.receipt_lanes();
  check_state(saved.digests_size() == wire::kLaneCount &&
                  std::cmp_equal(saved.receipt_hashes_size(), lanes.size()),
              "receipt log");
  for (int index = 0; index < saved.receipt_hashes_size(); ++index) {
    add(static_cast<uint8_t>(lanes[index]) % wire::kLaneCount, saved.receipt_hashes(index));
  }
  std::ranges::copy(saved.digests(), digests_.begin());
}

}  // namespace overlay::protocol::compat
