#pragma once

#include <stdexcept>

namespace overlay::adopt {

/// A precondition does not hold, and nothing has changed.
struct RefusalError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace overlay::adopt
