#include "datapath/policy/rule_enforcer.h"

#include "datapath/tables.h"
#include "policy/frame_judge.h"

namespace overlay::datapath {
namespace {

void add_counts(uint32_t vni, const EnforcedNetwork& network, policy::RuleCounts& counts) {
  for (size_t index = 0; index < network.frame_counts.size(); ++index) {
    if (network.frame_counts[index] != 0) {
      counts[{vni, network.policy.get_rule_ids()[index]}] += network.frame_counts[index];
    }
  }
}

/// Keeps the count of each rule that `policy` has too.
void replace_policy(EnforcedNetwork& network, const policy::Policy& policy) {
  absl::flat_hash_map<uint32_t, uint64_t> counts_by_id;
  for (size_t index = 0; index < network.frame_counts.size(); ++index) {
    counts_by_id[network.policy.get_rule_ids()[index]] += network.frame_counts[index];
  }
  network.frame_counts.clear();
  for (const uint32_t id : policy.get_rule_ids()) {
    network.frame_counts.push_back(std::exchange(counts_by_id[id], 0));
  }
  network.samples = {};
  network.tag_cache = {};
  const policy::RulesHeader& header = policy.get_header();
  for (uint16_t index = 0; index < header.rule_count; ++index) {
    network.allowing_rules[index] =
        (header.allowing_rules[index / 64] >> index % 64 & 1) != 0 ? index : kUnjudged;
  }
  network.allowing_rules.back() = header.allows_by_default != 0 ? header.rule_count : kUnjudged;
  network.policy = policy;
}

[[gnu::always_inline]] inline policy::Verdict judge_frame(const policy::Policy& policy,
                                                          const policy::FrameSteps& steps,
                                                          const Vm& source, const SenderTags& tags,
                                                          wire::Bytes frame,
                                                          const policy::Packet& packet) {
  const policy::Tags source_tags = source.tags;
  const std::span<const policy::Tags> senders =
      tags.possible_senders.empty() ? std::span(&source_tags, 1) : tags.possible_senders;
  const size_t list_count = senders.size() + (agrees_with_tags(tags.option, senders[0]) ? 0 : 1);
  for (size_t index = 0;; ++index) {
    policy::EndpointRules sender = policy.get_header().untagged_rules;
    if (index < senders.size()) {
      for (const uint32_t tag : senders[index]) {
        add_tag_rules(steps.rules, tag, sender);
      }
    } else {
      for (size_t offset = 0; offset + sizeof(uint32_t) <= tags.option.size();
           offset += sizeof(uint32_t)) {
        add_tag_rules(steps.rules, wire::load_big_endian<uint32_t>(&tags.option[offset]), sender);
      }
    }
    const policy::Verdict verdict = steps.judge_frame(sender, frame, packet);
    if (index + 1 == list_count || !verdict.is_allowed) [[likely]] {
      return verdict;
    }
  }
}

}  // namespace

void RuleEnforcer::configure_port(LocalPort& port, const Vm& vm) {
  const policy::Policy& policy = vm.network->policy;
  if (!policy.has_rules()) {
    clear_port(port);
    return;
  }
  PortRules& rules = port.rules;
  std::weak_ptr<EnforcedNetwork>& shared = networks_[vm.key.vni];
  rules.network = shared.lock();
  if (rules.network == nullptr) {
    shared = rules.network = std::make_shared<EnforcedNetwork>();
  }
  if (rules.network->policy != policy) {
    replace_policy(*rules.network, policy);
  }
  rules.endpoint = policy.match_tags(vm.tags);
  rules.is_tracked = policy.is_stateful();
  reload_table(port);
}

void RuleEnforcer::clear_port(LocalPort& port) {
  const std::shared_ptr<EnforcedNetwork> network = std::exchange(port.rules, {}).network;
  if (network.use_count() == 1) {
    networks_.erase(port.key.vni);
    context_.config.shared_state->retired_rules.add_results([&](RetiredRules::Results& results) {
      add_counts(port.key.vni, *network, results.counts);
      policy::take_drop_events(network->samples, port.key.vni, network->policy, results.events);
    });
  }
}

void RuleEnforcer::reload_table(LocalPort& port) {
  PortRules& rules = port.rules;
  rules.connections =
      rules.network != nullptr && rules.network->policy.needs_connection_table() &&
              !context_.config.is_starting
          ? context_.config.shared_state->connection_tables.find_or_allocate(port.key)
          : nullptr;
  rules.is_tracked &= rules.connections != nullptr;
  if (rules.is_tracked) {
    probe_overflow_ = &context_.config.shared_state->connection_tables.get_probe_overflow();
  }
}

policy::Ticks RuleEnforcer::get_ticks() const {
  return policy::to_ticks(context_.now.time_since_epoch().count());
}

void RuleEnforcer::track_frame(const PortRules& rules, wire::Bytes frame) const {
  const policy::FrameSteps steps = {rules.network->policy.get_view(), rules.endpoint,
                                    rules.connections.get(), get_ticks()};
  track_sent_packet(steps, policy::parse_frame(frame));
}

bool RuleEnforcer::admit_frame(const Vm& source, const SenderTags& tags, const Vm& destination,
                               wire::Bytes frame) {
  LocalPort& port = *destination.port;
  EnforcedNetwork& network = *port.rules.network;
  const policy::RulesHeader& header = network.policy.get_header();
  const policy::Packet packet =
      header.inspects_packets != 0 ? policy::parse_frame(frame) : policy::Packet{};
  const policy::Verdict verdict =
      judge_frame(network.policy,
                  {network.policy.get_view(), port.rules.endpoint, port.rules.connections.get(),
                   get_ticks(), probe_overflow_},
                  source, tags, frame, packet);
  network.frame_counts[verdict.rule_index] += verdict.has_rule() ? 1 : 0;
  if (verdict.is_allowed) [[likely]] {
    return true;
  }
  if (record_drop(network.samples, policy::FrameReader{frame}, policy::parse_frame(frame),
                  source.key.mac, destination.key.mac, verdict.rule_index)) {
    context_.config.shared_state->has_drop_samples = true;
  }
  if (header.is_audited != 0) {
    return true;
  }
  ++context_.counters[kDropPolicy];
  ++port.counters[kVmReceivedDrops];
  return false;
}

bool RuleEnforcer::allows_late_frame(const Vm& source, const SenderTags& tags,
                                     const Vm& destination, wire::Bytes frame) {
  const policy::Policy& policy = destination.network->policy;
  if (!policy.is_enforced()) {
    return true;
  }
  const policy::EndpointRules endpoint = policy.match_tags(destination.tags);
  const auto table = context_.config.shared_state->connection_tables.find(destination.key);
  return judge_frame(policy, {policy.get_view(), endpoint, table.get(), get_ticks()}, source, tags,
                     frame, policy::parse_frame(frame))
      .is_allowed;
}

void RuleEnforcer::add_rule_counts(policy::RuleCounts& counts) const {
  for (const auto& [vni, shared] : networks_) {
    add_counts(vni, *shared.lock(), counts);
  }
}

void RuleEnforcer::take_drop_events(std::vector<policy::DropEvent>& events) {
  for (const auto& [vni, shared] : networks_) {
    const std::shared_ptr<EnforcedNetwork> network = shared.lock();
    policy::take_drop_events(network->samples, vni, network->policy, events);
  }
}

}  // namespace overlay::datapath
