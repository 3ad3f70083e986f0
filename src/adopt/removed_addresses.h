// The kernel keeps what it has learned of a deleted VM for minutes. take-over could not tell such
// an entry from that of an idle guest which the inventory lacks, so the agent removes it.
#pragma once

#include <chrono>

#include "adopt/host_view.h"

namespace overlay::adopt {

class RemovedAddresses {
 public:
  /// Sets NetworkView::removed_macs, by comparing `view` with the previous ones.
  void update_view(HostView& view);

 private:
  using Clock = std::chrono::steady_clock;

  std::map<uint32_t, std::set<uint64_t>> listed_macs_by_vni_;
  /// By VNI and MAC address.
  std::map<std::pair<uint32_t, uint64_t>, Clock::time_point> removal_times_;
};

}  // namespace overlay::adopt
