#include "inventory/tag_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "inventory/validation.h"
#include "schema/rule_text.h"

namespace overlay::inventory {

bool is_valid_tag_name(std::string_view name) {
  const std::string lowercase_name = absl::AsciiStrToLower(std::string(name));
  return is_valid_name(name) && absl::ascii_isalpha(name.front()) &&
         lowercase_name != schema::kWildcard && lowercase_name != "none";
}

TagNames::TagNames(const List& list) {
  if (static_cast<size_t>(list.size()) > kMaxTagNameCount) {
    throw RequestError(RequestError::kInvalid, fmt::format("{} tag names exceed the limit of {}",
                                                           list.size(), kMaxTagNameCount));
  }
  for (const schema::TagName& tag : list) {
    validate_name("tag", tag.name());
    if (!is_valid_tag_name(tag.name())) {
      reject_entry("tag", tag.name(),
                   "a tag's name starts with a letter, and is neither 'any' nor 'none'");
    }
    if (!values_.emplace(tag.name(), tag.value()).second) {
      reject_entry("tag", tag.name(), "the name is used twice");
    }
    if (const auto [owner, is_first] = names_.emplace(tag.value(), tag.name()); !is_first) {
      reject_entry("tag", tag.name(),
                   fmt::format("the value {} has the name '{}'", tag.value(), owner->second));
    }
  }
}

void TagNames::erase_name(const std::string& name) {
  if (const auto node = values_.extract(name)) {
    names_.erase(node.mapped());
  }
}

void TagNames::apply_change(const schema::InventoryChange& change) {
  for (const std::string& name : change.removed_tag_names()) {
    erase_name(name);
  }
  // Two names can exchange their values.
  for (const schema::TagName& tag : change.tag_names()) {
    erase_name(tag.name());
  }
  for (const schema::TagName& tag : change.tag_names()) {
    values_[tag.name()] = tag.value();
    names_[tag.value()] = tag.name();
  }
}

TagNames::List TagNames::make_list() const {
  List list;
  for (const auto& [name, value] : values_) {
    schema::TagName& tag = *list.Add();
    tag.set_name(name);
    tag.set_value(value);
  }
  return list;
}

std::optional<uint32_t> TagNames::find_value(const std::string& name) const {
  const auto entry = values_.find(name);
  return entry != values_.end() ? std::optional(entry->second) : std::nullopt;
}

uint32_t TagNames::parse_tag(const std::string& text) const {
  if (const std::optional<uint32_t> value = find_value(text)) {
    return *value;
  }
  uint32_t tag = 0;
  if (text.starts_with("0x") ? absl::SimpleHexAtoi(text, &tag) : absl::SimpleAtoi(text, &tag)) {
    return tag;
  }
  throw std::invalid_argument(fmt::format(
      "tag '{}' is {}", absl::CEscape(text.substr(0, 80)),
      is_valid_tag_name(text)
          ? "not a known name; list it in the file's top-level 'tags', or run 'overlayctl tag add'"
          : "not an integer from 0 to 4294967295, nor a name"));
}

std::string TagNames::format_tag(uint32_t tag) const {
  const auto entry = names_.find(tag);
  return entry != names_.end() ? entry->second : std::to_string(tag);
}

std::string TagNames::describe_rule(const schema::Rule& rule) const {
  return schema::describe_rule(rule, std::bind_front(&TagNames::format_tag, this));
}

void plan_tag_names(const TagNames& current, const TagNames::List& listed, bool is_replacement,
                    schema::InventoryChange& change) {
  const TagNames listed_names(listed);
  for (const schema::TagName& tag : listed) {
    const std::optional<uint32_t> value = current.find_value(tag.name());
    if (value && value != tag.value() && !is_replacement) {
      reject_entry("tag", tag.name(),
                   fmt::format("already in the inventory, with the value {}", *value),
                   RequestError::kRefused);
    }
    if (value != tag.value()) {
      *change.add_tag_names() = tag;
    }
  }
  if (is_replacement) {
    for (const auto& [name, value] : current.get_values()) {
      if (!listed_names.find_value(name)) {
        change.add_removed_tag_names(name);
      }
    }
  } else if (!change.tag_names().empty()) {
    TagNames::List all_names = current.make_list();
    all_names.MergeFrom(change.tag_names());
    const TagNames validated_names(all_names);
  }
}

std::optional<std::string> resolve_reported_tags(const TagNames& names, schema::Vm& vm) {
  int index = vm.tags_size() - vm.reported_tag_names_size();
  for (const std::string& name : vm.reported_tag_names()) {
    const std::optional<uint32_t> value = names.find_value(name);
    if (!value) {
      return name;
    }
    vm.set_tags(index++, *value);
  }
  return std::nullopt;
}

}  // namespace overlay::inventory
