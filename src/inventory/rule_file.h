// The TOML form of tag names, tag lists and rules.
#pragma once

#include "common/toml_reader.h"
#include "inventory/tag_names.h"

namespace overlay::inventory {

using TagList = google::protobuf::RepeatedField<uint32_t>;

// Each throws common::InputError.

/// Reads the top-level key `tags`.
TagNames read_tag_names(common::TomlReader& root);
TagList read_tags(common::TomlReader& table, std::string_view key, const TagNames& names);
schema::Rule read_rule(common::TomlReader& table, const TagNames& names);

// Each returns whole lines, or nothing for an empty list.

std::string format_tag_names(const TagNames::List& list);
std::string format_tags(std::string_view key, const TagList& tags, const TagNames& names);
std::string format_rules(const schema::Network& network, const TagNames& names);

}  // namespace overlay::inventory
