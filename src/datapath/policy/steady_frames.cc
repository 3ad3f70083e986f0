// The passes of RuleEnforcer over whole batches: see policy/steady_packet.h.
//
// Which frames need an entry is unpredictable, and so are the addresses of their rule sets and
// entries. So one pass lists those frames without a branch, and each load that may miss the cache
// has its address from an earlier pass. A rule set is one AVX2 register.
#include <immintrin.h>

#include "common/prefetch.h"
#include "datapath/decoded_packet.h"
#include "datapath/tables.h"
#include "policy/frame_judge.h"
#include "policy/steady_packet.h"

namespace overlay::datapath {
namespace {

using policy::SteadyPacket;

[[gnu::noinline]] SteadyPacket parse_other_frame(wire::Bytes frame) {
  return make_steady_packet(policy::parse_frame(frame));
}

[[gnu::always_inline]] inline SteadyPacket parse_steady_frame(wire::Bytes frame) {
  if (frame.size() >= policy::kPlainHeadersSize) [[likely]] {
    if (const SteadyPacket packet = policy::parse_plain_frame(frame.data()); packet.is_valid())
        [[likely]] {
      return packet;
    }
  }
  return parse_other_frame(frame);
}

const policy::ConnectionEntry* prefetch_bucket(const policy::ConnectionTable& table,
                                               const policy::ConnectionKey& key) {
  const policy::ConnectionEntry* bucket = get_first_bucket(table, key);
  common::prefetch_line(bucket);
  return bucket;
}

const policy::ServiceNode* prefetch_leaf(const policy::RulesView& view, uint8_t protocol,
                                         uint16_t port) {
  const policy::ServiceNode* leaf = &find_leaf(view, protocol, port);
  common::prefetch_line(leaf);
  return leaf;
}

[[gnu::target("avx2")]] __m256i load_rules(const uint64_t* words) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(words));
}

/// Returns SenderTags::allowing_rule for the first rule of `matches`.
[[gnu::target("avx2,bmi")]] uint16_t select_allowing_rule(const EnforcedNetwork& network,
                                                          __m256i matches) {
  alignas(sizeof matches) std::array<uint8_t, sizeof matches + 1> bytes;
  std::memcpy(bytes.data(), &matches, sizeof matches);
  bytes.back() = 1;
  const uint32_t index = _tzcnt_u32(~_mm256_movemask_epi8(_mm256_cmpeq_epi8(matches, __m256i{})));
  return network.allowing_rules[index * 8 + _tzcnt_u32(bytes[index])];
}

/// policy::may_open_connection(), as 0 or 1. `matches` have the source's tags and the service.
[[gnu::target("avx2")]] uint32_t may_open(const policy::RulesHeader& header, __m256i matches) {
  return header.allows_by_default | header.is_audited |
         (_mm256_testz_si256(matches, load_rules(header.allowing_rules.data())) ^ 1);
}

/// Returns one bit for each of `frames` that needs policy::track_sent_packet().
[[gnu::target("avx2,bmi,bmi2"), gnu::flatten]] uint64_t find_untracked_frames(
    const PortRules& rules, std::span<const ValidatedFrame> frames, policy::Ticks now) {
  const policy::RulesView view = rules.network->policy.get_view();
  std::array<SteadyPacket, kBatchSize> packets;
  std::array<const policy::ServiceNode*, kBatchSize> leaves;
  for (size_t index = 0; index < frames.size(); ++index) {
    const SteadyPacket packet = packets[index] = parse_steady_frame(frames[index].bytes);
    leaves[index] = prefetch_leaf(view, packet.get_protocol(), packet.get_destination_port());
  }
  static_assert(kBatchSize <= 64);
  uint64_t lookup_mask = 0;
  const __m256i source_rules = load_rules(rules.endpoint.as_source);
  for (size_t index = frames.size(); index-- != 0;) {
    lookup_mask =
        lookup_mask * 2 +
        (may_open(view.get_header(),
                  source_rules & load_rules(get_leaf_rules(view, *leaves[index]).data())) |
         (packets[index].is_valid() ? 0 : 1));
  }
  std::array<const policy::ConnectionEntry*, kBatchSize> buckets;
  for (uint64_t mask = lookup_mask; mask != 0; mask &= mask - 1) {
    const size_t index = std::countr_zero(mask);
    buckets[index] = prefetch_bucket(*rules.connections, packets[index]);
  }
  uint64_t untracked_mask = 0;
  for (uint64_t mask = lookup_mask; mask != 0; mask &= mask - 1) {
    const size_t index = std::countr_zero(mask);
    if (!is_entry_current(buckets[index], packets[index], get_sender_phases(packets[index]), now))
        [[unlikely]] {
      untracked_mask |= mask & -mask;
    }
  }
  return untracked_mask;
}

[[gnu::target("avx2,bmi,bmi2"), gnu::flatten]] void judge_batch(std::span<DecodedPacket> batch,
                                                                policy::Ticks now) {
  struct Frame {
    /// The rules that match the packet that this one would answer.
    __m256i opening_rules;
    SteadyPacket packet;
    const policy::ServiceNode* leaf;
    const policy::ServiceNode* reverse_leaf;
    const PortRules* rules;
    DecodedPacket* decoded;
    const policy::ConnectionEntry* bucket;
  };
  std::array<Frame, kBatchSize> frames;
  Frame* end = frames.data();
  for (DecodedPacket& decoded : batch) {
    const LocalPort* port = decoded.destination != nullptr ? decoded.destination->port : nullptr;
    if (port == nullptr || port->rules.network == nullptr || decoded.source == nullptr) {
      continue;
    }
    const SteadyPacket packet = parse_steady_frame(decoded.header.frame);
    if (!packet.is_valid() || !agrees_with_tags(decoded.header.tags, decoded.source->tags))
        [[unlikely]] {
      continue;
    }
    const policy::RulesView view = port->rules.network->policy.get_view();
    end->packet = packet;
    end->leaf = prefetch_leaf(view, packet.get_protocol(), packet.get_destination_port());
    end->reverse_leaf = prefetch_leaf(view, packet.get_protocol(), packet.get_source_port());
    end->rules = &port->rules;
    end++->decoded = &decoded;
  }
  std::array<Frame*, kBatchSize> lookups;
  size_t lookup_count = 0;
  for (Frame& frame : std::span(frames.data(), end)) {
    const PortRules& rules = *frame.rules;
    EnforcedNetwork& network = *rules.network;
    DecodedPacket& decoded = *frame.decoded;
    const policy::RulesView view = network.policy.get_view();
    const policy::EndpointRules& peer =
        network.match_sender(decoded.source->tags, decoded.header.tags);
    const uint16_t allowing_rule = select_allowing_rule(
        network, load_rules(peer.as_source) & load_rules(rules.endpoint.as_destination) &
                     load_rules(get_leaf_rules(view, *frame.leaf).data()));
    const __m256i reverse_rules = load_rules(rules.endpoint.as_source) &
                                  load_rules(get_leaf_rules(view, *frame.reverse_leaf).data());
    decoded.allowing_rule = allowing_rule;
    frame.opening_rules = reverse_rules & load_rules(peer.as_destination);
    lookups[lookup_count] = &frame;
    lookup_count += static_cast<uint32_t>(rules.is_tracked) &
                    (static_cast<uint32_t>(allowing_rule == kUnjudged) |
                     (static_cast<uint32_t>(frame.packet.get_protocol() != wire::kProtocolTcp) &
                      may_open(view.get_header(), reverse_rules)));
  }
  for (Frame* frame : std::span(lookups).first(lookup_count)) {
    frame->bucket = prefetch_bucket(*frame->rules->connections, frame->packet.get_receiver_key());
  }
  for (const Frame* frame : std::span(lookups).first(lookup_count)) {
    uint16_t& allowing_rule = frame->decoded->allowing_rule;
    const bool is_allowed = allowing_rule != kUnjudged;
    allowing_rule =
        is_entry_current(frame->bucket, frame->packet.get_receiver_key(),
                         policy::get_receiver_phases(is_allowed), now)
            ? (is_allowed ? allowing_rule
                          : select_allowing_rule(*frame->rules->network, frame->opening_rules))
            : kUnjudged;
  }
}

bool has_vector_instructions() {
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") &&
         __builtin_cpu_supports("bmi2");
}

}  // namespace

void RuleEnforcer::track_frames(const LocalPort& port, std::span<const ValidatedFrame> frames) {
  uint64_t mask = has_vector_instructions() ? find_untracked_frames(port.rules, frames, get_ticks())
                                            : UINT64_MAX;
  for (; mask != 0 && std::countr_zero(mask) < std::ssize(frames); mask &= mask - 1) {
    track_frame(port.rules, frames[std::countr_zero(mask)].bytes);
  }
}

void RuleEnforcer::judge_steady_frames(std::span<DecodedPacket> batch) {
  if (has_vector_instructions()) {
    judge_batch(batch, get_ticks());
  }
}

}  // namespace overlay::datapath
