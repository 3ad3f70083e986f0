#pragma once

#include "lab/traffic/reference_time.h"

namespace overlay::rule {

using traffic::kMillisecond;
using traffic::kNever;
using traffic::kSecond;
using traffic::Nanoseconds;

/// A closed interval of reference time.
struct Interval {
  Nanoseconds start = -kNever;
  Nanoseconds end = kNever;

  bool overlaps(const Interval& other) const { return start <= other.end && other.start <= end; }
  bool contains(const Interval& other) const { return start <= other.start && other.end <= end; }
  Interval widen(Nanoseconds before, Nanoseconds after) const {
    return {start - before, end + after};
  }
};

}  // namespace overlay::rule
