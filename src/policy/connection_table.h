// The connections of one local VM. The classifier, all workers and the next process share the
// table, so it has no lock and no pointer, and a writer may end at any instruction.
//
// An entry only records that the VM has opened a connection. Whether the rules allow that is judged
// for each reply, so a change of the rules needs no pass over the table.
//
// A change of the layout needs new names for the classifier's map and for the runtime files. Fields
// that start as 0 can be appended while the table fits in a bridge::PolicyBlock.
#pragma once

#include <array>

#include "policy/packet.h"

namespace overlay::policy {

/// Up to kOpenStream, they are ordered by their timeouts. Release 0.5.0 would take a further one
/// for a connection of the VM's own.
enum class Phase : uint8_t {
  kAbsent,
  /// A writer is replacing the entry's key.
  kReserved,
  /// The key is that of a datagram whose first fragment was allowed.
  kFragmented,
  /// The peer has sent a reset, which the VM may have ignored.
  kReset,
  kClosed,
  /// The peer has opened this flow, so the VM's packets must not. Also a kAcceptedStream that ends.
  kAcceptedFlow,
  /// The VM has sent a SYN.
  kOpening,
  /// The VM has sent a packet of another protocol than TCP.
  kOpenFlow,
  /// The VM has answered a SYN.
  kAcceptedStream,
  /// The VM has sent a segment of a connection whose SYN the table has not seen.
  kResumed,
  kFinSent,
  kFinReceived,
  kOpenStream,
  /// Only an audit has delivered the peer's datagrams. They can be the replies of a flow that is
  /// older than the table, so the VM's first datagram after the audit opens the flow.
  kAuditedFlow,
  /// Only a result of select_next_phase(): the entry keeps its phase and its time.
  kUnchanged = 15,
};

enum class Event : uint8_t {
  kSentSyn,
  kSentSynAck,
  kSentSegment,
  kSentFin,
  kSentReset,
  kSentDatagram,
  kSentDatagramInAudit,
  kReceivedReply,
  kReceivedFin,
  kReceivedReset,
  /// A packet of another protocol than TCP was delivered, and not as a reply.
  kAcceptedDatagram,
  /// The same, but the rules deny it.
  kAuditedDatagram,
  /// The rules no longer allow the peer's flow, and the VM may open one with the same key.
  kEndedFlow,
  kAllowedFirstFragment,
  kQuery,
};

OVERLAY_POLICY_STEP constexpr bool is_opened_by_peer(Phase phase) {
  return phase == Phase::kAcceptedFlow || phase == Phase::kAcceptedStream ||
         phase == Phase::kAuditedFlow;
}

/// True if the VM has opened the connection, so that its replies can be allowed.
OVERLAY_POLICY_STEP constexpr bool is_opened_by_vm(Phase phase) {
  return phase >= Phase::kReset && !is_opened_by_peer(phase);
}

constexpr Phase select_next_phase(Event event, Phase phase) {
  using enum Phase;
  const bool is_accepted = is_opened_by_peer(phase);
  const Phase refreshed = phase == kAbsent ? kUnchanged : phase;
  switch (event) {
    case Event::kSentSyn:
      return kOpening;
    case Event::kSentSynAck:
      // Both sides can open at once.
      return phase == kOpening ? kOpening : kAcceptedStream;
    case Event::kSentSegment:
      return phase == kOpening                     ? kOpenStream
             : phase == kAbsent || phase == kReset ? kResumed
                                                   : phase;
    case Event::kSentFin:
      return is_accepted                                 ? kAcceptedFlow
             : phase == kFinReceived || phase == kClosed ? kClosed
                                                         : kFinSent;
    case Event::kSentReset:
      // The VM also resets a stale segment that answers its SYN, and then repeats the SYN.
      return is_accepted ? kAcceptedFlow : phase == kAbsent ? kUnchanged : kClosed;
    case Event::kSentDatagram:
      // If the peer's packets stop or are denied, the flow expires, and the VM then opens its own.
      return is_accepted && phase != kAuditedFlow ? kUnchanged : kOpenFlow;
    case Event::kSentDatagramInAudit:
      return is_accepted ? kUnchanged : kOpenFlow;
    case Event::kReceivedReply:
      return is_accepted || phase == kReset || phase == kClosed ? kUnchanged : refreshed;
    case Event::kReceivedFin:
      // Only the VM ends an accepted stream, because it may ignore the peer's FIN or reset.
      return is_accepted || phase == kAbsent || phase == kReset || phase == kClosed ? kUnchanged
             : phase == kFinSent                                                    ? kClosed
                                                                                    : kFinReceived;
    case Event::kReceivedReset:
      return is_accepted || phase == kAbsent || phase == kReset || phase == kClosed ? kUnchanged
                                                                                    : kReset;
    case Event::kAcceptedDatagram:
      return phase == kAbsent || phase == kAuditedFlow ? kAcceptedFlow : phase;
    case Event::kEndedFlow:
      return is_accepted ? kAbsent : kUnchanged;
    case Event::kAuditedDatagram:
      return phase == kAbsent ? kAuditedFlow : phase;
    case Event::kAllowedFirstFragment:
      return kFragmented;
    case Event::kQuery:
      break;
  }
  return kUnchanged;
}

/// The results of select_next_phase() for one event, 4 bits for each phase.
using Transitions = uint64_t;

consteval Transitions tabulate_transitions(Event event) {
  Transitions transitions = 0;
  for (uint32_t index = 0; index < 16; ++index) {
    transitions |= static_cast<uint64_t>(select_next_phase(event, static_cast<Phase>(index)))
                   << 4 * index;
  }
  return transitions;
}

/// The monotonic clock in units of 2^32 ns, which is 4.3 s.
using Ticks = uint32_t;
inline constexpr Ticks kTickMask = (1 << 18) - 1;

OVERLAY_POLICY_STEP constexpr Ticks to_ticks(uint64_t time_ns) { return time_ns >> 32 & kTickMask; }
/// The least age of an entry that has been idle for over `seconds`.
consteval Ticks to_age(uint64_t seconds) { return to_ticks(seconds * 1'000'000'000) + 3; }

struct ConnectionEntry {
  static constexpr uint32_t kPhaseShift = 18;
  static constexpr uint32_t kKeyShift = 22;

  /// The last packet's time, the phase and ConnectionKey::fields. 0 if it was never used.
  uint64_t word;
  uint64_t addresses;
};

/// See unknown_replies.h.
struct ProbeRequest {
  static constexpr uint32_t kMaxSize = 128;

  /// A SlotState.
  uint64_t state;
  int32_t outer_tag;
  /// The denied frame, up to the end of its fixed TCP header.
  uint8_t headers[kMaxSize];
};

/// The requests whose slot in their VM's table was taken. All VMs of a host share it.
struct ProbeOverflow {
  static constexpr uint32_t kSlotCount = 13'000;

  struct Slot {
    ProbeRequest request;
    /// Those of the table.
    uint64_t owner_mac;
    uint32_t owner_vni;
  };
  uint64_t has_requests;
  std::array<Slot, kSlotCount> slots;
};

enum TrackingState : uint64_t {
  kNotTracked,
  /// Tracking has just begun, so the VM's busy connections have had no time to show themselves.
  kLearning,
  kTracked,
};

struct ConnectionTable {
  static constexpr uint32_t kBucketCount = 1 << 15;
  /// A bucket is one cache line.
  static constexpr uint32_t kBucketSize = 4;
  static constexpr uint32_t kEntryCount = kBucketCount * kBucketSize;
  /// A key can be in this many buckets. It is in none after an entry that was never used.
  static constexpr uint32_t kChoiceCount = 8;
  static constexpr uint32_t kProbeRequestCount = 512;
  static constexpr uint32_t kServerPortWordCount = 256;
  static constexpr uint32_t kSpareDatagramCount = 128;

  alignas(64) std::array<ConnectionEntry, kEntryCount> entries;
  /// The packets that would have opened a connection if the table had had room.
  uint64_t refused_count;
  /// The VM. `owner_mac` is 0 in a free table.
  uint64_t owner_mac;
  uint64_t owner_id;
  uint32_t owner_vni;
  /// A TrackingState.
  uint64_t tracking_state;
  uint64_t has_probe_requests;
  std::array<ProbeRequest, kProbeRequestCount> probe_requests;
  /// The VM's ports of the accepted TCP connections for which `entries` had no room, four in each
  /// word. They keep the direction of those connections.
  std::array<uint64_t, kServerPortWordCount> server_ports;
  /// The kFragmented entries for which `entries` had no room: a hash of the key, and the time.
  std::array<uint64_t, kSpareDatagramCount> spare_datagrams;
  /// The bridge port whose guest has the connections. A field is 0 while it is unknown.
  struct Port {
    uint32_t ifindex;
    uint32_t carrier_id;
  } port;
};

/// The ephemeral ports have words of their own, so that they displace no service's port.
OVERLAY_POLICY_STEP uint64_t& get_server_port_word(ConnectionTable& table, uint16_t port) {
  constexpr uint32_t kHalfCount = ConnectionTable::kServerPortWordCount / 2;
  return table.server_ports[mask_index(port / 0x8000 * kHalfCount + port % (kHalfCount - 1),
                                       ConnectionTable::kServerPortWordCount - 1)];
}

OVERLAY_POLICY_STEP bool is_server_port(ConnectionTable& table, uint16_t port) {
  constexpr uint64_t kLowBits = 0x0001000100010001;
  const uint64_t differences = load_word(get_server_port_word(table, port)) ^ port * kLowBits;
  // True if one of the four differences is 0.
  return ((differences - kLowBits) & ~differences & kLowBits << 15) != 0;
}

/// It replaces the oldest port of its word.
OVERLAY_POLICY_STEP void add_server_port(ConnectionTable& table, uint16_t port) {
  if (!is_server_port(table, port)) {
    uint64_t& word = get_server_port_word(table, port);
    const uint64_t ports = load_word(word);
    replace_word(word, ports, ports << 16 | port);
  }
}

/// It is exact for IPv4. An IPv6 key has a hash of the two addresses, whose collisions give a
/// sender nothing that a forged source address would not.
struct ConnectionKey {
  /// The kind of key, the protocol, and the two ports or a datagram's ID.
  uint64_t fields;
  uint64_t addresses;
};

OVERLAY_POLICY_STEP constexpr uint16_t get_local_port(uint64_t key_fields) {
  return key_fields >> 16;
}

OVERLAY_POLICY_STEP constexpr bool is_datagram_key(uint64_t key_fields) {
  return key_fields >> 40 == 3;
}

OVERLAY_POLICY_STEP constexpr uint64_t join_addresses(uint64_t local, uint64_t remote) {
  return (local << 32 | local >> 32) ^ remote;
}

/// `is_sent` tells whether the VM is the source of `packet`, or its destination.
OVERLAY_POLICY_STEP ConnectionKey make_connection_key(const Packet& packet, bool is_sent) {
  const uint64_t family = packet.ether_type == wire::kEtherTypeIpv6 ? 2 : 1;
  const uint64_t local_port = is_sent ? packet.source_port : packet.destination_port;
  const uint64_t remote_port = is_sent ? packet.destination_port : packet.source_port;
  return {family << 40 | uint64_t{packet.protocol} << 32 | local_port << 16 | remote_port,
          is_sent ? join_addresses(packet.source_address, packet.destination_address)
                  : join_addresses(packet.destination_address, packet.source_address)};
}

OVERLAY_POLICY_STEP ConnectionKey make_datagram_key(const Packet& fragment) {
  return {uint64_t{3} << 40 | uint64_t{fragment.protocol} << 32 | fragment.fragment_id,
          join_addresses(fragment.destination_address, fragment.source_address)};
}

/// A flow that only the network's default has admitted has a second kAcceptedFlow, with this key.
OVERLAY_POLICY_STEP ConnectionKey make_default_flow_key(const ConnectionKey& flow) {
  return {flow.fields << 24 >> 24, flow.addresses};
}

OVERLAY_POLICY_STEP uint64_t hash_key(const ConnectionKey& key) {
  return wire::mix_bits(key.addresses + key.fields * 0xC2B2AE3D27D4EB4F);
}

/// Returns the entry number `step` of the search for the key with `hash`.
OVERLAY_POLICY_STEP ConnectionEntry& get_entry(ConnectionTable& table, uint64_t hash,
                                               uint64_t step) {
  const uint64_t bucket = (hash >> 48) + step / ConnectionTable::kBucketSize * (hash >> 32 | 1);
  return table.entries[mask_index(
      bucket * ConnectionTable::kBucketSize + step % ConnectionTable::kBucketSize,
      ConnectionTable::kEntryCount - 1)];
}

inline constexpr uint32_t kSearchLength =
    ConnectionTable::kChoiceCount * ConnectionTable::kBucketSize;

OVERLAY_POLICY_STEP constexpr uint64_t make_word(uint64_t key_fields, Phase phase, Ticks time) {
  return key_fields << ConnectionEntry::kKeyShift |
         static_cast<uint64_t>(phase) << ConnectionEntry::kPhaseShift | time;
}

OVERLAY_POLICY_STEP constexpr Phase get_stored_phase(uint64_t word) {
  return static_cast<Phase>(word >> ConnectionEntry::kPhaseShift & 0xf);
}

/// One more than the ticks since the last packet, because another CPU can have written a later
/// time than `now`.
OVERLAY_POLICY_STEP constexpr Ticks get_age(uint64_t word, Ticks now) {
  return (now + 1 - word) & kTickMask;
}

/// An established TCP connection never expires. The time wraps after 13 days, so
/// sweep_connections() must see every other entry before that.
OVERLAY_POLICY_STEP constexpr Phase get_phase(uint64_t word, Ticks now) {
  const Phase phase = get_stored_phase(word);
  const Ticks timeout = phase <= Phase::kClosed ? to_age(8) : to_age(300);
  return (phase < Phase::kAcceptedStream || phase == Phase::kAuditedFlow) &&
                 get_age(word, now) >= timeout
             ? Phase::kAbsent
             : phase;
}

/// A new entry replaces the one with the lowest priority, unless that is 3. Those that a peer can
/// cause have priority 1, so they displace one of the VM's own only where its own fill the table.
OVERLAY_POLICY_STEP constexpr uint32_t get_priority(Phase phase, Ticks age) {
  if (phase == Phase::kAbsent) {
    return 0;
  }
  if (phase == Phase::kReserved) {
    return 3;
  }
  if (phase <= Phase::kClosed || is_opened_by_peer(phase)) {
    return 1;
  }
  // TCP's default keep-alive interval is 2 hours.
  const bool is_idle = age >= (phase == Phase::kOpenStream ? to_age(7440) : to_age(30));
  return phase == Phase::kResumed || is_idle ? 2 : 3;
}

/// Returns 0 if the entry with `word` must not be replaced. Otherwise a greater
/// result is a better choice, and kFreeEntryScore the best.
inline constexpr uint32_t kFreeEntryScore = 3 * (kTickMask + 1);
OVERLAY_POLICY_STEP constexpr uint32_t score_replacement(uint64_t word, Ticks now) {
  const Ticks age = get_age(word, now);
  const uint32_t old_priority = get_priority(get_phase(word, now), age);
  if (old_priority == 0) {
    return kFreeEntryScore;
  }
  return old_priority < 3 ? (3 - old_priority) * (kTickMask + 1) + age : 0;
}

/// Returns the entry of `key`, which may have expired, and sets `word` to its word. Null if there
/// is none.
OVERLAY_POLICY_STEP ConnectionEntry* search_entry(ConnectionTable& table, const ConnectionKey& key,
                                                  uint64_t& word) {
  const uint64_t hash = hash_key(key);
  OVERLAY_POLICY_UNROLL_FOR_BPF
  for (uint64_t step = 0; step < kSearchLength; ++step) {
    ConnectionEntry& entry = get_entry(table, hash, step);
    word = load_word(entry.word);
    if (word >> ConnectionEntry::kKeyShift == key.fields &&
        load_word(entry.addresses) == key.addresses && get_stored_phase(word) != Phase::kReserved) {
      return &entry;
    }
    if (word == 0) {
      break;
    }
  }
  return nullptr;
}

/// Applies `transitions` to the entry of `key`, if there is one. Returns its earlier phase, or
/// kUnchanged if there is none.
OVERLAY_POLICY_STEP Phase update_entry(ConnectionTable& table, const ConnectionKey& key,
                                       Transitions transitions, Ticks now) {
  uint64_t word = 0;
  ConnectionEntry* entry = search_entry(table, key, word);
  if (entry == nullptr) {
    return Phase::kUnchanged;
  }
  const Phase phase = get_phase(word, now);
  const auto next_phase = static_cast<Phase>(transitions >> 4 * static_cast<uint32_t>(phase) & 0xf);
  const uint64_t next_word = make_word(key.fields, next_phase, now);
  if (next_phase != Phase::kUnchanged && next_word != word &&
      !replace_word(entry->word, word, next_word)) [[unlikely]] {
    // A concurrent packet that has only refreshed the time must not cancel this change of phase.
    replace_word(entry->word, make_word(key.fields, phase, now), next_word);
  }
  return phase;
}

/// For the `word` of an unexpired entry that is replaced, or for which there is no room.
OVERLAY_POLICY_STEP void record_lost_entry(ConnectionTable& table, uint64_t word) {
  const uint64_t key_fields = word >> ConnectionEntry::kKeyShift;
  if (static_cast<uint8_t>(key_fields >> 32) == wire::kProtocolTcp &&
      is_opened_by_peer(get_stored_phase(word))) {
    add_server_port(table, get_local_port(key_fields));
  }
}

enum class InsertResult : uint8_t { kInserted, kFull, kContended };

/// `key` must have no entry. Two concurrent calls can give it two, of which the second is not used.
/// `score` is score_replacement(), which the BPF verifier must not follow in each iteration.
template <typename Score>
OVERLAY_POLICY_STEP InsertResult insert_entry(ConnectionTable& table, const ConnectionKey& key,
                                              Phase phase, Ticks time, Ticks now, Score score) {
  const uint64_t hash = hash_key(key);
  uint64_t best = 0;
  OVERLAY_POLICY_UNROLL_FOR_BPF
  for (uint64_t step = 0; step < kSearchLength; ++step) {
    const uint64_t word = load_word(get_entry(table, hash, step).word);
    const uint64_t candidate = uint64_t{score(word, now)} * kSearchLength + step;
    // The maximum, without a branch for the verifier to follow.
    best += (candidate - best) & -((best - candidate) >> 63);
    if (best / kSearchLength >= kFreeEntryScore) {
      break;
    }
  }
  ConnectionEntry& entry = get_entry(table, hash, best % kSearchLength);
  const uint64_t word = load_word(entry.word);
  const uint64_t reserved_word = make_word(key.fields, Phase::kReserved, now);
  if (best < kSearchLength) {
    record_lost_entry(table, make_word(key.fields, phase, time));
    return InsertResult::kFull;
  }
  if (score(word, now) != best / kSearchLength || !replace_word(entry.word, word, reserved_word)) {
    return InsertResult::kContended;
  }
  if (best / kSearchLength < kFreeEntryScore) {
    record_lost_entry(table, word);
  }
  store_word(entry.addresses, key.addresses);
  replace_word(entry.word, reserved_word, make_word(key.fields, phase, time));
  return InsertResult::kInserted;
}

OVERLAY_POLICY_STEP uint64_t& get_spare_datagram(ConnectionTable& table, uint64_t hash) {
  return table.spare_datagrams[mask_index(hash >> 32, ConnectionTable::kSpareDatagramCount - 1)];
}

OVERLAY_POLICY_STEP bool has_spare_datagram(ConnectionTable& table, const ConnectionKey& key,
                                            Ticks now) {
  const uint64_t hash = hash_key(key);
  const uint64_t word = load_word(get_spare_datagram(table, hash));
  return (word ^ hash) <= kTickMask &&
         get_phase(make_word(0, Phase::kFragmented, word & kTickMask), now) != Phase::kAbsent;
}

/// A segment from one of `server_ports` does not resume one as the VM's own.
OVERLAY_POLICY_STEP Transitions restore_direction(ConnectionTable& table, const ConnectionKey& key,
                                                  Transitions transitions) {
  if ((transitions != tabulate_transitions(Event::kSentSegment) &&
       transitions != tabulate_transitions(Event::kSentFin)) ||
      !is_server_port(table, get_local_port(key.fields))) {
    return transitions;
  }
  // An absent entry gets the next phase of an accepted one.
  return transitions >> 4 << 4 |
         (transitions >> 4 * static_cast<uint32_t>(Phase::kAcceptedStream) & 0xf);
}

/// Applies `transitions` to `key`, and returns its earlier phase. `insert` is insert_entry() for
/// the key and the present time, and takes the phase.
template <typename Insert>
OVERLAY_POLICY_STEP Phase update_connection(ConnectionTable& table, const ConnectionKey& key,
                                            Transitions transitions, Ticks now, Insert insert) {
  constexpr int kMaxAttemptCount = 4;
  transitions = restore_direction(table, key, transitions);
  const Phase phase = update_entry(table, key, transitions, now);
  if (phase != Phase::kUnchanged) [[likely]] {
    return phase;
  }
  const auto first_phase = static_cast<Phase>(transitions & 0xf);
  if (first_phase == Phase::kUnchanged) {
    return is_datagram_key(key.fields) && has_spare_datagram(table, key, now) ? Phase::kFragmented
                                                                              : Phase::kAbsent;
  }
  InsertResult result = InsertResult::kContended;
  OVERLAY_POLICY_UNROLL_FOR_BPF
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    if (result == InsertResult::kContended) {
      result = insert(first_phase);
    }
  }
  if (result != InsertResult::kInserted && is_opened_by_vm(first_phase)) {
    __sync_fetch_and_add(&table.refused_count, 1);
  } else if (result != InsertResult::kInserted && first_phase == Phase::kFragmented) {
    const uint64_t hash = hash_key(key);
    store_word(get_spare_datagram(table, hash), (hash & ~uint64_t{kTickMask}) | now);
  }
  return Phase::kAbsent;
}

}  // namespace overlay::policy
