// The merged records of all generators and fabrics.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "lab/check/history.h"
#include "lab/check/wire_record.pb.h"
#include "lab/check/wire_recorder.h"
#include "lab/traffic/sequence_set.h"

namespace overlay::check {

using traffic::Channel;
using traffic::kNoIndex;
using traffic::SequenceSet;

struct Transmission {
  uint32_t host;
  SequenceSet sent;
  SequenceSet skipped;
  const std::vector<uint32_t>* max_lag_us;
};

/// A run of frames with nearly the same times.
struct Arrival {
  uint32_t sequence;
  uint32_t count;
  /// From the guest's send until the frame or its signal arrived.
  Interval transit;
};

struct Reception {
  std::vector<Arrival> slow_arrivals;
  SequenceSet received;
  SequenceSet duplicated;
  SequenceSet reordered;
  SequenceSet corrupted;
  /// By the codepoint on arrival, where it is not the channel's.
  absl::btree_map<wire::Ecn, SequenceSet> ecn_changes;
};

struct Signals {
  uint32_t vm;
  uint32_t ip_mtu;
  SequenceSet signalled;
  SequenceSet late;
  Nanoseconds max_delay;
  bool is_suspected;
  std::vector<Arrival> late_arrivals;
};

/// RFC 6040, section 4.2: congestion cannot be signalled to a packet that is not ECN-capable.
constexpr bool requires_ecn_drop(wire::Ecn inner, wire::Ecn outer) {
  return inner == wire::kNotEct && outer == wire::kCongestionExperienced;
}

struct DelayedRun {
  uint32_t count;
  Nanoseconds time;
};

struct Track {
  /// kNoIndex for an address that is no host's.
  uint32_t source_host;
  uint32_t destination_host;
  uint16_t source_port;
  Format format;
  WireOutcome outcome;
  uint32_t vni;
  Tags tags;
  SequenceSet sequences;
  Interval interval;
  /// Only a flow keeps its order, so this can precede `interval.end`.
  Nanoseconds highest_sequence_time;
  wire::Ecn outer_ecn;
  wire::Ecn inner_ecn;
  /// By first sequence number. They do not overlap.
  absl::btree_map<uint32_t, DelayedRun> delayed_runs;
};

struct ChannelEvidence {
  std::vector<Transmission> transmissions;
  SequenceSet sent;
  /// By VM.
  absl::btree_map<uint32_t, Reception> receptions;
  std::vector<Signals> signals;
  std::vector<Track> tracks;
  std::vector<uint16_t> latency_codes;

  const Reception& get_reception(uint32_t vm) const;
  bool was_dropped_for_size(uint32_t sequence) const;
};

struct PathSpan {
  uint16_t source_port;
  Format format;
  uint32_t mtu;
  /// From the first to the last packet that met this MTU.
  Interval interval;
};

/// Packets with a sequence number in bits that RFC 7348 and RFC 8926 reserve.
struct NumberedPackets {
  /// kNoIndex for an address that is no host's.
  uint32_t source_host;
  uint32_t destination_host;
  Format format;
  Interval interval;
  uint64_t count;
};

class Evidence {
 public:
  explicit Evidence(const Plan& plan);

  /// Throws common::InputError for a record of another plan or another origin.
  void add_guest_record(const traffic::records::GuestRecord& record);
  /// Call it after the last add_guest_record().
  void add_wire_record(const records::WireRecord& record);

  Nanoseconds get_due_time(const Channel& channel, uint32_t sequence) const {
    return origin + channel.get_due_time(sequence);
  }
  /// Bounds the time at which the guest sent the frame, or failed to.
  Interval get_send_time(const Channel& channel, uint32_t sequence) const;
  /// Bounds the time at which a frame of `track` was delivered or dropped.
  Interval get_arrival_time(const Channel& channel, const Track& track, uint32_t sequence) const;

  Nanoseconds origin = kNever;
  Nanoseconds stop_time = 0;
  std::vector<ChannelEvidence> channels;
  /// By source and destination host. Only paths whose MTU was ever below the nominal one.
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, std::vector<PathSpan>> path_spans;
  std::array<uint64_t, 2> tenant_packet_counts = {};
  uint64_t control_packet_count = 0;
  uint64_t malformed_packet_count = 0;
  std::vector<NumberedPackets> numbered_packets;
  uint64_t unidentified_count = 0;
  std::vector<std::string> unidentified_examples;
  uint64_t fabric_overflow_count = 0;
  /// The longest time for which a link between two machines queued a packet.
  Nanoseconds max_link_delay = 0;
  /// One for each fabric thread, and one for each generator.
  std::vector<DelaySeries> fabric_delays;
  std::vector<DelaySeries> generator_delays;
  uint64_t guest_overflow_count = 0;
  uint64_t lost_event_count = 0;
  std::vector<uint32_t> unconnected_vms;
  Nanoseconds max_generator_lag = 0;
  double generator_cpu_seconds = 0;

 private:
  Track decode_track(const records::Track& message) const;
  void add_generator_delays(const traffic::records::GuestRecord& record);
  void add_fabric_delays(const records::WireRecord& record);
  void add_track(uint32_t channel, Track track);
  void add_later_fragment(const records::LaterFragment& fragment);
  uint32_t find_host(uint32_t address) const;

  const Plan& plan_;
  absl::flat_hash_map<uint32_t, uint32_t> hosts_by_address_;
  /// By VNI and source MAC address.
  absl::btree_multimap<std::pair<uint32_t, uint64_t>, uint32_t> fragmentable_channels_;
  std::deque<std::vector<uint32_t>> lag_tables_;
};

/// Everything that a checker may look at.
struct Run {
  const Plan& plan;
  const History& history;
  const Evidence& evidence;
};

/// A host is live once it carries a tenant frame, so such a frame ends its outage. The kernel of an
/// adopted host forwards IP unicast while overlayd is down, so only its other frames count.
void shorten_outages(const Plan& plan, const Evidence& evidence, History& history);

}  // namespace overlay::check
