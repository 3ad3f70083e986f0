#include "datapath/shared_move_state.h"

#include "datapath/engine.h"
#include "datapath/move_record.h"

namespace overlay::datapath {
namespace {

/// A stalled worker's further messages are dropped, and their senders repeat them.
constexpr size_t kMaxQueuedMessageCount = 16384;

}  // namespace

void SharedMoveState::add_worker(uint32_t index, uint64_t incarnation, protocol::Time now) {
  const std::lock_guard lock(mutex_);
  workers_.at(index).incarnation = incarnation;
  worker_count_ = std::max(worker_count_, index + 1);
  started_at_ = std::max(started_at_, now);
}

std::vector<uint64_t> SharedMoveState::get_incarnations() const {
  const std::lock_guard lock(mutex_);
  std::vector<uint64_t> incarnations(worker_count_);
  std::ranges::transform(std::span(workers_).first(worker_count_), incarnations.begin(),
                         &Worker::incarnation);
  return incarnations;
}

void SharedMoveState::wake_worker(uint32_t index, EngineObserver& observer) {
  if (!workers_[index].has_work.exchange(true)) {
    observer.wake_worker(index);
  }
}

uint64_t SharedMoveState::append_event(const MoveEvent& event, EngineObserver& observer) {
  for (uint32_t index = 0; index < worker_count_; ++index) {
    std::vector<MoveEvent>& events = workers_[index].events;
    if (events.size() < kMaxQueuedMessageCount || !std::holds_alternative<MessageEvent>(event)) {
      events.push_back(event);
    }
    wake_worker(index, observer);
  }
  return ++sequence_;
}

uint64_t SharedMoveState::publish_event(const MoveEvent& event, EngineObserver& observer) {
  const std::lock_guard lock(mutex_);
  return append_event(event, observer);
}

void SharedMoveState::publish_location(const LocationEvent& event, protocol::RuntimeRecord& record,
                                       EngineObserver& observer) {
  const std::lock_guard lock(mutex_);
  if (record_location(record, event)) {
    append_event(event, observer);
  }
}

void SharedMoveState::forget_location(const LocationEvent& event, protocol::RuntimeRecord& record) {
  const std::lock_guard lock(mutex_);
  erase_location(record, event);
}

SharedMoveState::EventBatch SharedMoveState::take_events(uint32_t worker) {
  const std::lock_guard lock(mutex_);
  workers_[worker].has_work = false;
  return {std::exchange(workers_[worker].events, {}), sequence_};
}

void SharedMoveState::on_events_applied(uint32_t worker, uint64_t sequence,
                                        EngineObserver& observer) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(workers_[worker].applied_sequence, sequence) == sequence) {
    return;
  }
  for (uint32_t index = 0; index < worker_count_; ++index) {
    if (std::exchange(workers_[index].is_waiting, false) && index != worker) {
      wake_worker(index, observer);
    }
  }
}

uint64_t SharedMoveState::get_sequence() const {
  const std::lock_guard lock(mutex_);
  return sequence_;
}

bool SharedMoveState::is_applied(uint64_t sequence, uint32_t worker) {
  const std::lock_guard lock(mutex_);
  const bool is_applied =
      std::ranges::all_of(std::span(workers_).first(worker_count_),
                          [&](const Worker& other) { return other.applied_sequence >= sequence; });
  workers_[worker].is_waiting |= !is_applied;
  return is_applied;
}

void SharedMoveState::erase_gate(VmKey vm) {
  const std::lock_guard lock(mutex_);
  gates_.erase(vm);
}

void SharedMoveState::on_lease_requested(wire::Ipv4Address peer, protocol::Time now) {
  const std::lock_guard lock(mutex_);
  lease_times_[peer] = now;
}

bool SharedMoveState::close_gate(VmKey vm, const std::vector<wire::Ipv4Address>& peers,
                                 protocol::Time now) {
  const std::lock_guard lock(mutex_);
  protocol::MoveGate& gate = gates_[vm];
  const bool is_quiet = std::ranges::all_of(peers, [&](wire::Ipv4Address peer) {
    return now >=
           gate.get_quiet_time(peer, lease_times_.try_emplace(peer, started_at_).first->second);
  });
  if (is_quiet) {
    gate.close();
  }
  return is_quiet;
}

}  // namespace overlay::datapath
