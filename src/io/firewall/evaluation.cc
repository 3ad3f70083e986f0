#include "io/firewall/evaluation.h"

#include <net/if.h>

#include <algorithm>
#include <span>

namespace overlay::io::firewall {
namespace {

/// Bounds the time for a ruleset whose jumps multiply.
constexpr size_t kMaxRuleCount = 200'000;
/// NFT_JUMP_STACK_SIZE is 16, and iptables has no limit.
constexpr size_t kMaxJumpDepth = 64;

enum class Certainty : uint8_t { kNever, kSometimes, kAlways };

Certainty test_ranges(const PartialValue& registers, const Match& match) {
  const size_t size = match.ranges.empty() ? 0 : match.ranges.front().first.size();
  std::string minimum = registers.bytes.substr(match.source, size);
  std::string maximum = minimum;
  for (size_t index = 0; index < minimum.size(); ++index) {
    const char known_bits = registers.known_bits[match.source + index];
    minimum[index] = static_cast<char>(minimum[index] & known_bits);
    maximum[index] = static_cast<char>(maximum[index] | ~known_bits);
  }
  bool overlaps = false;
  for (const Range& range : match.ranges) {
    if (range.first <= minimum && maximum <= range.last) {
      return match.is_inverted ? Certainty::kNever : Certainty::kAlways;
    }
    overlaps |= range.first <= maximum && minimum <= range.last;
  }
  if (overlaps) {
    return Certainty::kSometimes;
  }
  return match.is_inverted ? Certainty::kAlways : Certainty::kNever;
}

class Evaluator {
 public:
  Evaluator(const Ruleset& ruleset, PacketDescription packet, bool stops_at_match)
      : ruleset_(ruleset), packet_(std::move(packet)), stops_at_match_(stops_at_match) {}

  /// Returns false if no later chain can change the result.
  bool run_base_chain(const Chain& chain) {
    base_chain_ = &chain;
    may_accept_ = may_drop_ = false;
    if (run_chain(chain, /*is_certain=*/true, 0)) {
      (chain.drops_by_default ? may_drop_ : may_accept_) = true;
    }
    if (may_drop_) {
      raise_treatment(may_accept_ ? Treatment::kFiltered : Treatment::kDropped);
      result_.may_drop = true;
    }
    return result_.treatment < Treatment::kDropped;
  }

  Evaluation get_result() const { return result_; }

  /// In place of run_base_chain().
  std::set<uint32_t> list_zones(const std::vector<const Chain*>& chains) {
    std::set<uint32_t>& zones = zones_.emplace();
    for (const Chain* chain : chains) {
      base_chain_ = chain;
      may_accept_ = false;
      const bool may_return = run_chain(*chain, /*is_certain=*/true, 0);
      if (result_.treatment == Treatment::kFiltered) {
        zones.insert(kUnknownZone);
        return zones;
      }
      if (!may_accept_ && (!may_return || chain->drops_by_default)) {
        return zones;
      }
    }
    zones.insert(0);
    return zones;
  }

 private:
  /// How the packets that match a rule leave it.
  struct Exits {
    bool may_continue = false;
    bool may_return = false;
  };

  void raise_treatment(Treatment treatment) {
    if (treatment > result_.treatment) {
      result_.treatment = treatment;
      result_.chain = base_chain_;
    }
  }

  /// Returns true if a packet can return from the chain. `is_certain`: all packets enter it.
  bool run_chain(const Chain& chain, bool is_certain, size_t depth) {
    bool may_return = false;
    for (const Rule& rule : chain.rules) {
      if (++rule_count_ > kMaxRuleCount || depth > kMaxJumpDepth ||
          (stops_at_match_ && (may_drop_ || result_.chain != nullptr))) {
        raise_treatment(Treatment::kFiltered);
      }
      if (result_.treatment == Treatment::kFiltered) {
        return false;
      }
      const Exits exits = run_rule(rule, is_certain && !may_return && !may_accept_, depth);
      may_return |= exits.may_return;
      if (!exits.may_continue) {
        return may_return;
      }
    }
    return true;
  }

  Exits run_rule(const Rule& rule, bool is_certain, size_t depth) {
    bool may_mismatch = false;
    bool only_counts = false;
    for (const Expression& expression : rule) {
      if (const auto* load = std::get_if<Load>(&expression)) {
        load_field(*load);
      } else if (const auto* bitwise = std::get_if<Bitwise>(&expression)) {
        apply_bitwise(*bitwise);
      } else if (const auto* match = std::get_if<Match>(&expression)) {
        const Certainty certainty = test_ranges(registers_, *match);
        if (certainty == Certainty::kNever) {
          return {.may_continue = true};
        }
        may_mismatch |= certainty == Certainty::kSometimes;
      } else if (const auto* constant = std::get_if<Constant>(&expression)) {
        store_bytes(constant->destination, constant->bytes);
      } else if (const auto* mapping = std::get_if<Mapping>(&expression)) {
        apply_mapping(*mapping);
      } else if (const auto* store = std::get_if<ZoneStore>(&expression)) {
        store_zone(*store);
        return {.may_continue = may_mismatch};
      } else if (const auto* jump = std::get_if<Jump>(&expression)) {
        const bool comes_back =
            run_chain(ruleset_.at(jump->chain_index), is_certain && !may_mismatch, depth + 1);
        return {may_mismatch || (comes_back && jump->returns), comes_back && !jump->returns};
      } else {
        switch (std::get<Statement>(expression)) {
          case Statement::kUnknownMatch:
            may_mismatch = true;
            break;
          case Statement::kCount:
            only_counts = true;
            break;
          case Statement::kDisableTracking:
            disable_tracking(is_certain && !may_mismatch);
            return {.may_continue = may_mismatch || !zones_};
          case Statement::kEffect:
            raise_treatment(Treatment::kFiltered);
            return {};
          case Statement::kAccept:
            raise_treatment(Treatment::kAccepted);
            may_accept_ = true;
            return {.may_continue = may_mismatch};
          case Statement::kReject:
            may_drop_ = true;
            raise_treatment(Treatment::kFiltered);
            return {};
          case Statement::kDrop:
            may_drop_ = true;
            return {.may_continue = may_mismatch};
          case Statement::kReturn:
            return {.may_continue = may_mismatch, .may_return = true};
        }
      }
    }
    if (only_counts && !zones_) {
      raise_treatment(Treatment::kFiltered);
    }
    return {.may_continue = true};
  }

  void disable_tracking(bool is_certain) {
    raise_treatment(Treatment::kAccepted);
    if (is_certain) {
      packet_.set_field(Field::kConnectionState, make_bytes(kUntrackedConnection));
    } else {
      packet_.fields.erase(Field::kConnectionState);
    }
  }

  void load_field(const Load& load) {
    const auto field = packet_.fields.find(load.field);
    // nftables pads a value with zeros to a multiple of 4 bytes, which concatenations rely on.
    for (size_t index = 0; index < (size_t{load.size} + 3) / 4 * 4; ++index) {
      const size_t offset = load.offset + index;
      if (index >= load.size) {
        set_register(load.destination + index, 0, -1);
      } else if (field != packet_.fields.end() && offset < field->second.bytes.size()) {
        set_register(load.destination + index, field->second.bytes[offset],
                     field->second.known_bits[offset]);
      } else {
        set_register(load.destination + index, 0, 0);
      }
    }
  }

  void apply_bitwise(const Bitwise& bitwise) {
    for (size_t index = 0; index < bitwise.mask.size(); ++index) {
      const char mask = bitwise.mask[index];
      set_register(
          bitwise.destination + index,
          (registers_.bytes.at(bitwise.source + index) & mask) ^ bitwise.toggled_bits.at(index),
          registers_.known_bits[bitwise.source + index] | ~mask);
    }
  }

  void store_bytes(uint32_t destination, const std::string& bytes) {
    for (size_t index = 0; index < (bytes.size() + 3) / 4 * 4; ++index) {
      set_register(destination + index, index < bytes.size() ? bytes[index] : 0, -1);
    }
  }

  void apply_mapping(const Mapping& mapping) {
    for (const auto& [range, value] : mapping.values) {
      if (test_ranges(registers_, {{range}, false, mapping.source}) == Certainty::kAlways) {
        return store_bytes(mapping.destination, value);
      }
    }
    load_field({Field::kUnknown, 0, kRegisterSpaceSize, mapping.destination});
  }

  void store_zone(const ZoneStore& store) {
    uint16_t zone = 0;
    if (!zones_ || registers_.known_bits.substr(store.source, sizeof zone) != "\xff\xff") {
      return raise_treatment(Treatment::kFiltered);
    }
    registers_.bytes.copy(reinterpret_cast<char*>(&zone), sizeof zone, store.source);
    zones_->insert(zone);
  }

  void set_register(size_t offset, int byte, int known_bits) {
    if (offset < kRegisterSpaceSize) {
      registers_.bytes[offset] = static_cast<char>(byte);
      registers_.known_bits[offset] = static_cast<char>(known_bits);
    }
  }

  const Ruleset& ruleset_;
  PacketDescription packet_;
  bool stops_at_match_;
  PartialValue registers_ = {std::string(kRegisterSpaceSize, 0),
                             std::string(kRegisterSpaceSize, 0)};
  Evaluation result_;
  /// Set in list_zones().
  std::optional<std::set<uint32_t>> zones_;
  size_t rule_count_ = 0;
  /// These belong to one call of run_base_chain().
  const Chain* base_chain_ = nullptr;
  bool may_accept_ = false;
  bool may_drop_ = false;
};

std::vector<const Chain*> select_chains(const Ruleset& ruleset,
                                        const std::function<bool(const Chain&)>& is_traversed) {
  std::vector<const Chain*> chains;
  for (const Chain& chain : ruleset) {
    if (chain.hook && is_traversed(chain)) {
      chains.push_back(&chain);
    }
  }
  std::ranges::sort(chains, {}, [](const Chain* chain) {
    return std::tuple(chain->hook != Hook::kIngress, *chain->hook, chain->priority);
  });
  return chains;
}

uint32_t load_mark(const std::string& bytes) {
  uint32_t mark = 0;
  bytes.copy(reinterpret_cast<char*>(&mark), sizeof mark);
  return mark;
}

/// `expressions` follow the load of the mark.
void add_mark_tests(std::span<const Expression> expressions, std::set<MarkTest>& tests) {
  uint32_t mask = UINT32_MAX;
  if (const Bitwise* bitwise =
          expressions.empty() ? nullptr : std::get_if<Bitwise>(expressions.data());
      bitwise != nullptr && load_mark(bitwise->toggled_bits) == 0) {
    mask = load_mark(bitwise->mask);
    expressions = expressions.subspan(1);
  }
  const Match* match = expressions.empty() ? nullptr : std::get_if<Match>(expressions.data());
  if (match == nullptr) {
    tests.insert({mask, 0});
    return;
  }
  for (const Range& range : match->ranges) {
    tests.insert({mask, range.first == range.last ? load_mark(range.first) : 0});
  }
}

}  // namespace

void PartialValue::set_bytes(size_t offset, const std::string& known_bytes) {
  bytes.resize(std::max(bytes.size(), offset + known_bytes.size()));
  known_bits.resize(bytes.size());
  bytes.replace(offset, known_bytes.size(), known_bytes);
  known_bits.replace(offset, known_bytes.size(), known_bytes.size(), '\xff');
}

void PacketDescription::set_input_device(std::string name, int ifindex) {
  name.resize(IFNAMSIZ);
  set_field(Field::kInputName, name);
  set_field(Field::kInputIfindex, make_bytes(ifindex));
}

void PacketDescription::set_output_device(std::string name, int ifindex) {
  name.resize(IFNAMSIZ);
  set_field(Field::kOutputName, name);
  set_field(Field::kOutputIfindex, make_bytes(ifindex));
}

Evaluation evaluate_ruleset(const Ruleset& ruleset, const PacketDescription& packet,
                            const std::function<bool(const Chain&)>& is_traversed,
                            bool stops_at_match) {
  const std::vector<const Chain*> chains = select_chains(ruleset, is_traversed);
  if (chains.empty()) {
    return {};
  }
  Evaluator evaluator(ruleset, packet, stops_at_match);
  for (const Chain* chain : chains) {
    if (!evaluator.run_base_chain(*chain)) {
      break;
    }
  }
  return evaluator.get_result();
}

std::set<MarkTest> list_mark_tests(const Ruleset& ruleset) {
  std::set<MarkTest> tests;
  for (const Chain& chain : ruleset) {
    for (const Rule& rule : chain.rules) {
      for (size_t index = 0; index < rule.size(); ++index) {
        if (const auto* load = std::get_if<Load>(&rule[index]);
            load != nullptr && load->field == Field::kMark) {
          add_mark_tests(std::span(rule).subspan(index + 1), tests);
        }
      }
    }
  }
  return tests;
}

std::set<uint32_t> list_zones(const Ruleset& ruleset, const PacketDescription& packet,
                              const std::function<bool(const Chain&)>& is_traversed) {
  return Evaluator(ruleset, packet, /*stops_at_match=*/false)
      .list_zones(select_chains(ruleset, is_traversed));
}

}  // namespace overlay::io::firewall
