#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <utility>

namespace overlay::inventory {

/// A request that was rejected without changing anything.
class RequestError : public std::runtime_error {
 public:
  enum Kind : uint8_t {
    kInvalid,
    /// Valid, but not permitted in the fleet's current state.
    kRefused,
    /// Refused for a reason that ends without an operator's action.
    kRetryLater,
  };

  /// `entry` identifies the inventory entry at fault, such as "vm web-1", and may be empty.
  RequestError(Kind kind, const std::string& message, std::string entry = {})
      : std::runtime_error(message), kind_(kind), entry_(std::move(entry)) {}

  Kind get_kind() const { return kind_; }
  const std::string& get_entry() const { return entry_; }

 private:
  Kind kind_;
  std::string entry_;
};

}  // namespace overlay::inventory
