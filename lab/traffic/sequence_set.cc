#include "lab/traffic/sequence_set.h"

namespace overlay::traffic {

SequenceSet::SequenceSet(const records::Sequences& encoded) {
  uint32_t end = 0;
  for (int index = 0; index + 1 < encoded.runs_size(); index += 2) {
    const uint32_t first = end + encoded.runs(index);
    end = first + encoded.runs(index + 1);
    insert_range(first, end);
  }
}

void SequenceSet::encode(records::Sequences& encoded) const {
  uint32_t previous_end = 0;
  visit_runs([&](uint32_t first, uint32_t end) {
    encoded.add_runs(first - previous_end);
    encoded.add_runs(end - first);
    previous_end = end;
  });
}

void SequenceSet::insert_range(uint32_t first, uint32_t end) {
  while (first < end) {
    const uint32_t bit_count = std::min(end - first, 64 - first % 64);
    get_or_add_word(first / 64) |= ~uint64_t{0} >> (64 - bit_count) << first % 64;
    first += bit_count;
  }
}

void SequenceSet::insert_all(const SequenceSet& other) {
  for (size_t index = 0; index < other.words_.size(); ++index) {
    get_or_add_word(other.first_word_ + index) |= other.words_[index];
  }
}

void SequenceSet::remove_all(const SequenceSet& other) {
  for (size_t index = 0; index < words_.size(); ++index) {
    words_[index] &= ~other.get_word(first_word_ + index);
  }
}

SequenceSet SequenceSet::intersect(const SequenceSet& other) const {
  SequenceSet result;
  for (size_t index = 0; index < words_.size(); ++index) {
    if (const uint64_t word = words_[index] & other.get_word(first_word_ + index); word != 0) {
      result.get_or_add_word(first_word_ + index) = word;
    }
  }
  return result;
}

uint64_t SequenceSet::count() const {
  uint64_t total = 0;
  for (const uint64_t word : words_) {
    total += std::popcount(word);
  }
  return total;
}

std::pair<uint32_t, uint32_t> SequenceSet::find_gap(uint32_t word_index) const {
  if (word_index < gap_begin_ || word_index >= gap_end_) {
    gap_begin_ = gap_end_ = word_index;
    while (gap_begin_ > first_word_ && get_word(gap_begin_ - 1) == 0) {
      --gap_begin_;
    }
    do {
      ++gap_end_;
    } while (gap_end_ < first_word_ + words_.size() && get_word(gap_end_) == 0);
  }
  return {gap_begin_, gap_end_};
}

std::optional<uint32_t> SequenceSet::find_first(uint32_t sequence) const {
  sequence = std::max(sequence, first_word_ * 64);
  uint64_t mask = ~uint64_t{0} << sequence % 64;
  for (uint32_t index = sequence / 64; index < first_word_ + words_.size(); ++index) {
    if (const uint64_t word = get_word(index) & mask; word != 0) {
      return index * 64 + std::countr_zero(word);
    }
    index = get_word(index) == 0 ? find_gap(index).second - 1 : index;
    mask = ~uint64_t{0};
  }
  return std::nullopt;
}

std::optional<uint32_t> SequenceSet::find_last_below(uint32_t sequence) const {
  sequence = std::min<uint64_t>(sequence, (first_word_ + words_.size()) * 64);
  uint64_t mask = (uint64_t{1} << sequence % 64) - 1;
  for (int64_t index = sequence / 64; index >= first_word_; --index) {
    if (const uint64_t word = get_word(index) & mask; word != 0) {
      return index * 64 + 63 - std::countl_zero(word);
    }
    index = get_word(index) == 0 ? find_gap(index).first : index;
    mask = ~uint64_t{0};
  }
  return std::nullopt;
}

uint32_t SequenceSet::find_first_absent(uint32_t sequence) const {
  uint64_t mask = ~uint64_t{0} << sequence % 64;
  for (uint32_t index = sequence / 64;; ++index) {
    if (const uint64_t word = ~get_word(index) & mask; word != 0) {
      return index * 64 + std::countr_zero(word);
    }
    mask = ~uint64_t{0};
  }
}

void SequenceSet::extend_to(uint32_t word_index) {
  if (words_.empty()) {
    first_word_ = word_index;
  }
  if (word_index < first_word_) {
    words_.insert(words_.begin(), first_word_ - word_index, 0);
    first_word_ = word_index;
  } else {
    words_.resize(word_index - first_word_ + 1);
  }
}

}  // namespace overlay::traffic
