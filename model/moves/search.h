#pragma once

#include <optional>

#include "model/moves/steps.h"

namespace overlay::model {

struct SearchResult {
  /// Of states, or of walks.
  size_t count = 0;
  std::optional<std::string_view> violation;
  /// The steps that lead to the violation.
  std::vector<Label> trace;
};

/// Visits every state from every initial placement. States are compared by a 64-bit hash.
SearchResult search_states(const Bounds& bounds);
SearchResult run_random_walks(const Bounds& bounds, size_t walk_count, uint64_t seed);

}  // namespace overlay::model
