#include "wire/dscp_classes.h"

#include <algorithm>
#include <stdexcept>
#include <string>

namespace overlay::wire {
namespace {

constexpr uint8_t kClassPortCount = 2;
constexpr uint32_t kMaxDscp = 63;

/// RFC 2597 forbids reordering between the drop precedences of one AF class, so they are one class.
uint32_t get_class_key(uint32_t dscp) {
  const bool is_assured_forwarding = dscp > 8 && dscp < 40 && dscp % 2 == 0 && dscp % 8 != 0;
  return is_assured_forwarding ? dscp / 8 * 8 + 2 : dscp;
}

}  // namespace

DscpClasses::DscpClasses(std::span<const uint32_t> values) : values_(values.begin(), values.end()) {
  if (values.size() > kMaxClassCount) {
    throw std::invalid_argument("at most " + std::to_string(kMaxClassCount) +
                                " DSCP values are supported");
  }
  std::ranges::sort(values_);
  uint8_t first_index = kLaneCount;
  for (const uint32_t value : values_) {
    if (value == 0 || value > kMaxDscp) {
      throw std::invalid_argument("DSCP " + std::to_string(value) + " is not from 1 to 63");
    }
    if (first_indexes_[value] != 0) {
      throw std::invalid_argument("DSCP " + std::to_string(value) + " is in the class of DSCP " +
                                  std::to_string(port_dscps_[first_indexes_[value]]));
    }
    first_index -= kClassPortCount;
    std::fill_n(&port_dscps_[first_index], kClassPortCount, value);
    for (uint32_t dscp = 1; dscp <= kMaxDscp; ++dscp) {
      if (get_class_key(dscp) == get_class_key(value)) {
        first_indexes_[dscp] = first_index;
      }
    }
  }
}

DscpClasses::IndexRange DscpClasses::get_range(size_t index) const {
  const auto default_count = static_cast<uint8_t>(kLaneCount - kClassPortCount * values_.size());
  return index < default_count
             ? IndexRange{0, default_count}
             : IndexRange{static_cast<uint8_t>(index - index % kClassPortCount), kClassPortCount};
}

uint16_t DscpClasses::get_covered_buckets(uint16_t lanes) const {
  uint16_t buckets = UINT16_MAX;
  for (size_t index = 0; index < kLaneCount; index += get_range(index).count) {
    for (size_t bucket = 0; bucket < kLaneCount; ++bucket) {
      if ((lanes >> get_range(index).select_index(bucket) & 1U) == 0) {
        buckets &= ~(1U << bucket);
      }
    }
  }
  return buckets;
}

}  // namespace overlay::wire
