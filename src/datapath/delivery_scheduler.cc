#include "datapath/delivery_scheduler.h"

#include "datapath/receive_queue.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;

/// A longer send was preempted, which is not its network's cost.
constexpr Duration kMaxCharge = 1ms;
/// The same for one fan-out.
constexpr Duration kMaxFanOutCharge = 250us;
/// The inverse of the share of a backlogged worker's time that fan-out may take.
constexpr int kRepaymentDivisor = 4;
constexpr Duration kMinFrameCost = 20ns;
constexpr size_t kMinSendLimit = 8;
constexpr int kBacklogBurstFactor = 3;
/// A network is no longer shed once its queue is empty and it has lost nothing for this long.
constexpr Duration kShedTimeout = 100ms;
constexpr Duration kOfferHalfLife = 100ms;
/// A source is not heavy until its recent frames need this much time: about 1% of the worker.
constexpr Duration kMinHeavyWork = 2ms;

}  // namespace

void DeliveryScheduler::add_port(uint32_t vni, PortLoad& port) {
  port.network = &networks_[vni];
  ++port.network->port_count;
}

void DeliveryScheduler::remove_port(uint32_t vni, PortLoad& port) {
  unschedule_port(port);
  if (--port.network->port_count == 0) {
    set_shed(*port.network, false);
    total_debt_ -= port.network->debt;
    std::erase(indebted_networks_, port.network);
    networks_.erase(vni);
  }
}

void DeliveryScheduler::begin_uplink_batch(size_t packet_count) {
  is_uplink_backlogged_ = packet_count == kBatchSize || uplink_.has_backlog();
  if (!is_uplink_backlogged_) {
    direct_budget_ = kDirectBudget;
  }
  may_defer_ = true;
  if (has_scheduled_ports()) {
    update_burst_factor();
  }
  repay_debts();
}

void DeliveryScheduler::repay_debts() {
  const Duration elapsed = time_.now - std::exchange(last_repayment_time_, time_.now);
  if (indebted_networks_.empty()) {
    return;
  }
  const Duration share = elapsed / (kRepaymentDivisor * std::ssize(indebted_networks_));
  std::erase_if(indebted_networks_, [&](NetworkLoad* network) {
    const Duration repaid = std::min(share, network->debt);
    network->debt -= repaid;
    total_debt_ -= repaid;
    return network->debt == Duration{};
  });
}

void DeliveryScheduler::charge_fan_out(NetworkLoad& network, Duration duration) {
  if (!is_metering_fan_out() || duration <= Duration{}) {
    return;
  }
  if (network.debt == Duration{}) {
    indebted_networks_.push_back(&network);
  }
  duration = std::min(duration, kMaxFanOutCharge);
  network.debt += duration;
  total_debt_ += duration;
  if (exceeds_debt(network, kMaxDebt)) {
    set_shed(network, true);
  }
}

bool DeliveryScheduler::exceeds_debt(const NetworkLoad& network, Duration limit) const {
  return total_debt_ > limit && network.debt * std::ssize(indebted_networks_) >= total_debt_;
}

// What piled up in the uplink while the worker did not run need not be a flood, so it gets larger
// limits. It must not stay there until it can be delivered, because other tenants' frames are in
// it.
void DeliveryScheduler::update_burst_factor() {
  const Duration work = get_deferred_work();
  if (!backlog_token_ && work > kShedQueueWork) {
    backlog_token_ = uplink_.mark_backlog();
  }
  if (work <= kMaxBurstWork / 2 && deferred_bytes_ <= kMaxBurstBytes / 2) {
    burst_factor_ = 1;
  } else if (backlog_token_ && !uplink_.is_backlog_read(*backlog_token_)) {
    burst_factor_ = kBacklogBurstFactor;
  }
}

Duration DeliveryScheduler::get_deferred_work() const {
  Duration work{};
  for (const NetworkLoad* network : scheduled_networks_) {
    work += network->get_deferred_work();
  }
  return work;
}

Duration DeliveryScheduler::begin_turn() {
  direct_budget_ = kDirectBudget;
  // The uplink's queue is shared, so reading comes first while it falls behind.
  return std::exchange(is_uplink_backlogged_, false) ? kTurnDuration / 4 : kTurnDuration;
}

size_t DeliveryScheduler::get_send_limit(const PortLoad& port, Duration duration) {
  return std::clamp<size_t>(duration / port.network->frame_cost, kMinSendLimit, kBatchSize);
}

void DeliveryScheduler::on_frames_deferred(LocalPort& owner, PortLoad& port, size_t frame_count,
                                           size_t byte_count) {
  NetworkLoad& network = *port.network;
  if (!std::exchange(port.is_scheduled, true)) {
    if (network.scheduled_ports.empty()) {
      network.virtual_time = std::max(network.virtual_time, virtual_time_);
      scheduled_networks_.push_back(&network);
    }
    network.scheduled_ports.emplace_back(&owner, &port);
    ++port.queue->scheduled_worker_count;
  }
  port.deferred_count += frame_count;
  port.deferred_bytes += byte_count;
  network.deferred_count += frame_count;
  network.deferred_bytes += byte_count;
  deferred_bytes_ += byte_count;
  if (network.is_shed || !may_defer_) {
    return;
  }
  // The networks that have queued at least the mean are above their fair share.
  const auto network_count = static_cast<int64_t>(scheduled_networks_.size());
  const Duration work = get_deferred_work();
  if ((work > burst_factor_ * kMaxBurstWork &&
       network.get_deferred_work() * network_count >= work) ||
      (deferred_bytes_ > burst_factor_ * kMaxBurstBytes &&
       network.deferred_bytes * network_count >= deferred_bytes_)) {
    set_shed(network, true);
  }
}

void DeliveryScheduler::block_local_senders(PortLoad& port, size_t frame_count) const {
  NetworkLoad& network = *port.network;
  if (!may_defer_ && port.is_scheduled) {
    network.blocking_count = std::min(network.blocking_count + frame_count, network.deferred_count);
  }
}

void DeliveryScheduler::on_frames_sent(PortLoad& port, size_t frame_count, Duration duration) {
  NetworkLoad& network = *port.network;
  duration = std::min(duration, kMaxCharge);
  direct_budget_ -= may_defer_ ? duration : Duration{};
  network.virtual_time = std::max(network.virtual_time, virtual_time_) + duration;
  if (!has_scheduled_ports()) {
    virtual_time_ = network.virtual_time;  // Time that nobody else waited for is free.
  }
  if (frame_count != 0) {
    // One preemption must not make a queue look long.
    const Duration sample = std::clamp(duration / static_cast<int64_t>(frame_count), kMinFrameCost,
                                       2 * network.frame_cost);
    network.frame_cost += (sample - network.frame_cost) / 8;
  }
}

void DeliveryScheduler::on_frames_dequeued(PortLoad& port, size_t frame_count, size_t byte_count) {
  // The queue can also have frames that waited for the guest.
  frame_count = std::min(frame_count, port.deferred_count);
  byte_count = std::min(byte_count, port.deferred_bytes);
  port.deferred_count -= frame_count;
  port.deferred_bytes -= byte_count;
  port.network->deferred_count -= frame_count;
  port.network->blocking_count -= std::min(frame_count, port.network->blocking_count);
  port.network->deferred_bytes -= byte_count;
  deferred_bytes_ -= byte_count;
}

void DeliveryScheduler::unschedule_port(PortLoad& port) {
  if (!std::exchange(port.is_scheduled, false)) {
    return;
  }
  --port.queue->scheduled_worker_count;
  on_frames_dequeued(port, port.deferred_count, port.deferred_bytes);
  NetworkLoad& network = *port.network;
  std::erase_if(network.scheduled_ports, [&](const auto& entry) { return entry.second == &port; });
  if (network.scheduled_ports.empty()) {
    std::erase(scheduled_networks_, &network);
  }
  if (!has_scheduled_ports()) {
    backlog_token_.reset();
    burst_factor_ = 1;
  }
}

LocalPort& DeliveryScheduler::select_port() {
  NetworkLoad& network =
      **std::ranges::min_element(scheduled_networks_, {}, &NetworkLoad::virtual_time);
  virtual_time_ = std::max(virtual_time_, network.virtual_time);
  network.scheduled_ports.push_back(network.scheduled_ports.front());
  network.scheduled_ports.pop_front();
  return *network.scheduled_ports.back().first;
}

void DeliveryScheduler::set_shed(NetworkLoad& network, bool is_shed) {
  if (std::exchange(network.is_shed, is_shed) != is_shed) {
    shed_network_count_ = is_shed ? shed_network_count_ + 1 : shed_network_count_ - 1;
    network.offered_counts.clear();
    network.total_offered_count = 0;
    network.last_drop_time = network.last_decay_time = time_.now;
  }
}

bool DeliveryScheduler::should_shed(NetworkLoad& network, wire::MacAddress source,
                                    size_t copy_count) {
  if (network.deferred_count == 0 && time_.now - network.last_drop_time > kShedTimeout) {
    set_shed(network, false);
  }
  if (!network.is_shed) {
    return false;
  }
  if (time_.now - network.last_decay_time > kOfferHalfLife) {
    network.last_decay_time = time_.now;
    network.total_offered_count = 0;
    absl::erase_if(network.offered_counts, [&](auto& entry) {
      network.total_offered_count += entry.second /= 2;
      return entry.second == 0;
    });
  }
  const uint64_t offered_count = network.offered_counts[source] += copy_count;
  network.total_offered_count += copy_count;
  const Duration work = network.get_deferred_work();
  const bool is_heavy =
      2 * offered_count * network.offered_counts.size() >= network.total_offered_count &&
      network.frame_cost * static_cast<int64_t>(offered_count) >= kMinHeavyWork;
  // Many light sources can overload the worker together.
  const bool is_full = work > (burst_factor_ + 1) * kMaxBurstWork ||
                       deferred_bytes_ > burst_factor_ * kMaxBurstBytes + kMaxBurstBytes / 4;
  const bool is_over_debt =
      is_metering_fan_out() && exceeds_debt(network, is_heavy ? kMaxDebt : 2 * kMaxDebt);
  if (!is_over_debt && (work <= kShedQueueWork || (!is_heavy && !is_full))) {
    return false;
  }
  network.last_drop_time = time_.now;
  return true;
}

}  // namespace overlay::datapath
