#include "ctl/rule_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "ctl/text_output.h"
#include "inventory/rules.h"
#include "inventory/validation.h"
#include "schema/rule.h"
#include "schema/rule_text.h"

namespace overlay::ctl {
namespace {

struct Arguments {
  std::string network;
  std::string name;
  std::string value;
  RuleParser::RuleFields fields;
  uint32_t position = 0;
  bool omits_counters = false;
  uint32_t limit = 100;
};

bool is_wildcard(const std::string& text) {
  return text.empty() || absl::AsciiStrToLower(text) == schema::kWildcard;
}

bool is_empty_list(const std::vector<std::string>& texts) {
  return texts.size() == 1 && absl::AsciiStrToLower(texts[0]) == "none";
}

/// An unset shell variable must not widen a rule.
std::string check_not_empty(const std::string& text) {
  return text.empty() ? "the value is empty" : "";
}

/// Returns the options that are added.
std::vector<CLI::Option*> add_match_options(CLI::App& command, RuleParser::RuleFields& fields) {
  return {
      command.add_option("--from", fields.source_tag, "The sending VM's tag (default: any)")
          ->check(check_not_empty),
      command.add_option("--to", fields.destination_tag, "The receiving VM's tag (default: any)")
          ->check(check_not_empty),
      command
          .add_option("--protocol", fields.protocol,
                      "tcp, udp, sctp, icmp, icmpv6 or a number (default: every frame)")
          ->check(check_not_empty),
      add_list_option(command, "--ports,--port", fields.ports,
                      "Destination ports, such as 5432,6000-6010 (default: all)"),
      add_list_option(command, "--icmp-types", fields.icmp_types,
                      "Numbers, or names such as echo-request (default: all)")};
}

void add_network_argument(CLI::App& command, Arguments& arguments) {
  command.add_option("network", arguments.network, "Name of the network")->required();
}

void fill_rule_removal(CommandContext& context, const Arguments& arguments, bool has_match_option,
                       schema::InventoryEdit::RemoveRule& removal) {
  removal.set_network(arguments.network);
  const std::string action = absl::AsciiStrToLower(arguments.name);
  if (action == "allow" || action == "deny") {
    RuleParser::RuleFields fields = arguments.fields;
    fields.action = action;
    *removal.mutable_rule() = RuleParser(context).parse_rule(fields);
  } else if (has_match_option) {
    throw std::invalid_argument("a rule's options follow 'allow' or 'deny', not its ID or name");
  } else {
    removal.set_name(arguments.name);
  }
}

}  // namespace

uint32_t RuleParser::parse_tag(const std::string& text) {
  if (!inventory::is_valid_tag_name(text)) {
    return inventory::TagNames().parse_tag(text);
  }
  if (!names_) {
    names_.emplace(context_.get_client().list_tag_names().tag_names());
  }
  return names_->parse_tag(text);
}

schema::InventoryEdit::SetPolicy::TagList RuleParser::parse_tags(
    const std::vector<std::string>& texts) {
  schema::InventoryEdit::SetPolicy::TagList list;
  for (const std::string& text : is_empty_list(texts) ? std::vector<std::string>() : texts) {
    list.add_tags(parse_tag(text));
  }
  return list;
}

schema::InventoryEdit::SetPolicy::RuleList RuleParser::parse_rules(
    const std::vector<std::string>& texts) {
  schema::InventoryEdit::SetPolicy::RuleList list;
  for (const std::string& text : is_empty_list(texts) ? std::vector<std::string>() : texts) {
    const std::vector<std::string> words = absl::StrSplit(text, ':');
    const std::string action = absl::AsciiStrToLower(words[0]);
    if (words.size() < 3 || words.size() > 5 || (action != "allow" && action != "deny") ||
        std::ranges::count(words, "") != 0) {
      throw std::invalid_argument(fmt::format(
          "rule '{}' is not allow|deny:SOURCE_TAG:DESTINATION_TAG[:PROTOCOL[:PORT]]", text));
    }
    RuleFields fields = {action, words[1], words[2], words.size() > 3 ? words[3] : ""};
    if (words.size() > 4) {
      const bool is_icmp = schema::has_icmp_types(schema::parse_protocol(fields.protocol));
      (is_icmp ? fields.icmp_types : fields.ports).push_back(words[4]);
    }
    *list.add_rules() = parse_rule(fields);
  }
  return list;
}

schema::Rule RuleParser::parse_rule(const RuleFields& fields) {
  schema::Rule rule;
  if (!is_wildcard(fields.source_tag)) {
    rule.set_source_tag(parse_tag(fields.source_tag));
  }
  if (!is_wildcard(fields.destination_tag)) {
    rule.set_destination_tag(parse_tag(fields.destination_tag));
  }
  if (!is_wildcard(fields.protocol)) {
    rule.set_protocol(schema::parse_protocol(fields.protocol));
  }
  for (const std::string& text : fields.ports) {
    *rule.add_ports() = schema::parse_port_range(text);
  }
  for (const std::string& text : fields.icmp_types) {
    rule.add_icmp_types(schema::parse_icmp_type(rule.protocol(), text));
  }
  schema::set_action(rule, fields.action == "allow");
  inventory::normalize_rule(rule);
  return rule;
}

void add_rule_commands(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& group = CommandContext::add_group(app, "rule", "Edit or show one network's rules");

  CLI::App& add = context.add_change_command(
      group, "add", "Add a rule", [&context, arguments](api::ChangeRequest& request) {
        schema::InventoryEdit::AddRule& addition = *request.mutable_edit()->mutable_add_rule();
        addition.set_network(arguments->network);
        addition.set_position(arguments->position);
        *addition.mutable_rule() = RuleParser(context).parse_rule(arguments->fields);
        addition.mutable_rule()->set_name(arguments->name);
      });
  add_network_argument(add, *arguments);
  add.add_option("action", arguments->fields.action,
                 "Verdict if the rule is the first that matches")
      ->transform(CLI::IsMember({"allow", "deny"}, CLI::ignore_case))
      ->required();
  add_match_options(add, arguments->fields);
  add.add_option("--name", arguments->name, "A name for counters, logs and 'rule remove'");
  add.add_option("--position", arguments->position, "From 1 (default: the end)")
      ->check(CLI::Range(1, inventory::kMaxRuleCount));

  const auto match_options = std::make_shared<std::vector<CLI::Option*>>();
  CLI::App& remove = context.add_change_command(
      group, "remove", "Remove a rule, which ends the connections that it admitted",
      [&context, arguments, match_options](api::ChangeRequest& request) {
        fill_rule_removal(context, *arguments,
                          !std::ranges::all_of(*match_options, &CLI::Option::empty),
                          *request.mutable_edit()->mutable_remove_rule());
      });
  add_network_argument(remove, *arguments);
  remove
      .add_option("rule", arguments->name,
                  "The rule's ID or name, or 'allow' or 'deny' with the options of 'rule add'")
      ->required();
  *match_options = add_match_options(remove, arguments->fields);

  CLI::App& list = context.add_command(
      group, "list", "Show the rules, and how many frames each has decided", [&context, arguments] {
        api::RulesRequest request;
        request.set_network(arguments->network);
        request.set_omits_counters(arguments->omits_counters);
        const api::RuleList rules = context.get_client().list_rules(request);
        context.print_result(rules, format_rule_list(rules, !arguments->omits_counters));
      });
  add_network_argument(list, *arguments);
  list.add_flag("--no-counters", arguments->omits_counters, "Ask no host");

  CLI::App& drops = context.add_command(
      group, "drops", "Show a sample of the latest frames that the rules have denied",
      [&context, arguments] {
        api::DeniedFramesRequest request;
        request.set_network(arguments->network);
        request.set_limit(arguments->limit);
        const api::DeniedFrameList frames = context.get_client().list_denied_frames(request);
        context.print_result(frames, format_denied_frames(frames));
      });
  add_network_argument(drops, *arguments);
  drops.add_option("--limit", arguments->limit, "Number of frames")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
}

void add_tag_commands(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& group = CommandContext::add_group(app, "tag", "Edit or show the names of tags");

  CLI::App& add = context.add_change_command(
      group, "add", "Give a tag a name", [arguments](api::ChangeRequest& request) {
        schema::TagName& tag = *request.mutable_edit()->mutable_add()->add_tag_names();
        tag.set_name(arguments->name);
        tag.set_value(inventory::TagNames().parse_tag(arguments->value));
      });
  add.add_option("name", arguments->name, "Name of the tag")->required();
  add.add_option("value", arguments->value, "A 32-bit integer")->required()->check(CLI::Number);

  context
      .add_change_command(group, "remove", "Remove a name. VMs and rules keep the tag",
                          [arguments](api::ChangeRequest& request) {
                            inventory::validate_name("tag", arguments->name);
                            request.mutable_edit()->set_remove_tag_name(arguments->name);
                          })
      .add_option("name", arguments->name, "Name of the tag")
      ->required();

  context.add_command(group, "list", "Show the names and their values", [&context] {
    const api::TagNameList names = context.get_client().list_tag_names();
    context.print_result(names, format_tag_names(names));
  });
}

}  // namespace overlay::ctl
