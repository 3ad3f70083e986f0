#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <initializer_list>
#include <nlohmann/json.hpp>
#include <string_view>

#include "common/toml_reader.h"

namespace overlay::traffic {

using Json = nlohmann::json;

/// Throws common::InputError unless `object` is an object with only `known_keys`.
inline void reject_unknown_keys(const Json& object, std::string_view object_name,
                                std::initializer_list<std::string_view> known_keys) {
  if (!object.is_object()) {
    throw common::InputError(fmt::format("{} must be an object", object_name));
  }
  for (const auto& item : object.items()) {
    if (std::ranges::find(known_keys, item.key()) == known_keys.end()) {
      throw common::InputError(fmt::format("{} has the unknown key '{}'; known keys: {}",
                                           object_name, item.key(), fmt::join(known_keys, ", ")));
    }
  }
}

/// Returns the index of `name` in `choices`, or throws common::InputError.
template <typename Choices>
size_t find_choice(const Choices& choices, std::string_view name, std::string_view key) {
  const auto choice = std::ranges::find(choices, name);
  if (choice == std::end(choices)) {
    throw common::InputError(
        fmt::format("{} is '{}', but must be one of {}", key, name, fmt::join(choices, ", ")));
  }
  return choice - std::begin(choices);
}

}  // namespace overlay::traffic
