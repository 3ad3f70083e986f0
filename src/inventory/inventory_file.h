// The TOML form of the inventory, described in docs/inventory.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "schema/inventory.pb.h"

namespace overlay::inventory {

/// Indexed by schema::PortType.
inline const std::vector<std::string_view> kPortTypeNames = {"vhost-user", "tap", "adopted"};

struct InventoryFile {
  schema::InventorySpec spec;
  std::string file_name;
  /// The line of each entry, by RequestError::get_entry().
  absl::flat_hash_map<std::string, uint32_t> entry_lines;

  /// "FILE:LINE", or "FILE" if `entry` is not in the file.
  std::string format_location(const std::string& entry) const;
};

/// Each validates the whole inventory, and throws common::InputError with the file and the line.
InventoryFile parse_inventory_file(const std::filesystem::path& path);
InventoryFile parse_inventory(std::string_view text, const std::string& file_name);

std::string format_inventory(const schema::InventorySpec& spec);

}  // namespace overlay::inventory
