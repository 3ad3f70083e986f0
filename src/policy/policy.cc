#include "policy/policy.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <map>

#include "policy/frame_judge.h"
#include "policy/rule_counts.h"
#include "schema/rule.h"

namespace overlay::policy {
namespace {

constexpr uint32_t kPortCount = 1 << 16;
constexpr uint32_t kPortsPerPage = 1 << kLowPortBitCount;

using Rules = std::span<const schema::Rule* const>;

void insert_rule(std::span<uint64_t> rules, size_t index) {
  rules[index / 64] |= uint64_t{1} << index % 64;
}

RuleSet join_sets(RuleSet first, const RuleSet& second) {
  std::ranges::transform(first, second, first.begin(), std::bit_or());
  return first;
}

bool has_port_condition(const schema::Rule& rule) {
  return !rule.ports().empty() || !rule.icmp_types().empty();
}

class Compiler {
 public:
  Compiler(const schema::Network& network, Rules rules) : rules_(rules) {
    header_.rule_count = rules.size();
    header_.allows_by_default =
        !network.default_deny() && std::ssize(rules) == network.rules_size();
    header_.is_stateful = header_.inspects_packets = header_.needs_connection_table =
        network.stateful();
    header_.is_audited = network.audit();
    for (size_t index = 0; index < rules.size(); ++index) {
      insert_rule(schema::is_allowing(*rules[index]) ? header_.allowing_rules : denying_rules_,
                  index);
      if (rules[index]->has_protocol()) {
        rule_indexes_by_protocol_[rules[index]->protocol()].push_back(index);
        header_.inspects_packets = 1;
        header_.needs_connection_table |= has_port_condition(*rules[index]);
        if (!schema::is_allowing(*rules[index]) &&
            (has_port_condition(*rules[index]) || get_header_flag(rules[index]->protocol()) != 0)) {
          insert_rule(explicit_denials_, index);
        }
      } else {
        insert_rule(any_protocol_rules_, index);
      }
    }
  }

  std::vector<uint64_t> compile_rules() && {
    words_.resize((sizeof(RulesHeader) + sizeof(class_nodes_) + 7) / 8);
    compile_services();
    compile_tags();
    std::memcpy(words_.data(), &header_, sizeof header_);
    std::memcpy(&words_[sizeof header_ / 8], class_nodes_.data(), sizeof class_nodes_);
    return std::move(words_);
  }

 private:
  /// Returns the offset of the copy.
  template <typename Values>
  uint32_t append_values(const Values& values, size_t alignment) {
    const auto bytes = std::as_bytes(std::span(values));
    const size_t offset = (words_.size() * 8 + alignment - 1) / alignment * alignment;
    words_.resize((offset + bytes.size()) / 8);
    std::memcpy(&words_[offset / 8], bytes.data(), bytes.size());
    return offset;
  }

  ServiceNode make_leaf(const RuleSet& rules) {
    const auto [entry, is_new] = leaves_.try_emplace(rules, kLeafFlag + rule_sets_.size());
    if (is_new) {
      rule_sets_.push_back(rules);
    }
    return entry->second;
  }

  /// Returns the leaf of each interval of ports, by its first port.
  std::map<uint32_t, ServiceNode> divide_ports(std::span<const size_t> rule_indexes,
                                               const RuleSet& any_port_rules) {
    // A port, a rule's index and the change of the number of its ranges that contain the port.
    std::vector<std::tuple<uint32_t, size_t, int>> changes;
    const auto add_range = [&](size_t index, uint32_t first, uint32_t last) {
      if (first <= last && first < kPortCount) {
        changes.emplace_back(first, index, 1);
        changes.emplace_back(std::min(last, kPortCount - 1) + 1, index, -1);
      }
    };
    for (const size_t index : rule_indexes) {
      for (const schema::PortRange& range : rules_[index]->ports()) {
        add_range(index, range.first(), range.last());
      }
      for (const uint32_t type : rules_[index]->icmp_types()) {
        add_range(index, type, type);
      }
    }
    std::ranges::sort(changes);
    RuleSet rules = any_port_rules;
    std::map<uint32_t, ServiceNode> leaves = {{0, make_leaf(rules)}};
    std::array<int, kMaxRuleCount> range_counts = {};
    for (auto change = changes.begin(); change != changes.end(); ++change) {
      const auto [port, index, increment] = *change;
      rules[index / 64] &= ~(uint64_t{1} << index % 64);
      if ((range_counts[index] += increment) != 0) {
        insert_rule(rules, index);
      }
      if (change + 1 == changes.end() || std::get<0>(change[1]) != port) {
        leaves[port] = make_leaf(rules);
      }
    }
    return leaves;
  }

  ServiceNode build_port_tree(const std::map<uint32_t, ServiceNode>& leaves) {
    if (leaves.size() == 1) {
      return leaves.begin()->second;
    }
    auto next = leaves.begin();
    ServiceNode leaf = 0;
    const auto advance_to = [&](uint32_t port) {
      for (; next != leaves.end() && next->first <= port; ++next) {
        leaf = next->second;
      }
      return leaf;
    };
    std::array<ServiceNode, kPortCount / kPortsPerPage> upper_nodes;
    for (uint32_t first_port = 0; first_port < kPortCount; first_port += kPortsPerPage) {
      ServiceNode& node = upper_nodes[first_port / kPortsPerPage] = advance_to(first_port);
      if (next != leaves.end() && next->first < first_port + kPortsPerPage) {
        std::array<ServiceNode, kPortsPerPage> page;
        for (uint32_t index = 0; index < kPortsPerPage; ++index) {
          page[index] = advance_to(first_port + index);
        }
        node = append_values(page, kPageSize) / kPageSize;
      }
    }
    return append_values(upper_nodes, kPageSize) / kPageSize;
  }

  void compile_services() {
    class_nodes_.fill(make_leaf(any_protocol_rules_));
    class_nodes_[kUnknownProtocolClass] = make_leaf(join_sets(any_protocol_rules_, denying_rules_));
    class_nodes_[kExemptClass] =
        std::ranges::any_of(explicit_denials_, std::identity())
            ? make_leaf(join_sets(header_.allowing_rules, explicit_denials_))
            : 0;
    for (const auto& [protocol, rule_indexes] : rule_indexes_by_protocol_) {
      RuleSet any_port_rules = any_protocol_rules_;
      RuleSet port_denials = {};
      for (const size_t index : rule_indexes) {
        if (!has_port_condition(*rules_[index])) {
          insert_rule(any_port_rules, index);
        } else if (!schema::is_allowing(*rules_[index])) {
          insert_rule(port_denials, index);
        }
      }
      class_nodes_[protocol] = build_port_tree(divide_ports(rule_indexes, any_port_rules));
      class_nodes_[kUnknownPortClass + protocol] =
          make_leaf(join_sets(any_port_rules, port_denials));
    }
    header_.rule_sets_offset = append_values(rule_sets_, sizeof(RuleSet));
  }

  /// Returns false if a bucket overflows.
  bool fill_buckets(const std::map<uint32_t, uint32_t>& offsets_by_tag,
                    std::vector<TagBucket>& buckets) const {
    std::ranges::fill(buckets, TagBucket{});
    for (const auto& [tag, offset] : offsets_by_tag) {
      TagBucket& bucket = buckets[hash_tag(tag, header_.tag_multiplier) & header_.tag_bucket_mask];
      const size_t index = std::ranges::find(bucket.offsets, 0) - bucket.offsets.begin();
      if (index == TagBucket::kSize) {
        return false;
      }
      bucket.tags[index] = tag;
      bucket.offsets[index] = offset;
    }
    return true;
  }

  void compile_tags() {
    std::map<uint32_t, EndpointRules> rules_by_tag;
    for (size_t index = 0; index < rules_.size(); ++index) {
      const schema::Rule& rule = *rules_[index];
      EndpointRules& untagged = header_.untagged_rules;
      insert_rule((rule.has_source_tag() ? rules_by_tag[rule.source_tag()] : untagged).as_source,
                  index);
      insert_rule((rule.has_destination_tag() ? rules_by_tag[rule.destination_tag()] : untagged)
                      .as_destination,
                  index);
    }
    std::map<uint32_t, uint32_t> offsets_by_tag;
    for (const auto& [tag, rules] : rules_by_tag) {
      offsets_by_tag[tag] = append_values(std::array{rules}, sizeof rules);
    }
    // With one tag for each bucket on average, at least one multiplier in ten fits.
    std::vector<TagBucket> buckets(std::bit_ceil(offsets_by_tag.size()));
    header_.tag_bucket_mask = buckets.size() - 1;
    for (uint64_t attempt = 1;; ++attempt) {
      header_.tag_multiplier = wire::mix_bits(attempt) >> 32 | 1;
      if (fill_buckets(offsets_by_tag, buckets)) {
        break;
      }
    }
    header_.tag_buckets_offset = append_values(buckets, sizeof(TagBucket));
  }

  Rules rules_;
  RulesHeader header_ = {};
  RuleSet denying_rules_ = {};
  /// Those that outrank an exemption.
  RuleSet explicit_denials_ = {};
  RuleSet any_protocol_rules_ = {};
  std::map<uint8_t, std::vector<size_t>> rule_indexes_by_protocol_;
  std::array<ServiceNode, kServiceClassCount> class_nodes_ = {};
  std::vector<RuleSet> rule_sets_;
  absl::flat_hash_map<RuleSet, ServiceNode> leaves_;
  std::vector<uint64_t> words_;
};

}  // namespace

struct Policy::Compiled {
  std::vector<uint64_t> words;
  std::vector<uint32_t> rule_ids;

  bool operator==(const Compiled&) const = default;
};

Policy::Policy(const schema::Network& network) {
  if (network.rules().empty() && !network.default_deny() && !network.stateful()) {
    return;
  }
  const Rules rules(network.rules().data(), std::min<size_t>(network.rules_size(), kMaxRuleCount));
  Compiled compiled = {.words = Compiler(network, rules).compile_rules()};
  for (const schema::Rule* rule : rules) {
    compiled.rule_ids.push_back(schema::get_rule_id(*rule));
  }
  compiled.rule_ids.push_back(get_default_count_id(network.default_deny()));
  compiled_ = std::make_shared<Compiled>(std::move(compiled));
  bytes_ = get_bytes().data();
  allows_all_ = !schema::has_denials(network) && get_header().allows_by_default != 0;
}

bool Policy::operator==(const Policy& other) const {
  return compiled_ == other.compiled_ ||
         (has_rules() && other.has_rules() && *compiled_ == *other.compiled_);
}

std::span<const uint8_t> Policy::get_bytes() const {
  return {reinterpret_cast<const uint8_t*>(compiled_->words.data()), compiled_->words.size() * 8};
}

std::span<const uint32_t> Policy::get_rule_ids() const { return compiled_->rule_ids; }

Verdict Policy::judge_packet(Tags source_tags, Tags destination_tags, const Packet& packet) const {
  if (!has_rules()) {
    return {0, Reason::kByRule, true};
  }
  const EndpointRules destination = match_tags(destination_tags);
  return FrameSteps{get_view(), destination}.judge_frame(match_tags(source_tags), {}, packet);
}

bool Policy::delivers_all_frames(Tags source_tags, Tags destination_tags) const {
  return is_audited() || judge_packet(source_tags, destination_tags,
                                      {.service = make_service(kUnknownProtocolClass)})
                             .is_allowed;
}

Verdict Policy::judge_reply(Tags opener_tags, Tags responder_tags, const Packet& request) const {
  Packet reply = request;
  std::swap(reply.source_port, reply.destination_port);
  if (request.kind == PacketKind::kEchoRequest) {
    const bool is_ipv6 = request.ether_type == wire::kEtherTypeIpv6;
    reply = make_packet(is_ipv6, request.protocol, 0, get_icmp_reply_type(request.service));
  } else if (has_ports(request.protocol)) {
    reply.service = make_service(reply.protocol, reply.destination_port);
  }
  const Verdict verdict = judge_packet(responder_tags, opener_tags, reply);
  if (verdict.is_allowed || !is_stateful() || select_sent_transitions(get_header(), request) == 0) {
    return verdict;
  }
  const Verdict opening = judge_packet(opener_tags, responder_tags, request);
  return opening.is_allowed ? Verdict{opening.rule_index, Reason::kReply, true} : verdict;
}

}  // namespace overlay::policy
