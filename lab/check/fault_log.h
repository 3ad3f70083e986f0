// A run's history, as the rule for loss and delay reads it.
#pragma once

#include <absl/container/node_hash_map.h>

#include "lab/check/scheduling_room.h"
#include "lab/rule/rule.h"

namespace overlay::check {

inline constexpr std::string_view kRemovalCause = "vm_removed";

class FaultLog final : public rule::FaultLog {
 public:
  explicit FaultLog(const Run& run);

  void list_host_faults(uint32_t host, const Interval& interval,
                        rule::FaultList& faults) const override;
  void list_guest_faults(uint32_t vm, const Interval& interval,
                         rule::FaultList& faults) const override;
  void list_link_faults(uint32_t source, uint32_t destination, const Interval& interval,
                        rule::FaultList& faults) const override;
  std::span<const rule::Residence> get_residences(uint32_t vm) const override {
    return residences_[vm];
  }
  bool is_queue_full(uint32_t host, uint32_t source_vm, uint32_t receiver_vm,
                     const Interval& interval) const override;

  /// A copy of one of the channel's frames, with the room that the machines need until `end`.
  rule::Copy make_copy(const Channel& channel, uint32_t receiver, const Interval& send_time,
                       Nanoseconds end) const;
  /// A partition of the pair, or a filter that leaves it no format, that overlaps `interval`.
  std::optional<std::string_view> find_cut(uint32_t source, uint32_t destination,
                                           const Interval& interval) const;

 private:
  void list_filter_faults(const PairFault& filter, uint32_t source, uint32_t destination,
                          rule::FaultList& faults) const;
  /// When the host's build or stage may not allow the format that `filter` leaves open.
  const std::vector<Interval>& get_times_without_fallback(const PairFault& filter,
                                                          uint32_t host) const;
  bool has_receive_overflow(uint32_t host, const Interval& interval) const;
  /// By VM of the host: the share of a queue that its blocked frames fill. Empty if they all fit.
  using QueueShares = absl::flat_hash_map<uint32_t, double>;
  QueueShares find_queue_shares(uint32_t host, const Interval& interval) const;

  const Run& run_;
  SchedulingRoom scheduling_room_;
  std::vector<std::vector<rule::Residence>> residences_;
  /// By host: the channels that one of its VMs sends or receives at any time.
  std::vector<std::vector<const Channel*>> channels_;
  mutable absl::node_hash_map<std::pair<const PairFault*, uint32_t>, std::vector<Interval>>
      times_without_fallback_;
  /// By host and the two ends of a fault.
  mutable absl::flat_hash_map<std::tuple<uint32_t, Nanoseconds, Nanoseconds>, QueueShares>
      queue_shares_;
};

}  // namespace overlay::check
