#include "inventory/rule_file.h"

#include <absl/strings/ascii.h>

#include "inventory/request_error.h"
#include "inventory/rules.h"
#include "schema/rule.h"
#include "schema/rule_text.h"

namespace overlay::inventory {
namespace {

using common::TomlReader;

/// Calls `parse` with the text of a string or an integer, and adds the location to its error.
auto parse_node(const toml::node& node, std::string_view key, const auto& parse) {
  if (!node.is_string() && !node.is_integer()) {
    common::throw_type_error(node, key, "an integer or a string");
  }
  try {
    return parse(node.is_string() ? **node.as_string() : std::to_string(**node.as_integer()));
  } catch (const std::invalid_argument& error) {
    common::throw_input_error(node.source(), error.what());
  }
}

/// Null if the key is absent or is the wildcard.
const toml::node* find_condition(TomlReader& table, std::string_view key) {
  const toml::node* node = table.find_node(key);
  return node != nullptr &&
                 absl::AsciiStrToLower(node->value_or(std::string())) != schema::kWildcard
             ? node
             : nullptr;
}

const toml::array& get_elements(TomlReader& table, std::string_view key) {
  static const toml::array kEmptyArray;
  const toml::node* node = table.find_node(key);
  if (node != nullptr && !node->is_array()) {
    common::throw_type_error(*node, key, "an array");
  }
  return node != nullptr ? *node->as_array() : kEmptyArray;
}

/// A generated file may list no port by mistake, which must not open all of them.
const toml::array& get_rule_values(TomlReader& table, std::string_view key) {
  const toml::array& values = get_elements(table, key);
  if (values.empty() && table.has_key(key)) {
    table.fail(key, fmt::format("'{}' is empty; delete the key to match all", key));
  }
  return values;
}

uint32_t read_tag(const toml::node& node, std::string_view key, const TagNames& names) {
  return node.is_string() ? parse_node(node, key, std::bind_front(&TagNames::parse_tag, &names))
                          : common::convert_node<uint32_t>(node, key);
}

/// `text` has no character that needs an escape.
std::string format_value(const std::string& text) {
  return std::ranges::all_of(text, absl::ascii_isdigit) ? text : fmt::format("\"{}\"", text);
}

std::string format_array(std::string_view key, const auto& elements, const auto& format_element) {
  std::vector<std::string> values;
  for (const auto& element : elements) {
    values.push_back(format_value(format_element(element)));
  }
  return fmt::format("{} = [{}]", key, fmt::join(values, ", "));
}

std::string format_rule(const schema::Rule& rule, const TagNames& names) {
  std::vector<std::string> fields;
  if (!rule.name().empty()) {
    fields.push_back(fmt::format("name = \"{}\"", rule.name()));
  }
  if (rule.has_source_tag()) {
    fields.push_back("source_tag = " + format_value(names.format_tag(rule.source_tag())));
  }
  if (rule.has_destination_tag()) {
    fields.push_back("destination_tag = " + format_value(names.format_tag(rule.destination_tag())));
  }
  if (rule.has_protocol()) {
    fields.push_back("protocol = " + format_value(schema::format_protocol(rule.protocol())));
  }
  if (!rule.ports().empty()) {
    fields.push_back(format_array("ports", rule.ports(), schema::format_port_range));
  }
  if (!rule.icmp_types().empty()) {
    fields.push_back(format_array("icmp_types", rule.icmp_types(),
                                  std::bind_front(schema::format_icmp_type, rule.protocol())));
  }
  fields.push_back(fmt::format("action = \"{}\"", schema::is_allowing(rule) ? "allow" : "deny"));
  return fmt::format("  {{ {} }},\n", fmt::join(fields, ", "));
}

}  // namespace

TagNames read_tag_names(TomlReader& root) {
  const toml::table& table = root.get_table("tags").get_raw_table();
  TagNames::List list;
  for (const auto& [name, node] : table) {
    if (node.is_table()) {
      common::throw_input_error(name.source(), "a tag's name with a '.' needs quotation marks");
    }
    schema::TagName& tag = *list.Add();
    tag.set_name(std::string(name.str()));
    tag.set_value(common::convert_node<uint32_t>(node, name.str()));
  }
  try {
    return TagNames(list);
  } catch (const RequestError& error) {
    const toml::node* node = table.get(error.get_entry().substr(error.get_entry().find(' ') + 1));
    common::throw_input_error((node != nullptr ? *node : table).source(), error.what());
  }
}

TagList read_tags(TomlReader& table, std::string_view key, const TagNames& names) {
  TagList tags;
  for (const toml::node& node : get_elements(table, key)) {
    tags.Add(read_tag(node, key, names));
  }
  return tags;
}

schema::Rule read_rule(TomlReader& table, const TagNames& names) {
  schema::Rule rule;
  const bool is_allowing = table.get_choice("action", {"deny", "allow"}) == 1;
  if (const toml::node* node = find_condition(table, "source_tag")) {
    rule.set_source_tag(read_tag(*node, "source_tag", names));
  }
  if (const toml::node* node = find_condition(table, "destination_tag")) {
    rule.set_destination_tag(read_tag(*node, "destination_tag", names));
  }
  if (const toml::node* node = find_condition(table, "protocol")) {
    rule.set_protocol(parse_node(*node, "protocol", schema::parse_protocol));
  }
  for (const toml::node& node : get_rule_values(table, "ports")) {
    *rule.add_ports() = parse_node(node, "ports", schema::parse_port_range);
  }
  for (const toml::node& node : get_rule_values(table, "icmp_types")) {
    rule.add_icmp_types(
        parse_node(node, "icmp_types", std::bind_front(schema::parse_icmp_type, rule.protocol())));
  }
  rule.set_name(table.get<std::string>("name", ""));
  schema::set_action(rule, is_allowing);
  table.reject_unknown_keys();
  try {
    normalize_rule(rule);
  } catch (const std::invalid_argument& error) {
    common::throw_input_error(table.get_raw_table().source(), error.what());
  }
  return rule;
}

std::string format_tag_names(const TagNames::List& list) {
  std::string text = list.empty() ? "" : "\n[tags]\n";
  for (const schema::TagName& tag : list) {
    text += fmt::format("{0}{1}{0} = {2}\n", tag.name().find('.') != std::string::npos ? "\"" : "",
                        tag.name(), tag.value());
  }
  return text;
}

std::string format_tags(std::string_view key, const TagList& tags, const TagNames& names) {
  return tags.empty()
             ? ""
             : format_array(key, tags, std::bind_front(&TagNames::format_tag, &names)) + "\n";
}

std::string format_rules(const schema::Network& network, const TagNames& names) {
  std::string lines;
  for (const schema::Rule& rule : network.rules()) {
    lines += format_rule(rule, names);
  }
  return lines.empty() ? "" : fmt::format("rules = [\n{}]\n", lines);
}

}  // namespace overlay::inventory
