// policy/judge.h for the classifier. Each entry point takes a frame that starts with its Ethernet
// header, and returns at once if its network has no rules.
//
// The larger values are in per-CPU memory, because a chain of calls has only 512 bytes of stack.
#pragma once

#include "bridge/classifier/common.h"
#include "bridge/fast_path/policy_maps.h"
#include "bridge/fast_path/receive_maps.h"
#include "policy/judge.h"
#include "policy/steady_packet.h"
#include "policy/unknown_replies.h"

namespace overlay::bridge::bpf {

/// The frame that this CPU judges or tracks.
struct RuleScratch {
  policy::Packet packet;
  policy::Packet quoted_packet;
  policy::EndpointRules peer;
  policy::EndpointRules vm;
  policy::ConnectionKey key;
  wire::MacAddress peer_mac;
  wire::MacAddress vm_mac;
  uint32_t network_offset;
  uint32_t rules_offset;
  uint32_t table_block;
};

using ChunkMap =
    Map<BPF_MAP_TYPE_ARRAY, uint32_t, PolicyBlock, 1, BPF_F_MMAPABLE | BPF_F_INNER_MAP>;

// Clang describes a type to libbpf only if something needs it to be complete.
static_assert(sizeof(ChunkMap) != 0);

struct ChunkMaps {
  int (*type)[BPF_MAP_TYPE_ARRAY_OF_MAPS];
  int (*max_entries)[kMaxChunkCount];
  int (*key_size)[sizeof(uint32_t)];
  ChunkMap* values[0];
};

extern "C" {
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, PolicyDirectory, 1, BPF_F_MMAPABLE>
    policy_map;
[[gnu::section(".maps")]] ChunkMaps chunk_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, RuleScratch, 1, 0> rule_work_map;
}

enum FrameOrigin : uint32_t {
  kFromRemotePeer,
  kFromLocalPeer,
  /// The bridge has flooded a local peer's frame for another VM. This copy is not counted.
  kFromBridgeFlood,
};

enum RuleVerdict : int {
  kRulesDeny,
  kRulesAllow,
  /// The network has no rules, or overlayd has not published them.
  kNoRules,
};

}  // namespace overlay::bridge::bpf

extern "C" int overlay_skip_header(__sk_buff* skb, overlay::policy::Packet* packet,
                                   overlay::policy::IpPayload* payload);

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

struct SkbReader {
  __sk_buff* skb;

  uint32_t get_size() const { return skb->len; }
  bool read_bytes(uint32_t offset, void* output, uint32_t size) const {
    return load_bytes(skb, offset, output, size) == 0;
  }
  bool skip_header(policy::Packet& packet, policy::IpPayload& payload) const {
    return overlay_skip_header(skb, &packet, &payload) != 0;
  }
};

inline int32_t get_outer_tag(const __sk_buff* skb) {
  const bool is_service_tag = skb->vlan_proto == swap_big_endian(wire::kEtherTypeServiceVlan);
  return skb->vlan_present != 0
             ? (skb->vlan_tci & 0xffff) | (is_service_tag ? policy::kServiceTagFlag : 0)
             : -1;
}

inline PolicyBlock* find_block(uint32_t id) {
  const uint32_t chunk_index = id / kMaxChunkSize;
  auto* chunk = call_helper<BPF_FUNC_map_lookup_elem, ChunkMap*>(&chunk_map, &chunk_index);
  return chunk != nullptr ? find_value(*chunk, id % kMaxChunkSize) : nullptr;
}

template <typename Value>
Value& get_block_value(PolicyBlock& block, uint32_t offset) {
  return const_cast<Value&>(policy::RulesView{block.bytes, 0}.get_value<Value>(offset));
}

inline policy::Ticks get_ticks() {
  return policy::to_ticks(call_helper<BPF_FUNC_ktime_get_coarse_ns, uint64_t>());
}

/// Returns the network's entry in the directory, or 0.
inline uint64_t find_published_network(uint32_t vni) {
  PolicyDirectory* directory = find_value(policy_map, 0);
  if (directory == nullptr) {
    return 0;
  }
#pragma unroll
  for (uint32_t step = 0; step < PolicyDirectory::kProbeCount; ++step) {
    if (const uint64_t entry = policy::load_word(directory->get_entry(vni, step));
        entry == 0 || entry >> 40 == vni) {
      return entry;
    }
  }
  return 0;
}

inline const PublishedVm* find_published_vm(PolicyBlock& block, const PublishedNetwork& network,
                                            MacAddress mac) {
#pragma unroll
  for (uint32_t step = 0; step < PublishedNetwork::kProbeCount; ++step) {
    if (const auto element = get_block_value<uint64_t>(block, network.get_index_offset(mac, step));
        element >> 16 == mac && element != 0) {
      return &get_block_value<PublishedVm>(
          block, network.vms_offset + (element & 0xffff) * sizeof(PublishedVm));
    }
  }
  return nullptr;
}

/// Returns the frame's first policy::kPlainHeadersSize bytes, or null unless they are contiguous.
inline const uint8_t* find_plain_headers(const __sk_buff* skb) {
  const auto* frame = reinterpret_cast<const uint8_t*>(uintptr_t{skb->data});
  return frame + policy::kPlainHeadersSize <=
                     reinterpret_cast<const uint8_t*>(uintptr_t{skb->data_end}) &&
                 skb->vlan_present == 0
             ? frame
             : nullptr;
}

inline bool has_current_entry(const PublishedVm& vm, const policy::ConnectionKey& key,
                              policy::PhaseSet phases) {
  auto* table = reinterpret_cast<policy::ConnectionTable*>(find_block(vm.table_block));
  if (table == nullptr) {
    return false;
  }
  const policy::Ticks now = get_ticks();
  return is_entry_current(get_first_bucket(*table, key), key, phases, now);
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop

// The verifier checks each of these global functions once. None gets a null pointer.
extern "C" {

using overlay::bridge::PolicyBlock;
using overlay::bridge::bpf::RuleScratch;

[[gnu::noinline]] int overlay_skip_header(__sk_buff* skb, overlay::policy::Packet* packet,
                                          overlay::policy::IpPayload* payload) {
  return packet != nullptr && payload != nullptr &&
         skip_extension_header(overlay::bridge::bpf::SkbReader{skb}, *packet, *payload);
}

[[gnu::noinline]] int overlay_parse_link(__sk_buff* skb, overlay::policy::Packet* packet) {
  using namespace overlay::bridge::bpf;
  return packet != nullptr && parse_link_headers(SkbReader{skb}, get_outer_tag(skb), *packet);
}

[[gnu::noinline]] int overlay_parse_ip(__sk_buff* skb, overlay::policy::Packet* packet,
                                       uint32_t is_quoted) {
  if (packet != nullptr) {
    parse_ip_packet(overlay::bridge::bpf::SkbReader{skb}, is_quoted != 0, *packet);
  }
  return 0;
}

/// Returns the bits of a policy::Verdict.
[[gnu::noinline]] uint32_t overlay_match_rules(PolicyBlock* block, uint32_t rules_offset,
                                               const overlay::policy::EndpointRules* source,
                                               const overlay::policy::EndpointRules* destination,
                                               uint32_t service) {
  return block != nullptr && source != nullptr && destination != nullptr
             ? __builtin_bit_cast(uint32_t, match_rules({block->bytes, rules_offset}, *source,
                                                        *destination, service))
             : 0;
}

[[gnu::noinline]] int overlay_may_open(PolicyBlock* block, const RuleScratch* work,
                                       uint32_t service) {
  return block != nullptr && work != nullptr &&
         may_open_connection({block->bytes, work->rules_offset}, work->vm, service);
}

[[gnu::noinline]] int overlay_add_tag(PolicyBlock* block, RuleScratch* work, uint32_t tag) {
  if (block != nullptr && work != nullptr) {
    add_tag_rules({block->bytes, work->rules_offset}, tag, work->peer);
  }
  return 0;
}

[[gnu::noinline]] uint32_t overlay_score_entry(uint64_t word, uint32_t now) {
  return overlay::policy::score_replacement(word, now);
}

[[gnu::noinline]] int overlay_insert_entry(PolicyBlock* block, const RuleScratch* work,
                                           uint32_t phase, uint32_t now) {
  using namespace overlay::policy;
  if (block == nullptr || work == nullptr) {
    return 0;
  }
  const auto score = [](uint64_t word, Ticks time) __attribute__((always_inline)) {
    return overlay_score_entry(word, time);
  };
  return static_cast<int>(insert_entry(*reinterpret_cast<ConnectionTable*>(block), work->key,
                                       static_cast<Phase>(phase), now, now, score));
}

/// For `work->key`. Returns a policy::Phase.
[[gnu::noinline]] int overlay_update_connection(const RuleScratch* work, uint64_t transitions) {
  using namespace overlay::policy;
  using namespace overlay::bridge::bpf;
  PolicyBlock* block = work != nullptr ? find_block(work->table_block) : nullptr;
  if (block == nullptr) {
    return static_cast<int>(Phase::kAbsent);
  }
  const Ticks now = get_ticks();
  const auto insert = [&](Phase phase) __attribute__((always_inline)) {
    return static_cast<InsertResult>(
        overlay_insert_entry(block, work, static_cast<uint32_t>(phase), now));
  };
  return static_cast<int>(update_connection(*reinterpret_cast<ConnectionTable*>(block), work->key,
                                            transitions, now, insert));
}

[[gnu::noinline]] int overlay_handle_unknown(__sk_buff* skb, const RuleScratch* work,
                                             uint32_t overflow_block) {
  using namespace overlay::bridge::bpf;
  PolicyBlock* block = work != nullptr ? find_block(work->table_block) : nullptr;
  return block != nullptr &&
         handle_unknown_reply(
             *reinterpret_cast<overlay::policy::ConnectionTable*>(block),
             reinterpret_cast<overlay::policy::ProbeOverflow*>(find_block(overflow_block)),
             SkbReader{skb}, work->packet, get_outer_tag(skb));
}

[[gnu::noinline]] int overlay_is_learning(const RuleScratch* work) {
  using namespace overlay::policy;
  using namespace overlay::bridge::bpf;
  PolicyBlock* block = work != nullptr ? find_block(work->table_block) : nullptr;
  return block != nullptr &&
         load_word(reinterpret_cast<ConnectionTable*>(block)->tracking_state) == kLearning;
}

/// Fills the fields of `work` that follow from the directory's `entry` and from `work->vm_mac`.
/// Returns 0 if that VM is not published.
[[gnu::noinline]] int overlay_load_vm(PolicyBlock* block, RuleScratch* work, uint64_t entry) {
  using namespace overlay::bridge;
  using namespace overlay::bridge::bpf;
  if (block == nullptr || work == nullptr) {
    return 0;
  }
  work->network_offset = entry & 0xffffff;
  const auto& network = get_block_value<PublishedNetwork>(*block, entry & 0xffffff);
  const PublishedVm* vm = find_published_vm(*block, network, work->vm_mac);
  if (vm == nullptr) {
    return 0;
  }
  work->rules_offset = network.rules_offset;
  work->vm = vm->rules;
  work->table_block = vm->table_block;
  return 1;
}

/// Sets `work->peer` for the VM with `work->peer_mac` on another host. Returns 0 if it is unknown.
[[gnu::noinline]] int overlay_load_remote_peer(PolicyBlock* block, RuleScratch* work,
                                               uint32_t vni) {
  using namespace overlay;
  using namespace overlay::bridge::bpf;
  const datapath::ReceiveSource* source =
      block != nullptr && work != nullptr ? find_value(source_map, {work->peer_mac, vni}) : nullptr;
  if (source == nullptr) {
    return 0;
  }
  work->peer = policy::RulesView{block->bytes, work->rules_offset}.get_header().untagged_rules;
#pragma unroll
  for (uint32_t index = 0; index < wire::kMaxTagCount; ++index) {
    if (index >= source->tag_count) {
      break;
    }
    overlay_add_tag(block, work, source->tags[index]);
  }
  return load_once(source->key.mac) == work->peer_mac && load_once(source->key.vni) == vni;
}

/// Counts the frame for the rule of `rule_index`, and samples it if it is denied.
[[gnu::noinline]] int overlay_record_verdict(__sk_buff* skb, PolicyBlock* block,
                                             const RuleScratch* work, uint32_t rule_index,
                                             uint32_t is_allowed) {
  using namespace overlay::bridge;
  using namespace overlay::bridge::bpf;
  if (block == nullptr || work == nullptr) {
    return 0;
  }
  uint32_t segment_count = 1;
  if (const uint32_t gso_size = skb->gso_size; gso_size != 0) {
    uint8_t data_offset = kUdpHeaderSize / 4 << 4;
    if (work->packet.protocol == kProtocolTcp) {
      load_bytes(skb, work->packet.transport_offset + 12, &data_offset, sizeof data_offset);
    }
    segment_count =
        (skb->len - work->packet.transport_offset - (data_offset >> 4) * 4 + gso_size - 1) /
        gso_size;
  }
  auto& network = get_block_value<PublishedNetwork>(*block, work->network_offset);
  __sync_fetch_and_add(
      &get_block_value<uint64_t>(*block, network.frame_counts_offset + rule_index * 8),
      segment_count);
  if (is_allowed == 0) {
    record_drop(network.samples, SkbReader{skb}, work->packet, work->peer_mac, work->vm_mac,
                rule_index);
  }
  return 0;
}
}

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// The `Steps` of policy/judge.h.
struct SkbSteps {
  __sk_buff* skb;
  PolicyBlock* block;
  RuleScratch& work;

  const policy::RulesHeader& get_header() const {
    return policy::RulesView{block->bytes, work.rules_offset}.get_header();
  }
  void parse_packet() const {
    if (overlay_parse_link(skb, &work.packet) != 0) {
      overlay_parse_ip(skb, &work.packet, /*is_quoted=*/0);
    }
  }
  bool handle_unknown_reply() const {
    const auto& network = get_block_value<PublishedNetwork>(*block, work.network_offset);
    return overlay_handle_unknown(skb, &work, network.probe_overflow_block) != 0;
  }
  bool is_learning() const { return overlay_is_learning(&work) != 0; }
  const policy::Packet& parse_quoted_packet() const {
    locate_quoted_packet(work.packet, work.quoted_packet);
    overlay_parse_ip(skb, &work.quoted_packet, /*is_quoted=*/1);
    return work.quoted_packet;
  }
  policy::Verdict match_rules(const policy::EndpointRules& source,
                              const policy::EndpointRules& destination,
                              policy::Service service) const {
    const uint32_t bits =
        overlay_match_rules(block, work.rules_offset, &source, &destination, service);
    return {static_cast<uint16_t>(bits), policy::Reason::kByRule, bits >> 24 != 0};
  }
  bool has_port_condition(uint32_t rule_index, uint8_t protocol) const {
    return policy::has_port_condition({block->bytes, work.rules_offset}, rule_index, protocol);
  }
  bool may_open_connection(policy::Service service) const {
    return overlay_may_open(block, &work, service) != 0;
  }
  policy::Phase update_connection(const policy::ConnectionKey& key,
                                  policy::Transitions transitions) const {
    work.key = key;
    return static_cast<policy::Phase>(overlay_update_connection(&work, transitions));
  }
};

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop

extern "C" {

/// For a frame from the VM with the primary address `peer_mac` to the local one with `vm_mac`.
/// Returns a RuleVerdict, which is kRulesAllow in an audit.
[[gnu::noinline]] int overlay_judge_frame(__sk_buff* skb, uint32_t vni, uint64_t peer_mac,
                                          uint64_t vm_mac, uint32_t origin) {
  using namespace overlay;
  using namespace overlay::bridge::bpf;
  const uint64_t entry = find_published_network(vni);
  if (!overlay::bridge::PolicyDirectory::has_rules(entry)) {
    return overlay::bridge::PolicyDirectory::is_unrestricted(entry) ? kRulesAllow : kNoRules;
  }
  PolicyBlock* block = find_block(entry >> 24 & 0xffff);
  RuleScratch* work = find_value(rule_work_map, 0);
  if (block == nullptr || work == nullptr) {
    return kRulesDeny;
  }
  work->peer_mac = work->vm_mac = peer_mac;
  if (origin != kFromRemotePeer) {
    if (overlay_load_vm(block, work, entry) == 0) {
      return kRulesDeny;
    }
    work->peer = work->vm;
  }
  work->vm_mac = vm_mac;
  // The first lookup of a remote peer can meet the replacement of its element.
  if (overlay_load_vm(block, work, entry) == 0 ||
      (origin == kFromRemotePeer && overlay_load_remote_peer(block, work, vni) == 0 &&
       overlay_load_remote_peer(block, work, vni) == 0)) {
    return kRulesDeny;
  }
  SkbSteps steps = {skb, block, *work};
  steps.parse_packet();
  const policy::Verdict verdict =
      judge_received_packet(steps, steps.get_header(), work->peer, work->vm, work->packet);
  if (verdict.has_rule() && origin != kFromBridgeFlood) {
    overlay_record_verdict(skb, block, work, verdict.rule_index, verdict.is_allowed);
  }
  return verdict.is_allowed || steps.get_header().is_audited != 0 ? kRulesAllow : kRulesDeny;
}

[[gnu::noinline]] int overlay_track_packet(__sk_buff* skb, PolicyBlock* block, uint64_t vm_mac,
                                           uint64_t entry) {
  using namespace overlay::bridge::bpf;
  RuleScratch* work = find_value(rule_work_map, 0);
  if (block == nullptr || work == nullptr) {
    return 0;
  }
  work->vm_mac = vm_mac;
  if (overlay_load_vm(block, work, entry) != 0) {
    SkbSteps steps = {skb, block, *work};
    steps.parse_packet();
    track_sent_packet(steps, work->packet);
  }
  return 0;
}

/// For a frame from the guest of `slot_index`, in a network with the directory's `entry`.
[[gnu::noinline]] int overlay_track_frame(__sk_buff* skb, uint32_t slot_index, uint64_t entry) {
  using namespace overlay;
  using namespace overlay::bridge;
  using namespace overlay::bridge::bpf;
  PolicyBlock* block = find_block(entry >> 24 & 0xffff);
  Slot* slot = find_value(slot_map, slot_index);
  if (block == nullptr || slot == nullptr) {
    return 0;
  }
  const MacAddress mac = slot->mac;
  const auto& network = get_block_value<PublishedNetwork>(*block, entry & 0xffffff);
  const policy::RulesView rules = {block->bytes, network.rules_offset};
  const PublishedVm* vm = find_published_vm(*block, network, mac);
  if (vm == nullptr || rules.get_header().is_stateful == 0) {
    return 0;
  }
  if (const uint8_t* frame = find_plain_headers(skb)) {
    if (const policy::SteadyPacket packet = policy::parse_plain_frame(frame);
        packet.is_valid() && (!may_open_connection(rules, vm->rules, packet.get_service()) ||
                              has_current_entry(*vm, packet, get_sender_phases(packet)))) {
      return 0;
    }
  }
  return overlay_track_packet(skb, block, mac, entry);
}

/// Counts a frame from another host and returns 1, if policy/steady_packet.h can allow it. It calls
/// no function of the classifier, because the mitigations of some processors make returns slow.
[[gnu::noinline]] int overlay_admit_steady(__sk_buff* skb, uint32_t vni, uint64_t entry) {
  using namespace overlay;
  using namespace overlay::bridge;
  using namespace overlay::bridge::bpf;
  constexpr uint32_t kMaxSteadyTagCount = 4;
  PolicyBlock* block = find_block(entry >> 24 & 0xffff);
  const uint8_t* frame = find_plain_headers(skb);
  if (block == nullptr || frame == nullptr || skb->gso_size != 0) {
    return 0;
  }
  const policy::SteadyPacket packet = policy::parse_plain_frame(frame);
  const auto& network = get_block_value<PublishedNetwork>(*block, entry & 0xffffff);
  const PublishedVm* vm =
      find_published_vm(*block, network, policy::load_field<uint64_t>(frame) >> 16);
  const datapath::EndpointKey key = {policy::load_field<uint64_t>(frame + 6) >> 16, vni};
  if (!packet.is_valid() || vm == nullptr) {
    return 0;
  }
  const datapath::ReceiveSource* source = find_value(source_map, key);
  if (source == nullptr || source->tag_count > kMaxSteadyTagCount) {
    return 0;
  }
  const policy::RulesView rules = {block->bytes, network.rules_offset};
  const policy::RulesHeader& header = rules.get_header();
  policy::EndpointRules peer = header.untagged_rules;
#pragma unroll
  for (uint32_t index = 0; index < kMaxSteadyTagCount; ++index) {
    if (index >= source->tag_count) {
      break;
    }
    add_tag_rules(rules, source->tags[index], peer);
  }
  if (load_once(source->key.mac) != key.mac || load_once(source->key.vni) != vni) {
    return 0;
  }
  policy::Verdict verdict = match_rules(rules, peer, vm->rules, packet.get_service());
  if (header.is_stateful != 0) {
    const policy::PhaseSet phases = policy::get_receiver_phases(verdict.is_allowed);
    const policy::RuleSet& reverse_rules = find_service_rules(
        rules, policy::make_service(packet.get_protocol(), packet.get_source_port()));
    bool needs_entry = true;
    if (verdict.is_allowed) {
      needs_entry = packet.get_protocol() != kProtocolTcp &&
                    may_open_connection(header, vm->rules, reverse_rules);
    } else {
      verdict = select_rule(header, vm->rules.as_source, peer.as_destination, reverse_rules);
    }
    if (needs_entry && !has_current_entry(*vm, packet.get_receiver_key(), phases)) {
      return 0;
    }
  }
  if (!verdict.is_allowed) {
    return 0;
  }
  __sync_fetch_and_add(
      &get_block_value<uint64_t>(*block, network.frame_counts_offset + verdict.rule_index * 8), 1);
  return 1;
}

/// Returns the network's entry in the directory if that has rules, or 0.
[[gnu::noinline]] uint64_t overlay_find_rules(uint32_t vni) {
  const uint64_t entry = overlay::bridge::bpf::find_published_network(vni);
  return overlay::bridge::PolicyDirectory::has_rules(entry) ? entry : 0;
}

/// Returns 0 if the rules deny a decapsulated frame that an uplink's hook has admitted, or have
/// become unavailable since then.
[[gnu::noinline]] int overlay_judge_admitted(__sk_buff* skb, uint32_t vni) {
  using namespace overlay::bridge::bpf;
  if (const uint64_t entry = find_published_network(vni);
      entry == 0 || overlay_admit_steady(skb, vni, entry) != 0) {
    return 1;
  }
  const Addresses addresses = load_addresses(skb);
  return overlay_judge_frame(skb, vni, addresses.source, addresses.destination, kFromRemotePeer) ==
         kRulesAllow;
}
}
