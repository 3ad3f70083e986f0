// The inventory's invariants. Every function throws RequestError.
#pragma once

#include <string>
#include <string_view>

#include "inventory/inventory.h"
#include "inventory/request_error.h"

namespace overlay::inventory {

inline constexpr size_t kMaxHostCount = 10'000;
inline constexpr size_t kMaxNetworkCount = 500'000;
inline constexpr size_t kMaxVmCount = 1'000'000;
/// Over the whole inventory, so that `apply` can read every export. See measure_rules().
inline constexpr size_t kMaxTotalRuleCount = 4'000'000;
inline constexpr size_t kMaxTotalExtraMacCount = 5'000'000;
inline constexpr uint32_t kMinUnderlayMtu = 1200;
inline constexpr uint32_t kMinGuestMtu = 68;
inline constexpr uint32_t kMaxMtu = 9216;
inline constexpr uint32_t kDefaultGuestMtu = 1500;

/// A name is safe to use as a file name, a key, a label or a certificate subject.
bool is_valid_name(std::string_view name);

/// Throws an error about the entry of type `entry_type` ("host", "network", "vm" or "tag") named
/// `name`.
[[noreturn]] void reject_entry(std::string_view entry_type, const std::string& name,
                               std::string_view cause,
                               RequestError::Kind kind = RequestError::kInvalid);

void validate_name(std::string_view entry_type, const std::string& name);
void validate_host(const schema::Host& host);
/// normalize_rules() validates its rules.
void validate_network(const schema::Network& network);

/// Checks the written entries, and that they conflict neither with each other nor with those that
/// remain in `inventory`.
void validate_change(const Inventory& inventory, const schema::InventoryChange& change);

}  // namespace overlay::inventory
