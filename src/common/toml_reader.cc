#include "common/toml_reader.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <sstream>

#include "common/address.h"
#include "common/file.h"

namespace overlay::common {

toml::table parse_toml_file(const std::filesystem::path& path) {
  try {
    return parse_toml(read_file(path), path.string());
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

toml::table parse_toml(std::string_view text, std::string_view file_name) {
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    throw InputError(fmt::format("{}:1: the file is UTF-16; save it as UTF-8", file_name));
  }
  try {
    return toml::parse(text, file_name);
  } catch (const toml::parse_error& error) {
    throw_input_error(error.source(), error.description());
  }
}

std::string format_location(const toml::source_region& source) {
  return fmt::format("{}:{}", source.path ? *source.path : "input",
                     std::max<uint32_t>(source.begin.line, 1));
}

void throw_input_error(const toml::source_region& source, std::string_view cause) {
  throw InputError(fmt::format("{}: {}", format_location(source), cause));
}

void throw_type_error(const toml::node& node, std::string_view key, std::string_view expected) {
  std::ostringstream actual;
  if (node.is_value()) {
    actual << toml::node_view(node);
  } else {
    actual << (node.is_array() ? "an array" : "a table");
  }
  throw_input_error(node.source(),
                    fmt::format("'{}' must be {}, not {:.80}", key, expected, actual.str()));
}

const toml::node* TomlReader::find_node(std::string_view key) {
  if (std::ranges::find(known_keys_, key) == known_keys_.end()) {
    known_keys_.emplace_back(key);
  }
  return table_->get(key);
}

const toml::node& TomlReader::get_node(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    fail(key, fmt::format("required key '{}' is missing", key));
  }
  return *node;
}

const toml::array* TomlReader::find_array(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_array()) {
    throw_type_error(*node, key, "an array");
  }
  return node != nullptr ? node->as_array() : nullptr;
}

size_t TomlReader::get_choice(std::string_view key, const std::vector<std::string_view>& choices,
                              std::optional<size_t> default_index) {
  if (default_index && find_node(key) == nullptr) {
    return *default_index;
  }
  const auto match = std::ranges::find(choices, absl::AsciiStrToLower(get<std::string>(key)));
  if (match == choices.end()) {
    throw_type_error(get_node(key), key, fmt::format("one of {}", fmt::join(choices, ", ")));
  }
  return match - choices.begin();
}

uint32_t TomlReader::get_ipv4(std::string_view key) {
  if (const auto address = parse_ipv4(get<std::string>(key))) {
    return *address;
  }
  throw_type_error(get_node(key), key, "an IPv4 address such as 192.0.2.1");
}

uint64_t TomlReader::get_mac(std::string_view key) {
  if (const auto mac = parse_mac(get<std::string>(key))) {
    return *mac;
  }
  throw_type_error(get_node(key), key, "a MAC address such as 02:00:5e:10:00:01");
}

std::filesystem::path TomlReader::get_path(
    std::string_view key, const std::optional<std::filesystem::path>& default_path) {
  if (default_path && find_node(key) == nullptr) {
    return *default_path;
  }
  const toml::node& node = get_node(key);
  const auto text = convert_node<std::string>(node, key);
  if (text.empty()) {
    throw_type_error(node, key, "a path");
  }
  const std::filesystem::path file = node.source().path ? *node.source().path : "";
  return std::filesystem::absolute(file.parent_path() / text);
}

std::optional<TomlReader> TomlReader::find_table(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  if (!node->is_table()) {
    throw_type_error(*node, key, "a table");
  }
  return TomlReader(*node->as_table());
}

TomlReader TomlReader::get_table(std::string_view key) {
  static const toml::table kEmptyTable;
  return find_table(key).value_or(TomlReader(kEmptyTable));
}

std::vector<TomlReader> TomlReader::get_tables(std::string_view key) {
  std::vector<TomlReader> readers;
  if (const toml::array* array = find_array(key)) {
    for (const toml::node& element : *array) {
      if (!element.is_table()) {
        throw_type_error(element, key, "an array of tables");
      }
      readers.emplace_back(*element.as_table());
    }
  }
  return readers;
}

void TomlReader::reject_unknown_keys() const {
  for (const auto& [key, node] : *table_) {
    if (std::ranges::find(known_keys_, key.str()) == known_keys_.end()) {
      throw_input_error(key.source(), fmt::format("unknown key '{}'; the known keys are {}",
                                                  key.str(), fmt::join(known_keys_, ", ")));
    }
  }
}

void TomlReader::fail(std::string_view key, std::string_view cause) const {
  const toml::node* node = table_->get(key);
  throw_input_error(node != nullptr ? node->source() : table_->source(), cause);
}

}  // namespace overlay::common
