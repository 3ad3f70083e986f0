#include "io/udp/arrival_order.h"

#include <poll.h>

#include "common/system_error.h"

namespace overlay::io::udp {

void ArrivalOrder::add_socket(uint32_t worker_index, int socket) {
  workers_.at(worker_index).socket = common::duplicate_descriptor(socket);
}

bool ArrivalOrder::try_open_phase(uint32_t worker_index, uint32_t phase) {
  Worker& caller = workers_[worker_index];
  if (!is_open(phase)) {
    if (caller.awaited_phase.exchange(phase) != phase) {
      caller.drained_worker_count = 0;
    }
    // A worker that polls is holding for much of its time, so each needs to be found drained once.
    for (; caller.drained_worker_count < workers_.size(); ++caller.drained_worker_count) {
      const Worker& worker = workers_[caller.drained_worker_count];
      if (worker.socket && may_have_earlier_packet(worker, phase)) {
        return false;
      }
    }
    open_phase_ = phase;
  }
  caller.awaited_phase.store(wire::kNoArrivalPhase, std::memory_order_release);
  return true;
}

bool ArrivalOrder::may_have_earlier_packet(const Worker& worker, uint32_t phase) const {
  if (const uint32_t awaited_phase = worker.awaited_phase; awaited_phase != wire::kNoArrivalPhase) {
    // A common reference makes the order total, so the waits cannot form a cycle.
    const uint32_t reference = open_phase_;
    return wire::get_arrival_rank(awaited_phase, reference) <
           wire::get_arrival_rank(phase, reference);
  }
  // A packet passes from the socket to the worker, so the socket is tested first.
  pollfd entry = {.fd = worker.socket.get(), .events = POLLIN};
  return ::poll(&entry, 1, 0) < 0 || (entry.revents & POLLIN) != 0 || worker.is_holding;
}

}  // namespace overlay::io::udp
