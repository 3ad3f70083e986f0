// The History of a finished run, as the rule for loss and delay reads it.
#pragma once

#include <vector>

#include "lab/rule/rule.h"

namespace overlay::simulation {

struct World;

class FaultLog final : public rule::FaultLog {
 public:
  explicit FaultLog(World& world);

  void list_host_faults(uint32_t host, const rule::Interval& interval,
                        rule::FaultList& faults) const override;
  void list_guest_faults(uint32_t vm, const rule::Interval& interval,
                         rule::FaultList& faults) const override;
  void list_link_faults(uint32_t source, uint32_t destination, const rule::Interval& interval,
                        rule::FaultList& faults) const override;
  std::span<const rule::Residence> get_residences(uint32_t vm) const override {
    return residences_[vm];
  }
  /// The simulation's traffic never fills a queue.
  bool is_queue_full(uint32_t /*host*/, uint32_t /*source_vm*/, uint32_t /*receiver_vm*/,
                     const rule::Interval& /*interval*/) const override {
    return false;
  }

 private:
  using Faults = std::vector<rule::Fault>;

  std::vector<Faults> host_faults_;
  std::vector<Faults> guest_faults_;
  /// By source and destination.
  std::vector<std::vector<Faults>> link_faults_;
  std::vector<std::vector<rule::Residence>> residences_;
};

}  // namespace overlay::simulation
