#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <functional>
#include <numeric>
#include <vector>

namespace overlay::bench {

/// Counts delays by the microsecond. Those over kMaxDelayUs count as that.
class DelayHistogram {
 public:
  static constexpr uint32_t kMaxDelayUs = 100000;

  void add_delay(uint32_t delay_us) { ++counts_[std::min(delay_us, kMaxDelayUs)]; }
  void add_histogram(const DelayHistogram& other) {
    std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
  }
  /// The smallest delay that `share` of the delays do not exceed.
  uint32_t get_quantile_us(double share) const {
    std::vector<uint64_t> totals(counts_.size());
    std::partial_sum(counts_.begin(), counts_.end(), totals.begin());
    const auto rank = static_cast<uint64_t>(std::ceil(share * static_cast<double>(totals.back())));
    return std::ranges::lower_bound(totals, rank) - totals.begin();
  }

 private:
  std::vector<uint64_t> counts_ = std::vector<uint64_t>(kMaxDelayUs + 1);
};

}  // namespace overlay::bench
