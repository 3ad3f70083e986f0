#pragma once

#include "lab/check/evidence.h"

namespace overlay::check {

/// When each sender must have stopped using a filtered port.
class FallbackDeadlines {
 public:
  explicit FallbackDeadlines(const Run& run);

  /// `fault` is a port filter of the run's history that dropped frames of `track`.
  Nanoseconds get_deadline(const PairFault& fault, const Track& track) const;

 private:
  /// The fault, the two hosts, and the sending worker, which has its own lease and source ports.
  using Key = std::tuple<const PairFault*, uint32_t, uint32_t, uint32_t>;
  static Key make_key(const PairFault& fault, const Track& track);

  /// Only for senders that had to test their path, and could get an answer.
  absl::flat_hash_map<Key, Nanoseconds> deadlines_;
};

}  // namespace overlay::check
