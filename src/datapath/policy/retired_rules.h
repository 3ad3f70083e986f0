#pragma once

#include <mutex>

#include "policy/drop_event.h"
#include "policy/rule_counts.h"

namespace overlay::datapath {

/// What the workers have counted and sampled for networks that no longer have a local VM. Any
/// thread may call it.
class RetiredRules {
 public:
  struct Results {
    policy::RuleCounts counts;
    std::vector<policy::DropEvent> events;
  };

  /// Calls `add` with the Results.
  void add_results(const auto& add) {
    const std::lock_guard lock(mutex_);
    add(results_);
  }
  Results take_results() {
    const std::lock_guard lock(mutex_);
    return std::exchange(results_, {});
  }

 private:
  std::mutex mutex_;
  Results results_;
};

}  // namespace overlay::datapath
