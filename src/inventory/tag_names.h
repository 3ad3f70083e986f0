// The fleet's names for tags. VMs and rules store only the values.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <string>

#include "schema/inventory.pb.h"

namespace overlay::inventory {

inline constexpr size_t kMaxTagNameCount = 65'536;

/// A valid name that cannot be taken for a number or a keyword.
bool is_valid_tag_name(std::string_view name);

/// Each name has one value, and each value at most one name.
class TagNames {
 public:
  using List = google::protobuf::RepeatedPtrField<schema::TagName>;

  TagNames() = default;
  /// Throws RequestError for an invalid name, and for a name or a value that is listed twice.
  explicit TagNames(const List& list);

  void apply_change(const schema::InventoryChange& change);
  /// Sorted by name.
  List make_list() const;
  const std::map<std::string, uint32_t>& get_values() const { return values_; }

  std::optional<uint32_t> find_value(const std::string& name) const;
  /// Takes a name, or a decimal or 0x number. Throws std::invalid_argument.
  uint32_t parse_tag(const std::string& text) const;
  /// The name, or the decimal number if `tag` has none.
  std::string format_tag(uint32_t tag) const;
  std::string describe_rule(const schema::Rule& rule) const;

 private:
  void erase_name(const std::string& name);

  std::map<std::string, uint32_t> values_;
  absl::flat_hash_map<uint32_t, std::string> names_;
};

/// Adds to `change` the names of `listed` that differ from `current` and, if `is_replacement`, the
/// removal of the others. Throws RequestError.
void plan_tag_names(const TagNames& current, const TagNames::List& listed, bool is_replacement,
                    schema::InventoryChange& change);

/// Gives the last tags of `vm` the values that its reported_tag_names have in `names`. Returns the
/// first name without a value, if there is one.
[[nodiscard]] std::optional<std::string> resolve_reported_tags(const TagNames& names,
                                                               schema::Vm& vm);

}  // namespace overlay::inventory
