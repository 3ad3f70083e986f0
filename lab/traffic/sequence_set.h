#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

#include "lab/traffic/records.pb.h"

namespace overlay::traffic {

/// A set of sequence numbers: one bit each in memory, and run lengths in a file.
class SequenceSet {
 public:
  SequenceSet() = default;
  explicit SequenceSet(const records::Sequences& encoded);
  void encode(records::Sequences& encoded) const;

  /// Returns false if `sequence` was already present.
  bool insert(uint32_t sequence) {
    uint64_t& word = get_or_add_word(sequence / 64);
    const uint64_t bit = uint64_t{1} << sequence % 64;
    const bool is_new = (word & bit) == 0;
    word |= bit;
    return is_new;
  }
  /// Inserts [first, end).
  void insert_range(uint32_t first, uint32_t end);
  void insert_all(const SequenceSet& other);
  void remove_all(const SequenceSet& other);
  SequenceSet intersect(const SequenceSet& other) const;

  bool contains(uint32_t sequence) const { return (get_word(sequence / 64) >> sequence % 64) & 1U; }
  bool is_empty() const { return !find_first(0); }
  uint64_t count() const;
  /// The smallest member that is at least `sequence`.
  std::optional<uint32_t> find_first(uint32_t sequence) const;
  /// The largest member that is below `sequence`.
  std::optional<uint32_t> find_last_below(uint32_t sequence) const;

  template <typename Visitor>
  void visit_members(Visitor visit) const {
    for (size_t index = 0; index < words_.size(); ++index) {
      for (uint64_t word = words_[index]; word != 0; word &= word - 1) {
        visit(static_cast<uint32_t>((first_word_ + index) * 64 + std::countr_zero(word)));
      }
    }
  }

  /// Calls `visit(first, end)` for each maximal run of members.
  template <typename Visitor>
  void visit_runs(Visitor visit) const {
    for (auto first = find_first(0); first;) {
      const uint32_t end = find_first_absent(*first);
      visit(*first, end);
      first = find_first(end);
    }
  }

 private:
  uint64_t get_word(uint32_t word_index) const {
    const uint32_t offset = word_index - first_word_;
    return offset < words_.size() ? words_[offset] : 0;
  }
  uint64_t& get_or_add_word(uint32_t word_index) {
    if (word_index - first_word_ >= words_.size()) [[unlikely]] {
      extend_to(word_index);
    }
    gap_end_ = 0;
    return words_[word_index - first_word_];
  }
  void extend_to(uint32_t word_index);
  /// Returns the run of zero words around `word_index`, as [begin, end). It keeps the last one,
  /// because a checker asks about every frame of a long outage.
  std::pair<uint32_t, uint32_t> find_gap(uint32_t word_index) const;
  uint32_t find_first_absent(uint32_t sequence) const;

  std::vector<uint64_t> words_;
  uint32_t first_word_ = 0;
  mutable uint32_t gap_begin_ = 0;
  mutable uint32_t gap_end_ = 0;
};

}  // namespace overlay::traffic
