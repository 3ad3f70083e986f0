#pragma once

#include <compare>
#include <cstdint>

namespace overlay::io {

/// The comparison `(mark & mask) == value` of a rule.
struct alignas(8) MarkTest {
  uint32_t mask;
  uint32_t value;

  /// True if the result for `mark` is not that for a packet without a mark.
  constexpr bool distinguishes(uint32_t mark) const {
    return value != 0 ? (mark & mask) == value : (mark & mask) != 0;
  }
  /// One of those marks.
  constexpr uint32_t get_example() const { return value != 0 ? value : mask; }

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const MarkTest&) const = default;
};

}  // namespace overlay::io
