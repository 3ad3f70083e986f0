// The commands for rules and tag names, and the arguments that other commands share with them.
#pragma once

#include "ctl/command_context.h"
#include "inventory/tag_names.h"

namespace overlay::ctl {

/// Each parser throws std::invalid_argument. The controller is asked only for a tag's name.
class RuleParser {
 public:
  explicit RuleParser(CommandContext& context) : context_(context) {}

  uint32_t parse_tag(const std::string& text);
  /// The single text "none" is the empty list.
  schema::InventoryEdit::SetPolicy::TagList parse_tags(const std::vector<std::string>& texts);
  /// Each text is ACTION:SOURCE_TAG:DESTINATION_TAG[:PROTOCOL[:PORT]], or the single one is "none".
  schema::InventoryEdit::SetPolicy::RuleList parse_rules(const std::vector<std::string>& texts);

  struct RuleFields {
    std::string action;
    std::string source_tag;
    std::string destination_tag;
    std::string protocol;
    std::vector<std::string> ports;
    std::vector<std::string> icmp_types;
  };
  /// An empty tag or protocol matches all.
  schema::Rule parse_rule(const RuleFields& fields);

 private:
  CommandContext& context_;
  std::optional<inventory::TagNames> names_;
};

void add_rule_commands(CLI::App& app, CommandContext& context);
void add_tag_commands(CLI::App& app, CommandContext& context);

}  // namespace overlay::ctl
