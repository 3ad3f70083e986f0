#pragma once

#include <optional>

#include "model/moves/steps.h"

namespace overlay::model {

/// Order and duplicates are judged in every state. Loss, convergence and independence from a silent
/// bystander are judged in those whose `steps` hold none of the protocol's.
std::optional<std::string_view> find_violation(const Bounds& bounds, const State& state,
                                               const std::vector<Step>& steps);

}  // namespace overlay::model
