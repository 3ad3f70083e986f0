#include "datapath/migration/shared_move_state.h"

#include "datapath/engine.h"

namespace overlay::datapath {

void SharedMoveState::add_worker(uint32_t index, uint64_t incarnation) {
  const std::lock_guard lock(mutex_);
  workers_.at(index).incarnation = incarnation;
  worker_count_ = std::max(worker_count_.load(), index + 1);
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

void SharedMoveState::publish_event(const MoveEvent& event, EngineObserver& observer) {
  const std::lock_guard lock(mutex_);
  ++published_count_;
  for (uint32_t index = 0; index < worker_count_; ++index) {
    workers_[index].events.push_back(event);
    wake_worker(index, observer);
  }
}

void SharedMoveState::take_events(uint32_t worker, std::vector<MoveEvent>& events) {
  const std::lock_guard lock(mutex_);
  workers_[worker].has_work = false;
  std::ranges::move(std::exchange(workers_[worker].events, {}), std::back_inserter(events));
}

void SharedMoveState::on_events_applied(uint32_t worker, size_t count, EngineObserver& observer) {
  workers_[worker].applied_count += count;
  for (uint32_t index = 0; count != 0 && index < worker_count_; ++index) {
    if (index != worker) {
      wake_worker(index, observer);
    }
  }
}

bool SharedMoveState::is_applied(uint64_t count) const {
  return std::ranges::all_of(std::span(workers_).first(worker_count_),
                             [&](const Worker& worker) { return worker.applied_count >= count; });
}

}  // namespace overlay::datapath
