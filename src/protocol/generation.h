// A finalized fleet speaks one format, and so does a fleet at `legacy` of the next cutover. They
// are the same state, and the only one in which builds of two generations meet.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>

#include "schema/tables.pb.h"
#include "wire/format.h"

namespace overlay::protocol {

/// Empty if `assignment` has no equivalent in `generation`.
inline std::optional<schema::Assignment> convert_assignment(
    schema::Assignment assignment, uint32_t generation = wire::kGeneration) {
  const bool is_next =
      uint64_t{assignment.generation()} + 1 == generation && assignment.finalized();
  const bool is_previous = assignment.generation() == uint64_t{generation} + 1 &&
                           assignment.stage() == schema::STAGE_LEGACY;
  if (is_next || is_previous) {
    assignment.set_generation(generation);
    assignment.set_stage(is_next ? schema::STAGE_LEGACY : schema::STAGE_CONTRACTED);
    assignment.set_finalized(is_previous);
  }
  return assignment.generation() == generation ? std::optional(assignment) : std::nullopt;
}

/// Why convert_assignment() fails.
inline std::string describe_generation_conflict(uint32_t current_generation, uint32_t generation) {
  return "cutover " + std::to_string(current_generation + 1) + " is under way, and a build for " +
         "cutover " + std::to_string(generation + 1) + " can run only " +
         (generation > current_generation ? "after the one before it is finalized"
                                          : "at stage legacy of the one after it");
}

/// Converts to this build's generation. Throws std::runtime_error.
inline schema::Assignment require_own_generation(const schema::Assignment& assignment) {
  if (std::optional<schema::Assignment> converted = convert_assignment(assignment)) {
    return *std::move(converted);
  }
  throw std::runtime_error(
      describe_generation_conflict(assignment.generation(), wire::kGeneration));
}

}  // namespace overlay::protocol
