#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "lab/traffic/plan.h"
#include "lab/traffic/reassembler.h"
#include "lab/traffic/sequence_set.h"

namespace overlay::traffic {

/// Verifies and records what guests receive. Whether a VM should have received a frame is for the
/// checkers to decide.
class Receiver {
 public:
  explicit Receiver(const Plan& plan);

  void handle_frame(uint32_t vm, wire::Bytes frame, Nanoseconds now);
  /// Takes one line of a host's event stream.
  void handle_event(std::string_view line, Nanoseconds now);

  /// Carry a VM's receptions along with a move, so order and duplicates are checked across it.
  void export_vm(uint32_t vm, records::GuestState& state) const;
  void import_vm(const records::GuestState& state);

  uint64_t get_received_count() const { return received_count_; }
  uint64_t get_signal_count() const { return signal_count_; }
  /// Duplicated, reordered and corrupted frames so far, before any excuse.
  uint64_t get_violation_count() const { return violation_count_; }
  void add_to_record(records::GuestRecord& record) const;

 private:
  struct Reception {
    SequenceSet received;
    /// One more than the highest sequence number received.
    uint32_t sequence_end = 0;
    std::vector<uint16_t> latency_codes;
    SequenceSet duplicated;
    SequenceSet reordered;
    SequenceSet corrupted;
    std::unique_ptr<records::Arrivals> slow_arrivals;
    /// By flow: the highest sequence number. It covers the frames in [indexed_begin, indexed_end).
    absl::flat_hash_map<uint32_t, uint32_t> flow_maxima;
    uint32_t indexed_begin = 0;
    uint32_t indexed_end = 0;

    /// Call for each frame that is late within its channel, after it is in `received`.
    bool has_later_frame_of_flow(const Channel& channel, uint32_t sequence);
  };
  struct Signals {
    SequenceSet signalled;
    SequenceSet late;
    Nanoseconds max_delay = 0;
    records::Arrivals late_arrivals;
  };
  /// A channel and a VM.
  using ReceptionKey = std::pair<uint32_t, uint32_t>;

  Reception& get_reception(const Channel& channel, uint32_t vm);
  std::optional<TestHeader> read_header(wire::Bytes payload, Nanoseconds now) const;
  void handle_test_frame(uint32_t vm, const TestHeader& header, wire::Bytes frame, Nanoseconds now);
  void handle_icmp(uint32_t vm, wire::Bytes frame, Nanoseconds now);
  void record_signal(uint32_t vm, const TestHeader& header, uint32_t ip_mtu, bool is_suspected,
                     Nanoseconds now);
  void record_unidentified(uint32_t vm, std::string_view description, wire::Bytes bytes);

  const Plan& plan_;
  absl::node_hash_map<ReceptionKey, Reception> receptions_;
  /// By channel: the entry of receptions_ for its destination VM, or null.
  std::vector<Reception*> destination_receptions_;
  /// By channel, VM, MTU and whether the cause is only suspected.
  absl::flat_hash_map<std::tuple<uint32_t, uint32_t, uint32_t, bool>, Signals> signals_;
  /// By channel, VM and the ECN codepoint on arrival.
  absl::flat_hash_map<std::tuple<uint32_t, uint32_t, wire::Ecn>, SequenceSet> ecn_changes_;
  Reassembler reassembler_;
  std::vector<std::string> unidentified_examples_;
  uint64_t unidentified_count_ = 0;
  uint64_t lost_event_count_ = 0;
  uint64_t received_count_ = 0;
  uint64_t signal_count_ = 0;
  uint64_t violation_count_ = 0;
};

}  // namespace overlay::traffic
