// Strict TOML input. Every error is an InputError whose text is "FILE:LINE: cause".
//
//   const toml::table document = parse_toml_file(path);
//   TomlReader root(document);
//   const auto name = root.get<std::string>("name");
//   const auto worker_count = root.get_integer<uint32_t>("workers", 1, 8, 1);
//   for (TomlReader& host : root.get_tables("host")) { ...; host.reject_unknown_keys(); }
//   root.reject_unknown_keys();
#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <filesystem>
#include <limits>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace overlay::common {

/// Invalid input from the user.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Accepts a UTF-8 byte order mark and CRLF. Duplicate keys are errors.
toml::table parse_toml_file(const std::filesystem::path& path);
toml::table parse_toml(std::string_view text, std::string_view file_name);

/// Returns "FILE:LINE".
std::string format_location(const toml::source_region& source);
[[noreturn]] void throw_input_error(const toml::source_region& source, std::string_view cause);
[[noreturn]] void throw_type_error(const toml::node& node, std::string_view key,
                                   std::string_view expected);

/// Converts `node` to bool, std::string, double or an integer type. `key` appears in the error.
template <typename Value>
Value convert_node(const toml::node& node, std::string_view key) {
  if constexpr (std::is_same_v<Value, bool> || std::is_same_v<Value, std::string>) {
    if (auto value = node.value_exact<Value>()) {
      return *std::move(value);
    }
    throw_type_error(node, key, std::is_same_v<Value, bool> ? "true or false" : "a string");
  } else if constexpr (std::is_floating_point_v<Value>) {
    if (const auto value = node.value<Value>()) {
      return *value;
    }
    throw_type_error(node, key, "a number");
  } else {
    const auto value = node.value_exact<int64_t>();
    if (value && std::in_range<Value>(*value)) {
      return static_cast<Value>(*value);
    }
    throw_type_error(node, key,
                     fmt::format("an integer from {} to {}", std::numeric_limits<Value>::min(),
                                 std::numeric_limits<Value>::max()));
  }
}

/// Reads one table and remembers which keys were asked for. The document must outlive it.
class TomlReader {
 public:
  explicit TomlReader(const toml::table& table) : table_(&table) {}

  const toml::table& get_raw_table() const { return *table_; }
  bool has_key(std::string_view key) const { return table_->contains(key); }

  /// Marks `key` as known. Null if it is absent.
  const toml::node* find_node(std::string_view key);
  const toml::node& get_node(std::string_view key);

  template <typename Value>
  std::optional<Value> find(std::string_view key) {
    const toml::node* node = find_node(key);
    return node != nullptr ? std::optional(convert_node<Value>(*node, key)) : std::nullopt;
  }

  template <typename Value>
  Value get(std::string_view key) {
    return convert_node<Value>(get_node(key), key);
  }

  template <typename Value>
  Value get(std::string_view key, Value default_value) {
    return find<Value>(key).value_or(std::move(default_value));
  }

  /// The key is required unless `default_value` is given. The bounds are inclusive.
  template <typename Integer>
  Integer get_integer(std::string_view key, Integer minimum, Integer maximum,
                      std::optional<Integer> default_value = std::nullopt) {
    if (default_value && find_node(key) == nullptr) {
      return *default_value;
    }
    const toml::node& node = get_node(key);
    const auto value = node.value_exact<int64_t>();
    if (!value || std::cmp_less(*value, minimum) || std::cmp_greater(*value, maximum)) {
      throw_type_error(node, key, fmt::format("an integer from {} to {}", minimum, maximum));
    }
    return static_cast<Integer>(*value);
  }

  /// Empty if the key is absent.
  template <typename Value>
  std::vector<Value> get_array(std::string_view key) {
    std::vector<Value> values;
    if (const toml::array* array = find_array(key)) {
      for (const toml::node& element : *array) {
        values.push_back(convert_node<Value>(element, key));
      }
    }
    return values;
  }

  /// Returns the index of the value among `choices`, ignoring letter case.
  size_t get_choice(std::string_view key, const std::vector<std::string_view>& choices,
                    std::optional<size_t> default_index = std::nullopt);
  uint32_t get_ipv4(std::string_view key);
  uint64_t get_mac(std::string_view key);
  /// A relative path is resolved against the directory of the file.
  std::filesystem::path get_path(std::string_view key,
                                 const std::optional<std::filesystem::path>& default_path = {});

  std::optional<TomlReader> find_table(std::string_view key);
  /// An empty table if the key is absent.
  TomlReader get_table(std::string_view key);
  /// The elements of [[key]] or of an array of inline tables. Empty if the key is absent.
  std::vector<TomlReader> get_tables(std::string_view key);

  /// Fails for a key that no call has asked for, and lists the known keys. Call it last.
  void reject_unknown_keys() const;

  /// Throws at the line of `key`, or of the table if the key is absent.
  [[noreturn]] void fail(std::string_view key, std::string_view cause) const;

 private:
  const toml::array* find_array(std::string_view key);

  const toml::table* table_;
  std::vector<std::string> known_keys_;
};

}  // namespace overlay::common
