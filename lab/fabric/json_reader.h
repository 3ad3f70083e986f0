#pragma once

#include <fmt/format.h>

#include <limits>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>

namespace overlay::fabric {

/// Reads the keys of one JSON object. Errors are std::invalid_argument and name the key.
class JsonReader {
 public:
  /// `object` must outlive the reader. `name` starts every error message.
  JsonReader(const nlohmann::json& object, std::string name)
      : object_(object), name_(std::move(name)) {
    if (!object_.is_object()) {
      throw std::invalid_argument(fmt::format("{} must be an object", name_));
    }
  }

  /// Returns nothing if `key` is absent or null.
  template <typename Value>
  std::optional<Value> find(const std::string& key) {
    known_keys_.insert(key);
    const auto entry = object_.find(key);
    if (entry == object_.end() || entry->is_null()) {
      return std::nullopt;
    }
    try {
      return std::optional<Value>(std::in_place, entry->get<Value>());
    } catch (const nlohmann::json::exception& error) {
      throw_invalid(key, error.what());
    }
  }

  template <typename Value>
  Value require(const std::string& key) {
    auto value = find<Value>(key);
    if (!value) {
      throw_invalid(key, "is required");
    }
    return std::move(*value);
  }

  std::optional<double> find_number(const std::string& key, double minimum, double maximum) {
    const auto value = find<double>(key);
    if (value && (*value < minimum || *value > maximum)) {
      throw_invalid(key, fmt::format("is {}, expected {} to {}", *value, minimum, maximum));
    }
    return value;
  }

  /// Reads a duration of at most one hour that is given in units of `unit_ns`.
  std::optional<int64_t> find_duration_ns(const std::string& key, int64_t unit_ns) {
    const auto value = find_number(key, 0, 3600e9 / static_cast<double>(unit_ns));
    return value ? std::optional<int64_t>(*value * static_cast<double>(unit_ns)) : std::nullopt;
  }

  void reject_unknown_keys() const {
    for (const auto& entry : object_.items()) {
      if (!known_keys_.contains(entry.key())) {
        throw_invalid(entry.key(), "is not a known key");
      }
    }
  }

  [[noreturn]] void throw_invalid(std::string_view key, std::string_view cause) const {
    throw std::invalid_argument(fmt::format("{}.{} {}", name_, key, cause));
  }

 private:
  const nlohmann::json& object_;
  std::string name_;
  std::set<std::string> known_keys_;
};

using JsonArray = std::vector<nlohmann::json>;

}  // namespace overlay::fabric
