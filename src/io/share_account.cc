#include "io/share_account.h"

#include <bpf/bpf.h>
#include <spdlog/spdlog.h>

#include "common/system_error.h"

namespace overlay::io {
namespace {

static_assert(sizeof(QueueShares) % 8 == 0, "a BPF array aligns its entries to 8 bytes");

/// This fraction of the capacity can be charged, but not yet in the queue.
constexpr int32_t kDriftToleranceDivisor = 32;
constexpr protocol::Duration kLogInterval = std::chrono::seconds(10);

template <typename Value>
void store_relaxed(Value& destination, Value value) {
  __atomic_store_n(&destination, value, __ATOMIC_RELAXED);
}

}  // namespace

common::FileDescriptor create_share_map(uint32_t queue_count) {
  const bpf_map_create_opts options = {.sz = sizeof(options), .map_flags = BPF_F_MMAPABLE};
  return common::check_descriptor(
      ::bpf_map_create(BPF_MAP_TYPE_ARRAY, "overlay_shares", sizeof(uint32_t), sizeof(QueueShares),
                       queue_count, &options),
      "create the BPF map of a receive queue");
}

ShareAccount::ShareAccount(int share_map, uint32_t queue_index, int32_t capacity, int32_t weight)
    : mapping_(map_shared_file(share_map, (queue_index + 1) * sizeof(QueueShares))),
      shares_(reinterpret_cast<QueueShares*>(mapping_.get()) + queue_index),
      capacity_(capacity),
      weight_(weight),
      logged_drop_count_(get_dropped_frame_count()) {}

void ShareAccount::start_enforcing() {
  store_relaxed(shares_->weight, weight_);
  store_relaxed(shares_->capacity, capacity_);
}

void ShareAccount::suspend_enforcing() const {
  if (__atomic_load_n(&shares_->accepted_handover_number, __ATOMIC_RELAXED) !=
      shares_->handover_number) {
    store_relaxed(shares_->capacity, 0);
  }
}

void ShareAccount::begin_handover() const {
  __atomic_add_fetch(&shares_->handover_number, 1, __ATOMIC_RELAXED);
}

void ShareAccount::accept_handover() {
  store_relaxed(shares_->accepted_handover_number, shares_->handover_number);
}

void ShareAccount::apply_pending_credit() {
  if (const int32_t cost = std::exchange(pending_cost_, 0); cost != 0) {
    __atomic_sub_fetch(&shares_->costs[QueueShares::get_share_index(pending_vni_)], cost,
                       __ATOMIC_RELAXED);
    __atomic_sub_fetch(&shares_->total_cost, cost, __ATOMIC_RELAXED);
  }
}

void ShareAccount::finish_batch() {
  apply_pending_credit();
  if (__atomic_load_n(&shares_->capacity, __ATOMIC_RELAXED) == 0) [[unlikely]] {
    start_enforcing();
  }
  const uint64_t drop_count = get_dropped_frame_count();
  if (drop_count == logged_drop_count_) [[likely]] {
    return;
  }
  if (const protocol::Time now = std::chrono::steady_clock::now(); now >= next_log_time_) {
    next_log_time_ = now + kLogInterval;
    spdlog::warn("dropped {} frames above their network's share of a receive queue, last of VNI {}",
                 drop_count - std::exchange(logged_drop_count_, drop_count),
                 __atomic_load_n(&shares_->last_dropped_vni, __ATOMIC_RELAXED));
  }
}

void ShareAccount::on_queue_empty(int32_t remaining_cost) {
  // A packet that arrives meanwhile can make `remaining_cost` negative, but not the total.
  const int32_t tolerance = capacity_ / kDriftToleranceDivisor;
  if (remaining_cost > tolerance || get_total_cost() < -tolerance) {
    for (int32_t& cost : shares_->costs) {
      store_relaxed(cost, 0);
    }
    store_relaxed(shares_->total_cost, 0);
  }
}

}  // namespace overlay::io
