#include "io/udp/arrival_order.h"

#include <poll.h>

#include "common/system_error.h"

namespace overlay::io::udp {

void ArrivalOrder::add_socket(uint32_t worker_index, int socket) {
  workers_.at(worker_index).socket = common::duplicate_descriptor(socket);
}

bool ArrivalOrder::try_open_epoch(uint32_t worker_index, uint32_t epoch) {
  Worker& caller = workers_[worker_index];
  if (!is_open(epoch)) {
    if (caller.awaited_epoch.exchange(epoch) != epoch) {
      caller.drained_worker_count = 0;
    }
    // A worker that polls is holding for much of its time, so each needs to be found drained once.
    for (; caller.drained_worker_count < workers_.size(); ++caller.drained_worker_count) {
      const Worker& worker = workers_[caller.drained_worker_count];
      if (worker.socket && may_have_earlier_packet(worker, epoch)) {
        return false;
      }
    }
    open_epoch_ = epoch;
  }
  caller.awaited_epoch.store(wire::kNoArrivalEpoch, std::memory_order_release);
  return true;
}

bool ArrivalOrder::may_have_earlier_packet(const Worker& worker, uint32_t epoch) const {
  if (const uint32_t awaited_epoch = worker.awaited_epoch; awaited_epoch != wire::kNoArrivalEpoch) {
    // A common reference makes the order total, so the waits cannot form a cycle.
    const uint32_t reference = open_epoch_;
    return wire::get_arrival_rank(awaited_epoch, reference) <
           wire::get_arrival_rank(epoch, reference);
  }
  // A packet passes from the socket to the worker, so the socket is tested first.
  pollfd entry = {.fd = worker.socket.get(), .events = POLLIN};
  return ::poll(&entry, 1, 0) < 0 || (entry.revents & POLLIN) != 0 || worker.is_holding;
}

}  // namespace overlay::io::udp
