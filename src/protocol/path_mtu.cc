#include "protocol/path_mtu.h"

#include <algorithm>

namespace overlay::protocol {
namespace {

constexpr int kSearchProbeCount = 8;
// A rise goes unnoticed only if all of these are lost: 4e-5 at 20% loss in each direction.
constexpr int kCheckProbeCount = 10;
// A size is too big after 36 losses in 3 rounds: 2e-11 by chance if half of all round trips fail.
constexpr int kConfirmationProbeCount = 12;
constexpr int kConfirmationRoundCount = 3;
// The limit itself is probed again in those rounds, because the MTU can fall during a search.
constexpr int kLimitProbeCount = 2;
// A pause can separate two rounds.
constexpr Duration kMaxConfirmationAge = std::chrono::milliseconds(500);

}  // namespace

void PathMtu::start_check() {
  if (phase_ == Phase::kIdle) {
    phase_ = Phase::kChecking;
  }
}

void PathMtu::restore(uint16_t mtu) {
  limit_ = mtu;
  is_measured_ = true;
}

std::vector<uint16_t> PathMtu::get_probe_sizes(uint16_t link_mtu) const {
  const auto next_size = static_cast<uint16_t>(limit_ + 1);
  std::vector<uint16_t> sizes;
  switch (phase_) {
    case Phase::kIdle:
      break;
    case Phase::kChecking:
      if (is_measured_ && limit_ < link_mtu) {
        sizes.assign(1 + kCheckProbeCount, next_size);
        sizes.front() = limit_;
      } else {
        sizes = {link_mtu};
      }
      break;
    case Phase::kSearching: {
      const int range = upper_bound_ - limit_;
      const int probe_count = std::min(kSearchProbeCount, range);
      for (int index = 1; index <= probe_count; ++index) {
        sizes.push_back(limit_ + range * index / probe_count);
      }
      break;
    }
    case Phase::kConfirming:
      sizes.assign(kLimitProbeCount, limit_);
      sizes.insert(sizes.end(), kConfirmationProbeCount, next_size);
      break;
  }
  return sizes;
}

void PathMtu::on_probe_acknowledged(uint16_t size, Time sent_at) {
  if (std::pair(size, sent_at) > std::pair(largest_acknowledged_, largest_sent_at_)) {
    largest_acknowledged_ = size;
    largest_sent_at_ = sent_at;
  }
}

void PathMtu::on_round_complete(uint16_t link_mtu, Time sent_at) {
  const uint16_t passed = largest_acknowledged_;
  const bool is_result_outdated = passed != 0 && largest_sent_at_ < sent_at;
  if (is_result_outdated && (!is_searching() || passed == link_mtu)) {
    // Only an earlier transmission of the round passed, and the MTU may have fallen since.
    return;
  }
  switch (phase_) {
    case Phase::kIdle:
      break;
    case Phase::kChecking:
      if (is_measured_ && passed == limit_) {
        finish(sent_at);
      } else {
        start_search(std::max(passed, kBasePathMtu), link_mtu, link_mtu, sent_at);
      }
      break;
    case Phase::kSearching: {
      const std::vector<uint16_t> sizes = get_probe_sizes(link_mtu);
      const auto smallest_lost = std::ranges::upper_bound(sizes, passed);
      start_search(std::max(passed, limit_),
                   smallest_lost == sizes.end() ? passed : *smallest_lost - 1, link_mtu, sent_at);
      break;
    }
    case Phase::kConfirming:
      if (passed > limit_) {
        start_search(passed, link_mtu, link_mtu, sent_at);
        break;
      }
      if (passed == limit_ || limit_ == kBasePathMtu) {
        limit_confirmed_at_ = sent_at;
      }
      if (++confirmation_count_ < kConfirmationRoundCount) {
        break;
      }
      if (sent_at - limit_confirmed_at_ <= kMaxConfirmationAge) {
        finish(sent_at);
      } else {
        start_search(kBasePathMtu, limit_, link_mtu, sent_at);
      }
      break;
  }
}

void PathMtu::start_search(uint16_t limit, uint16_t upper_bound, uint16_t link_mtu, Time sent_at) {
  limit_ = std::min(limit, link_mtu);
  upper_bound_ = upper_bound;
  confirmation_count_ = 0;
  limit_confirmed_at_ = kDistantPast;
  is_measured_ = false;
  if (limit_ == link_mtu) {
    finish(sent_at);
  } else {
    phase_ = limit_ < upper_bound_ ? Phase::kSearching : Phase::kConfirming;
  }
}

void PathMtu::finish(Time sent_at) {
  phase_ = Phase::kIdle;
  is_measured_ = true;
  measured_at_ = sent_at;
}

}  // namespace overlay::protocol
