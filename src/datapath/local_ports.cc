#include "datapath/local_ports.h"

#include <absl/container/inlined_vector.h>

#include "datapath/tables.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

/// An eviction compares all queues, so it frees this much more.
constexpr size_t kEvictionBytes = size_t{32} << 10;
/// A far larger excess, as when the extended capacity of a start ends, is evicted in such steps.
constexpr size_t kEvictionStepSize = size_t{128} << 10;
/// Stalled queues beyond this multiple of the normal hold capacity are no burst, so that adding
/// broadcasts to them is charged as fan-out.
constexpr size_t kUnchargedCapacityFactor = 4;
/// After an eviction from a port's queue, broadcasts for it are dropped for this long without being
/// copied. A storm to many stalled guests would otherwise take all of the worker's time.
constexpr protocol::Duration kOverflowDuration = 10ms;
/// At least this for each queue that the eviction has cut, since each will get its copies again.
constexpr protocol::Duration kOverflowDurationPerQueue = 500us;
/// A write to a TAP device runs the guest's whole network stack, if that is in this kernel.
constexpr protocol::Duration kSendTimeout = 1ms;
/// One frame can take hundreds of writes on each TAP port, when it completes a fragmented datagram.
/// After this time, a flush leaves the remaining copies of its broadcasts to the scheduler.
constexpr protocol::Duration kBroadcastTimeout = 3ms;
constexpr size_t kCopiesCapacity = size_t{128} << 10;
// A guest does not signal free buffers, so a backlog is offered again with exponential backoff.
constexpr protocol::Duration kMinRetryInterval = 50us;
constexpr protocol::Duration kMaxRetryInterval = 10ms;
/// A quarter of RateLimiter::kBurstDuration, so that an idle guest earns no more than its burst.
constexpr protocol::Duration kIdleCheckInterval = 25ms;

/// When a delay in the underlay ends, its frames arrive faster than a guest reads. Guests that are
/// at most this far behind share this multiple of the hold capacity.
constexpr protocol::Duration kMaxBurstDelay = 500ms;
constexpr size_t kBurstCapacityFactor = 8;

size_t get_stalled_size(const LocalPort& port, protocol::Time exemption_time) {
  return port.queue->is_stalled && port.queue->accepted_until.load() <= exemption_time
             ? port.queue->get_memory_size()
             : 0;
}

size_t get_memory_size(std::span<const wire::Bytes> frames) {
  size_t size = frames.size() * sizeof(ReceiveQueue::Frame);
  for (const wire::Bytes frame : frames) {
    size += frame.size();
  }
  return size;
}

/// The VM in the network of `port` that sends from `mac`. If that is unknown, the key has `mac`.
VmKey get_sender_key(const LocalPort& port, wire::MacAddress mac) {
  if (port.vm != nullptr && !port.vm->network->vms.contains(mac)) {
    if (const auto owners = port.vm->network->extra_addresses.get_receivers(mac);
        owners.size() == 1) {
      return owners.front()->key;
    }
  }
  return {port.key.vni, mac};
}

}  // namespace

LocalPorts::LocalPorts(Context& context, Uplink& uplink, EngineObserver& observer)
    : context_(context),
      uplink_(uplink),
      observer_(observer),
      scheduler_(context, uplink),
      copies_(std::make_unique_for_overwrite<uint8_t[]>(kCopiesCapacity)) {
  context_.hold_pool.on_drop = [this](const HeldFrame& frame) {
    if (LocalPort* port = find(frame.owner)) {
      ++port->counters[kVmSentDrops];
    }
  };
}

LocalPorts::~LocalPorts() {
  context_.hold_pool.on_drop = nullptr;
  for (const auto& [key, port] : ports_) {
    --port->queue->port_count;
  }
}

LocalPort& LocalPorts::get_or_create(VmKey key) {
  std::unique_ptr<LocalPort>& port = ports_[key];
  if (!port) {
    port = std::make_unique<LocalPort>(context_, key);
    port->queue = context_.config.shared_state->receive_queues.get_or_create(key);
    ++port->queue->port_count;
    port->load.queue = port->queue.get();
    scheduler_.add_port(key.vni, port->load);
  }
  return *port;
}

LocalPort* LocalPorts::find(VmKey key) const {
  const auto entry = ports_.find(key);
  return entry == ports_.end() ? nullptr : entry->second.get();
}

void LocalPorts::configure_port(LocalPort& port, const schema::Vm& entry) {
  port.load.has_costly_send = entry.port_type() != schema::PORT_TYPE_VHOST_USER;
  port.is_adopted = entry.port_type() == schema::PORT_TYPE_ADOPTED;
  port.input.set_limits(uint64_t{entry.rate_limit_mbit()} * 1'000'000, entry.broadcast_limit_fps());
  if (port.input.has_limits()) {
    idle_check_at_ = std::min(idle_check_at_, context_.now + kIdleCheckInterval);
  }
}

void LocalPorts::check_idle_ports() {
  const bool is_congested = uplink_.is_congested();
  const protocol::Time previous_time =
      std::exchange(last_idle_check_time_, is_congested ? protocol::kDistantPast : context_.now);
  const bool is_on_time = !is_congested && previous_time >= context_.now - 2 * kIdleCheckInterval;
  idle_check_at_ = protocol::kNever;
  for (const auto& [key, port] : ports_) {
    if (port->input.has_limits()) {
      idle_check_at_ = context_.now + kIdleCheckInterval;
      port->input.confirm_idle(is_on_time ? previous_time : protocol::kDistantPast);
    }
  }
}

void LocalPorts::release(LocalPort& port) {
  if (port.vm != nullptr) {
    return;
  }
  // The last worker does this, since each first takes back the frames of its own senders.
  std::atomic<int>& port_count = port.queue->port_count;
  if ((port.device == nullptr ? port_count-- : port_count.load()) == 1) {
    clear_queue(port, kDropPortOverflow);
  }
  if (port.device == nullptr) {
    scheduler_.remove_port(port.key.vni, port.load);
    ports_.erase(VmKey(port.key));
  }
}

wire::MutableBytes LocalPorts::copy_frame(const ValidatedFrame& frame) {
  if (copies_size_ + frame.bytes.size() > kCopiesCapacity) {
    reset_copies();
  }
  const wire::MutableBytes copy(&copies_[copies_size_], frame.bytes.size());
  frame.copy_to(copy.data(), copy.size());
  copies_size_ += copy.size();
  return copy;
}

void LocalPorts::deliver_too_big_reply(LocalPort& port, const ValidatedFrame& reply,
                                       TooBigEvent event) {
  const std::array frames = {reply.bytes};
  flush();
  if (!port.queue->empty() || send_frames(port, frames) == 0) {
    enqueue_frames(port, frames, std::make_shared<TooBigEvent>(std::move(event)));
    schedule_retry();
    needs_eviction_ = true;
    evict_frames();
  }
}

void LocalPorts::queue_for_transfer(LocalPort& port, wire::Bytes frame, wire::MacAddress sender) {
  flush();
  hold_frames(port, {&frame, 1}, sender);
  evict_frames();
}

void LocalPorts::reset_copies() {
  flush();
  copies_size_ = 0;
}

void LocalPorts::flush() {
  if (staged_ports_.empty()) {
    evict_frames();
    return;
  }
  ++flush_count_;
  std::vector<std::pair<LocalPort*, size_t>> bridged_counts;
  protocol::Time broadcast_start_time = protocol::kNever;
  const auto is_broadcast_overdue = [&] {
    const protocol::Time now = context_.clock.now();
    broadcast_start_time = std::min(broadcast_start_time, now);
    return now - broadcast_start_time > kBroadcastTimeout;
  };
  for (LocalPort* port : staged_ports_) {
    const auto frames = std::span(port->staged).first(std::exchange(port->staged_count, 0));
    // Copying unicast to a guest's ring costs no more than deferring it would.
    const bool has_broadcast = std::exchange(port->has_staged_broadcast, false);
    is_sharing_frames_ = has_broadcast;
    const bool is_metered = has_broadcast || port->load.has_costly_send;
    if (has_broadcast && context_.now < port->overflow_end_time && port->queue->is_stalled) {
      count_drops(*port, kDropPortOverflow, frames.size());
    } else if (has_broadcast && is_holding_charged_ && port->queue->is_stalled &&
               !port->queue->empty()) {
      const protocol::Time start_time = context_.clock.now();
      hold_frames(*port, frames);
      scheduler_.charge_fan_out(*port->load.network, context_.clock.now() - start_time);
    } else if (has_broadcast && port->has_bridge() &&
               (port->queue->empty() || port->load.is_scheduled)) {
      // All copies must be in their queues before the first is sent.
      enqueue_frames(*port, frames);
      scheduler_.on_frames_deferred(*port, port->load, frames.size(), get_memory_size(frames));
      bridged_counts.emplace_back(port, frames.size());
    } else if (has_broadcast && port->load.has_costly_send &&
               (port->queue->empty() || port->load.is_scheduled) && is_broadcast_overdue()) {
      defer_frames(*port, frames);
      scheduler_.block_local_senders(port->load, frames.size());
    } else if (is_metered || !port->queue->empty()) {
      send_or_enqueue(*port, frames, is_metered);
    } else if (const size_t sent_count = send_frames(*port, frames); sent_count < frames.size()) {
      hold_frames(*port, frames.subspan(sent_count));
    }
  }
  staged_ports_.clear();
  is_sharing_frames_ = false;
  shared_frames_.clear();
  for (const auto& [port, frame_count] : bridged_counts) {
    if (!scheduler_.should_defer(port->load)) {
      send_backlog(*port, frame_count, /*may_wait=*/true);
    }
  }
  evict_frames();
}

void LocalPorts::send_or_enqueue(LocalPort& port, std::span<const wire::Bytes> frames,
                                 bool is_metered) {
  if (!port.queue->empty() && !port.load.is_scheduled) {
    send_backlog(port, kBatchSize);
  }
  if (port.load.is_scheduled && !port.queue->empty()) {
    defer_frames(port, frames);
    if (!scheduler_.should_defer(port.load)) {
      const size_t sent_count =
          send_backlog(port, frames.size(), /*may_wait=*/!scheduler_.is_in_uplink_batch())
              .value_or(0);
      scheduler_.block_local_senders(port.load, frames.size() - sent_count);
    }
  } else if (is_metered && port.queue->empty() && scheduler_.should_defer(port.load)) {
    defer_frames(port, frames);
  } else if (!port.queue->empty()) {
    hold_frames(port, frames);
  } else if (const auto [sent_count, is_timed_out] = send_metered_frames(port, frames);
             is_timed_out) {
    defer_frames(port, frames.subspan(sent_count));
    scheduler_.block_local_senders(port.load, frames.size() - sent_count);
  } else {
    hold_frames(port, frames.subspan(sent_count));
  }
}

size_t LocalPorts::send_frames(LocalPort& port, std::span<const wire::Bytes> frames) {
  if (!port.can_send()) {
    return 0;
  }
  const size_t sent_count = port.device->send(frames);
  count_deliveries(port, frames.first(sent_count));
  return sent_count;
}

void LocalPorts::count_deliveries(LocalPort& port, std::span<const wire::Bytes> frames) {
  size_t byte_count = 0;
  for (const wire::Bytes frame : frames) {
    byte_count += frame.size();
  }
  // They may be another worker's, so that only the sums over all workers are exact.
  const Discards discards = port.device->take_output_discards();
  const uint64_t frame_count = frames.size() - discards.frame_count - discards.held_frame_change;
  context_.counters[kDelivered] += frame_count;
  port.counters[kVmReceivedFrames] += frame_count;
  port.counters[kVmReceivedBytes] += byte_count - discards.byte_count - discards.held_byte_change;
  port.counters[kVmReceivedDrops] += discards.frame_count;
  if (discards.frame_count != 0) [[unlikely]] {
    for (const OversizeFrameReport& report : port.device->take_oversize_reports()) {
      observer_.on_too_big(get_sender_key(port, wire::load_mac(&report.headers[6])), report.headers,
                           report.frame_size, report.ip_mtu);
    }
  }
  if (port.observer) [[unlikely]] {
    port.observer->on_frames(frames);
  }
}

ReceiveQueue::SendResult LocalPorts::send_metered_frames(LocalPort& port,
                                                         std::span<const wire::Bytes> frames) {
  const protocol::Time start_time = context_.clock.now();
  size_t sent_count = 0;
  size_t other_count = 0;
  if (port.has_bridge()) {
    sent_count = send_bridged_frames(port, frames, other_count);
  } else if (port.can_send()) {
    sent_count = port.device->send_with_timeout(frames, kSendTimeout);
    count_deliveries(port, frames.first(sent_count));
  }
  const protocol::Duration duration = context_.clock.now() - start_time;
  scheduler_.on_frames_sent(port.load, sent_count + other_count, duration);
  return {sent_count, sent_count != 0 && sent_count < frames.size() && duration >= kSendTimeout};
}

void LocalPorts::enqueue_frames(LocalPort& port, std::span<const wire::Bytes> frames,
                                const std::shared_ptr<const TooBigEvent>& too_big_event,
                                wire::MacAddress sender) {
  absl::InlinedVector<SharedBytes, kBatchSize> copies;
  for (const wire::Bytes frame : frames) {
    if (is_sharing_frames_) {
      copies.push_back(
          shared_frames_.try_emplace({frame.data(), frame.size()}, frame.begin(), frame.end())
              .first->second);
    } else {
      copies.emplace_back(frame.begin(), frame.end());
    }
  }
  port.queue->append_frames(copies, context_.now, too_big_event, sender);
}

void LocalPorts::defer_frames(LocalPort& port, std::span<const wire::Bytes> frames) {
  enqueue_frames(port, frames);
  context_.counters[kDeferred] += frames.size();
  scheduler_.on_frames_deferred(port, port.load, frames.size(), get_memory_size(frames));
}

void LocalPorts::hold_frames(LocalPort& port, std::span<const wire::Bytes> frames,
                             wire::MacAddress sender) {
  if (frames.empty()) {
    return;
  }
  if (port.queue->empty() || retry_at_ == protocol::kNever) {
    schedule_retry();
  }
  scheduler_.unschedule_port(port.load);
  enqueue_frames(port, frames, nullptr, sender);
  port.queue->is_stalled = true;
  context_.counters[kHeld] += frames.size();
  added_size_ += get_memory_size(frames);
  needs_eviction_ = true;
}

std::optional<size_t> LocalPorts::send_backlog(LocalPort& port, size_t max_count, bool may_wait) {
  ReceiveQueue& queue = *port.queue;
  size_t byte_count = 0;
  const auto send_batch = [&](std::span<const wire::Bytes> frames) {
    const ReceiveQueue::SendResult batch_result = send_metered_frames(port, frames);
    byte_count = get_memory_size(frames.first(batch_result.sent_count));
    return batch_result;
  };
  const std::optional<size_t> result = queue.send_frames(max_count, send_batch, may_wait);
  if (!result) {
    // Another worker spends a turn on the network. Without a charge it would be selected forever.
    scheduler_.on_frames_sent(port.load, 0, DeliveryScheduler::kTurnDuration);
  }
  const size_t sent_count = result.value_or(0);
  // Other workers may have sent frames that this one deferred.
  const auto get_excess = [](size_t own, size_t total) { return own - std::min(own, total); };
  scheduler_.on_frames_dequeued(
      port.load,
      std::max(sent_count, get_excess(port.load.deferred_count, queue.get_frame_count())),
      std::max(byte_count, get_excess(port.load.deferred_bytes, queue.get_memory_size())));
  if (queue.empty()) {
    scheduler_.unschedule_port(port.load);
  } else if (!queue.is_stalled) {
    scheduler_.on_frames_deferred(port, port.load, 0, 0);
  } else if (port.load.is_scheduled) {
    scheduler_.unschedule_port(port.load);
    schedule_retry();
    needs_eviction_ = true;
  }
  return result;
}

ReceiveQueue::Frames LocalPorts::take_frames(
    LocalPort& port, const std::function<bool(const ReceiveQueue::Frame&)>& predicate) {
  ReceiveQueue::Frames frames = port.queue->take_frames(predicate);
  for (const ReceiveQueue::Frame& frame : frames) {
    if (const TooBigEvent* event = frame.too_big_event.get()) {
      observer_.on_too_big(port.key, event->headers, event->frame_size, event->ip_mtu);
    }
  }
  return frames;
}

ReceiveQueue::Frames LocalPorts::take_queued_frames(LocalPort& port) {
  ReceiveQueue::Frames frames;
  if (port.is_departed && port.device != nullptr) {
    if (port.device->bridge) {
      port.device->bridge->leave_bridge();
    }
    for (const OwnedFrame& frame : port.device->take_unread_frames()) {
      frames.push_back({context_.now, {frame.begin(), frame.end()}});
    }
  }
  std::ranges::move(take_frames(port, [](const ReceiveQueue::Frame&) { return true; }),
                    std::back_inserter(frames));
  return frames;
}

void LocalPorts::clear_queue(LocalPort& port, Counter reason) {
  count_drops(port, reason, take_queued_frames(port).size());
}

void LocalPorts::count_drops(LocalPort& port, Counter reason, size_t frame_count) {
  context_.counters[reason] += frame_count;
  port.counters[kVmReceivedDrops] += frame_count;
}

bool LocalPorts::has_queued_frames() const {
  return std::ranges::any_of(ports_,
                             [](const auto& entry) { return !entry.second->queue->empty(); });
}

protocol::Time LocalPorts::get_exemption_time() const {
  const protocol::Time time = context_.now - kMaxBurstDelay;
  size_t exempt_size = 0;
  for (const auto& [key, port] : ports_) {
    exempt_size +=
        port->queue->accepted_until.load() > time ? get_stalled_size(*port, protocol::kNever) : 0;
  }
  const size_t capacity = context_.config.hold_capacity_bytes * context_.config.worker_count;
  return exempt_size <= kBurstCapacityFactor * capacity ? time : protocol::kNever;
}

void LocalPorts::evict_frames() {
  if (!std::exchange(needs_eviction_, false)) {
    return;
  }
  const size_t capacity =
      context_.hold_pool.get_capacity(context_.now) * context_.config.worker_count;
  for (size_t budget = kEvictionStepSize + std::exchange(added_size_, 0); budget != 0;) {
    const protocol::Time exemption_time = get_exemption_time();
    size_t stalled_size = 0;
    size_t total_size = 0;
    // Each is a size and a VNI. The ports of a network are adjacent.
    std::pair<size_t, uint32_t> current;
    std::pair<size_t, uint32_t> largest;
    for (const auto& [key, port] : ports_) {
      stalled_size += get_stalled_size(*port, protocol::kNever);
      const size_t size = get_stalled_size(*port, exemption_time);
      total_size += size;
      current = {size + (current.second == key.vni ? current.first : 0), key.vni};
      largest = current.first > largest.first ? current : largest;
    }
    is_holding_charged_ = stalled_size > kUnchargedCapacityFactor *
                                             context_.config.hold_capacity_bytes *
                                             context_.config.worker_count;
    if (total_size <= capacity) {
      return;
    }
    const size_t byte_count =
        std::min({total_size - capacity + kEvictionBytes, (largest.first + 1) / 2, budget});
    evict_network_frames(largest.second, byte_count, exemption_time);
    budget -= byte_count;
  }
  needs_eviction_ = true;
}

void LocalPorts::evict_network_frames(uint32_t vni, size_t byte_count,
                                      protocol::Time exemption_time) {
  std::vector<std::pair<size_t, LocalPort*>> queues;
  for (auto entry = ports_.lower_bound({vni, 0}); entry != ports_.end() && entry->first.vni == vni;
       ++entry) {
    queues.emplace_back(get_stalled_size(*entry->second, exemption_time), entry->second.get());
  }
  std::ranges::stable_sort(queues, std::greater(), [](const auto& queue) { return queue.first; });
  // The first `count` queues are cut to `kept_size`, which no other exceeds.
  size_t count = 0;
  size_t kept_size = 0;
  size_t total_size = 0;
  do {
    total_size += queues[count++].first;
    kept_size = (total_size - std::min(total_size, byte_count)) / count;
  } while (count < queues.size() && queues[count].first > kept_size);
  const protocol::Duration overflow_duration =
      std::max(kOverflowDuration, kOverflowDurationPerQueue * static_cast<int64_t>(count));
  for (const auto& [size, port] : std::span(queues).first(count)) {
    const protocol::Time start_time = context_.clock.now();
    const size_t evicted_size = size - std::min(size, kept_size);
    size_t taken_size = 0;
    const ReceiveQueue::Frames frames = take_frames(*port, [&](const ReceiveQueue::Frame& frame) {
      return std::exchange(taken_size, taken_size + frame.get_memory_size()) < evicted_size;
    });
    count_drops(*port, kDropPortOverflow, frames.size());
    port->overflow_end_time = start_time + overflow_duration;
    scheduler_.charge_fan_out(*port->load.network, context_.clock.now() - start_time);
  }
}

void LocalPorts::send_waiting_frames() {
  if (context_.now >= idle_check_at_) {
    check_idle_ports();
  }
  if (context_.now >= retry_at_) {
    retry_backlogs();
  }
  if (!scheduler_.has_scheduled_ports()) {
    return;
  }
  protocol::Duration remaining = scheduler_.begin_turn();
  for (const protocol::Time end_time = context_.clock.now() + remaining;
       remaining > protocol::Duration{} && scheduler_.has_scheduled_ports();
       remaining = end_time - context_.clock.now()) {
    LocalPort& port = scheduler_.select_port();
    const std::optional<size_t> sent_count =
        send_backlog(port, DeliveryScheduler::get_send_limit(port.load, remaining));
    if (!sent_count) {
      // Polling for the other worker's lock would take the CPU from it.
      next_turn_at_ = context_.clock.now() + remaining;
      return;
    }
  }
}

void LocalPorts::schedule_retry() {
  retry_interval_ = kMinRetryInterval;
  retry_at_ = std::min(retry_at_, context_.now + retry_interval_);
}

void LocalPorts::retry_backlogs() {
  bool has_progress = false;
  bool has_backlog = false;
  for (const auto& [key, port] : ports_) {
    if (!port->queue->empty() && !port->load.is_scheduled) {
      // A flood must occupy only the workers that receive it.
      if (port->queue->scheduled_worker_count != 0) {
        has_backlog = true;
        continue;
      }
      // One frame shows whether the guest accepts any. The rest then waits for a turn.
      if (send_backlog(*port, 1).value_or(0) != 0) {
        has_progress = true;
      } else {
        const auto is_expired = [&](const ReceiveQueue::Frame& frame) {
          return context_.now - frame.enqueued_at > kMaxHoldTime;
        };
        count_drops(*port, kDropPortOverflow, take_frames(*port, is_expired).size());
      }
      has_backlog |= !port->queue->empty();
    }
  }
  retry_interval_ =
      has_progress ? kMinRetryInterval : std::min(2 * retry_interval_, kMaxRetryInterval);
  retry_at_ = has_backlog ? context_.now + retry_interval_ : protocol::kNever;
}

}  // namespace overlay::datapath
