#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "schema/tables.pb.h"

namespace overlay::datapath {

/// A network's tag rules. The first rule that matches decides.
class Policy {
 public:
  using Tags = std::span<const uint32_t>;

  Policy() = default;
  explicit Policy(const schema::Network& network) : allows_by_default_(!network.default_deny()) {
    for (const schema::Rule& rule : network.rules()) {
      rules_.push_back(
          {.source_tag = rule.has_source_tag() ? std::optional(rule.source_tag()) : std::nullopt,
           .destination_tag =
               rule.has_destination_tag() ? std::optional(rule.destination_tag()) : std::nullopt,
           .allows = rule.allow()});
    }
    allows_all_ = allows_by_default_ && std::ranges::all_of(rules_, &Rule::allows);
  }

  bool allows_all() const { return allows_all_; }

  bool allows(Tags source_tags, Tags destination_tags) const {
    const auto matches = [](std::optional<uint32_t> tag, Tags tags) {
      return !tag || std::ranges::find(tags, *tag) != tags.end();
    };
    for (const Rule& rule : rules_) {
      if (matches(rule.source_tag, source_tags) &&
          matches(rule.destination_tag, destination_tags)) {
        return rule.allows;
      }
    }
    return allows_by_default_;
  }

 private:
  struct Rule {
    std::optional<uint32_t> source_tag;
    std::optional<uint32_t> destination_tag;
    bool allows;
  };

  bool allows_all_ = true;
  bool allows_by_default_ = true;
  std::vector<Rule> rules_;
};

}  // namespace overlay::datapath
