#pragma once

#include <optional>
#include <string>

namespace overlay::io {

/// A `ct` rule of the bridge family makes Linux reassemble all bridges' datagrams in the tracking
/// hook, where only a zone separates them. Returns the name of a table with such a rule, unless a
/// rule of that family sets a zone. Throws std::runtime_error.
std::optional<std::string> find_tracking_table_without_zone();

}  // namespace overlay::io
