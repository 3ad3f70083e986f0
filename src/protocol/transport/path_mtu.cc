#include "protocol/transport/path_mtu.h"

#include <algorithm>

namespace overlay::protocol {
namespace {

// Two rounds cover the sizes from 1,200 to 1,600.
constexpr int kSearchProbeCount = 20;
// A rise goes unnoticed only if all of these are lost: 4e-5 at 20% loss in each direction.
constexpr int kCheckProbeCount = 10;
constexpr int kVerificationPairCount = 6;
constexpr int kConfirmationPairCount = 10;
// Random loss spares this many probes of one size and none of the next with a chance of at most
// 1e-6, however heavy it is. If half of all round trips fail, the chance is 1e-12.
constexpr int kConfirmationReferenceCount = 20;
// After this many rounds in which the limit itself did not pass, the MTU has fallen again.
constexpr int kMaxEmptyRoundCount = 2;
// The same for kBasePathMtu and less, which congestion is more likely to stop than an MTU.
constexpr int kMaxEmptyBaseRoundCount = 10;
// A pause can separate a round's transmissions.
constexpr Duration kMaxConfirmationAge = std::chrono::milliseconds(500);

/// The larger size comes first, so that a queue that fills up favors it.
std::vector<uint16_t> make_pairs(uint16_t larger, uint16_t smaller, int count) {
  std::vector<uint16_t> sizes;
  for (int pair = 0; pair < count; ++pair) {
    sizes.insert(sizes.end(), {larger, smaller});
  }
  return sizes;
}

}  // namespace

void PathMtu::start_check() {
  if (phase_ == Phase::kIdle) {
    set_phase(Phase::kChecking);
  }
}

void PathMtu::on_frame_lost() {
  is_in_doubt_ = true;
  start_check();
}

void PathMtu::start_scan(uint16_t size) {
  if (phase_ == Phase::kIdle) {
    set_phase(size <= limit_ ? Phase::kChecking : Phase::kScanning);
    upper_bound_ = size;
  }
}

void PathMtu::restore(uint16_t mtu) {
  limit_ = mtu;
  is_measured_ = true;
}

void PathMtu::on_round_start(const Hints& hints) {
  hints_ = hints;
  largest_acknowledged_ = 0;
}

bool PathMtu::is_testing_sibling_mtu() const {
  return hints_.sibling_mtu > limit_ && hints_.sibling_mtu < upper_bound_;
}

std::vector<uint16_t> PathMtu::get_search_sizes() const {
  if (is_testing_sibling_mtu()) {
    const auto next_size = static_cast<uint16_t>(hints_.sibling_mtu + 1);
    return {hints_.sibling_mtu, next_size, next_size, upper_bound_};
  }
  std::vector<uint16_t> sizes;
  const int range = upper_bound_ - limit_;
  const int probe_count = std::min(kSearchProbeCount, range);
  for (int index = 1; index <= probe_count; ++index) {
    sizes.push_back(limit_ + range * index / probe_count);
  }
  if (hints_.frame_size > limit_ && hints_.frame_size < upper_bound_) {
    sizes.insert(std::ranges::lower_bound(sizes, hints_.frame_size), hints_.frame_size);
  }
  return sizes;
}

std::vector<uint16_t> PathMtu::get_probe_sizes(uint16_t link_mtu) const {
  std::vector<uint16_t> sizes = get_phase_sizes(link_mtu);
  // If limit_ is outdated, the frame need not wait for the search that corrects it.
  if (phase_ > Phase::kScanning && hints_.frame_size != 0 && hints_.frame_size < limit_) {
    sizes.insert(sizes.begin(), hints_.frame_size);
  }
  return sizes;
}

std::vector<uint16_t> PathMtu::get_phase_sizes(uint16_t link_mtu) const {
  const auto next_size = static_cast<uint16_t>(limit_ + 1);
  switch (phase_) {
    case Phase::kIdle:
      break;
    case Phase::kScanning:
      return {upper_bound_, link_mtu};
    case Phase::kChecking:
      if (is_measured_ && limit_ < link_mtu) {
        std::vector<uint16_t> sizes(1 + kCheckProbeCount, next_size);
        sizes.front() = limit_;
        return sizes;
      }
      return {link_mtu};
    case Phase::kVerifying: {
      // This round can end the measurement long after the check, so it tests for a rise too.
      std::vector<uint16_t> sizes =
          make_pairs(limit_, get_fallback_limit(), kVerificationPairCount);
      sizes.insert(sizes.begin(), limit_ < link_mtu ? kCheckProbeCount : 0, next_size);
      return sizes;
    }
    case Phase::kSearching:
      return get_search_sizes();
    case Phase::kConfirming:
      return make_pairs(next_size, limit_, hints_.is_scan ? 1 : kConfirmationPairCount);
  }
  return {};
}

void PathMtu::on_probe_acknowledged(uint16_t size, Time sent_at) {
  if (std::pair(size, sent_at) > std::pair(largest_acknowledged_, largest_sent_at_)) {
    largest_acknowledged_ = size;
    largest_sent_at_ = sent_at;
  }
  if (size == (phase_ == Phase::kVerifying ? get_fallback_limit() : limit_)) {
    reference_count_ = std::min(reference_count_ + 1, kConfirmationReferenceCount);
  }
}

void PathMtu::on_round_complete(uint16_t link_mtu, Time sent_at) {
  const uint16_t passed = largest_acknowledged_;
  const bool is_result_outdated = passed != 0 && largest_sent_at_ < sent_at;
  if (is_result_outdated && (!is_searching() || passed == link_mtu)) {
    // Only an earlier transmission of the round passed, and the MTU may have fallen since.
    return;
  }
  passed_at_ = passed >= limit_ ? largest_sent_at_ : passed_at_;
  record_rejection(passed, link_mtu, sent_at);
  round_count_ = std::min(round_count_ + 1, 2);
  const bool is_empty = phase_ == Phase::kConfirming ? passed < limit_ : passed == 0;
  empty_round_count_ = is_empty ? empty_round_count_ + 1 : 0;
  switch (phase_) {
    case Phase::kIdle:
      break;
    case Phase::kScanning:
      if (passed == 0) {
        set_phase(Phase::kIdle);
      } else {
        start_search(passed, link_mtu, link_mtu, sent_at);
      }
      break;
    case Phase::kChecking:
      if (!is_measured_ || passed > limit_) {
        start_search(std::max(passed, limit_), link_mtu, link_mtu, sent_at);
      } else if (passed < limit_) {
        set_phase(Phase::kVerifying);
      } else if (is_estimate_ && !hints_.allows_estimate) {
        set_phase(Phase::kConfirming);
      } else {
        finish_measurement(sent_at);
      }
      break;
    case Phase::kVerifying:
      if (passed > limit_) {
        start_search(passed, link_mtu, link_mtu, sent_at);
      } else if (passed == limit_) {
        finish_measurement(sent_at);
      } else if (reference_count_ >= kVerificationPairCount ||
                 empty_round_count_ >= kMaxEmptyBaseRoundCount) {
        start_search(get_fallback_limit(), limit_, link_mtu, sent_at);
      }
      break;
    case Phase::kSearching:
      advance_search(passed, link_mtu, sent_at);
      break;
    case Phase::kConfirming:
      advance_confirmation(passed, link_mtu, sent_at);
      break;
  }
  is_in_doubt_ &= passed < limit_;
}

void PathMtu::record_rejection(uint16_t passed, uint16_t link_mtu, Time sent_at) {
  std::vector<uint16_t> lost_sizes = get_probe_sizes(link_mtu);
  std::erase_if(lost_sizes, [&](uint16_t size) { return size <= passed; });
  if (!lost_sizes.empty()) {
    rejected_size_ = std::ranges::min(lost_sizes);
    rejected_at_ = sent_at;
  } else if (passed >= rejected_size_) {
    rejected_at_ = kDistantPast;
  }
}

void PathMtu::advance_search(uint16_t passed, uint16_t link_mtu, Time sent_at) {
  const bool is_estimate =
      is_testing_sibling_mtu() && passed == hints_.sibling_mtu && hints_.allows_estimate;
  const std::vector<uint16_t> sizes = get_search_sizes();
  const auto smallest_lost = std::ranges::upper_bound(sizes, passed);
  start_search(std::max(passed, limit_), smallest_lost == sizes.end() ? passed : *smallest_lost - 1,
               link_mtu, sent_at);
  if (is_estimate) {
    is_estimate_ = true;
    finish_measurement(sent_at);
  }
}

void PathMtu::advance_confirmation(uint16_t passed, uint16_t link_mtu, Time sent_at) {
  // Another path's MTU is a likely one, so a first round that lost nothing else suffices for it.
  const bool is_confirmed = reference_count_ == kConfirmationReferenceCount ||
                            (limit_ == hints_.sibling_mtu && round_count_ == 1 &&
                             reference_count_ == kConfirmationPairCount);
  if (passed > limit_) {
    start_search(passed, link_mtu, link_mtu, sent_at);
  } else if ((is_confirmed && sent_at - passed_at_ <= kMaxConfirmationAge) ||
             (empty_round_count_ >= kMaxEmptyBaseRoundCount && limit_ == kMinPathMtu)) {
    is_estimate_ = false;
    finish_measurement(sent_at);
  } else if (empty_round_count_ >=
             (limit_ > kBasePathMtu ? kMaxEmptyRoundCount : kMaxEmptyBaseRoundCount)) {
    start_search(get_fallback_limit(), limit_, link_mtu, sent_at);
  }
}

void PathMtu::start_search(uint16_t limit, uint16_t upper_bound, uint16_t link_mtu, Time sent_at) {
  set_limit(std::min(limit, link_mtu), sent_at);
  upper_bound_ = upper_bound;
  link_mtu_ = link_mtu;
  if (limit_ == link_mtu) {
    finish_measurement(sent_at);
  } else {
    set_phase(limit_ < upper_bound_ ? Phase::kSearching : Phase::kConfirming);
  }
}

void PathMtu::set_limit(uint16_t limit, Time sent_at) {
  lowered_at_ = limit < limit_ ? sent_at : lowered_at_;
  limit_ = limit;
  is_measured_ = is_estimate_ = false;
}

void PathMtu::set_phase(Phase phase) {
  phase_ = phase;
  round_count_ = reference_count_ = empty_round_count_ = 0;
}

void PathMtu::finish_measurement(Time sent_at) {
  set_phase(Phase::kIdle);
  is_measured_ = true;
  measured_at_ = sent_at;
}

}  // namespace overlay::protocol
