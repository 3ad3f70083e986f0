// A peer that changes its owner changes its source ports, so one flow reaches two workers' sockets.
// No marker separates the two parts while this host is unmanaged. The workers therefore deliver all
// packets of one arrival phase (wire/arrival_phase.h) before any of the next. The wait involves
// only this host's workers and has no timeout.
#pragma once

#include <array>
#include <atomic>

#include "common/file_descriptor.h"
#include "wire/arrival_phase.h"
#include "wire/format.h"

namespace overlay::io::udp {

/// Shared by the VXLAN receivers of all workers. Each passes its own `worker_index`.
class ArrivalOrder {
 public:
  /// Call for every worker before any receives.
  void add_socket(uint32_t worker_index, int socket);
  /// Must be true from before the worker reads its socket until it has delivered those packets.
  void set_holding(uint32_t worker_index, bool is_holding) {
    workers_[worker_index].is_holding = is_holding;
  }
  /// True if all packets of earlier phases are known to be delivered.
  bool is_open(uint32_t phase) const {
    return phase == wire::kNoArrivalPhase || phase == open_phase_;
  }
  /// `phase` is that of the worker's oldest undelivered packet. Returns false while another worker
  /// may have a packet of an earlier one. The worker must then repeat the call.
  bool try_open_phase(uint32_t worker_index, uint32_t phase);

 private:
  struct alignas(64) Worker {
    common::FileDescriptor socket;
    std::atomic<bool> is_holding = false;
    std::atomic<uint32_t> awaited_phase = wire::kNoArrivalPhase;
    /// The workers below this index have no packet from before `awaited_phase`.
    size_t drained_worker_count = 0;
  };

  bool may_have_earlier_packet(const Worker& worker, uint32_t phase) const;

  std::array<Worker, wire::kMaxWorkerCount> workers_;
  std::atomic<uint32_t> open_phase_ = wire::kNoArrivalPhase;
};

}  // namespace overlay::io::udp
