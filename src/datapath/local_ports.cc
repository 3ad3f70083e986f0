#include "datapath/local_ports.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxWaitingEventCount = 1024;
constexpr size_t kCopiesCapacity = size_t{128} << 10;
// A guest does not signal free buffers, so a backlog is offered again with exponential backoff.
constexpr protocol::Duration kMinRetryInterval = 50us;
constexpr protocol::Duration kMaxRetryInterval = 10ms;

}  // namespace

void LocalPort::report_waiting_too_big_events(EngineObserver& observer) {
  for (const TooBigEvent& event : std::exchange(waiting_too_big_events, {})) {
    if (!backlog.empty()) {
      observer.on_too_big(key, event.headers, event.frame_size, event.ip_mtu);
    }
  }
}

void LocalPort::configure(const schema::Vm& entry) {
  load.has_costly_send = entry.port_type() != schema::PORT_TYPE_VHOST_USER;
}

LocalPorts::LocalPorts(Context& context, Uplink& uplink)
    : context_(context),
      scheduler_(context, uplink),
      copies_(std::make_unique_for_overwrite<uint8_t[]>(kCopiesCapacity)) {
  context_.hold_pool.on_drop = [this](const HeldFrame& frame) {
    if (LocalPort* port = find(frame.owner)) {
      ++port->counters[frame.encapsulation ? kVmSentDrops : kVmReceivedDrops];
    }
  };
}

LocalPorts::~LocalPorts() {
  context_.hold_pool.on_drop = nullptr;
  for (const auto& [key, port] : ports_) {
    context_.hold_pool.clear(port->backlog, kDropPortOverflow);
  }
}

LocalPort& LocalPorts::get_or_create(VmKey key) {
  std::unique_ptr<LocalPort>& port = ports_[key];
  if (!port) {
    port = std::make_unique<LocalPort>(context_, key);
    scheduler_.add_port(key.vni, port->load);
  }
  return *port;
}

LocalPort* LocalPorts::find(VmKey key) const {
  const auto entry = ports_.find(key);
  return entry == ports_.end() ? nullptr : entry->second.get();
}

void LocalPorts::release(LocalPort& port) {
  if (port.vm != nullptr) {
    return;
  }
  context_.hold_pool.clear(port.backlog, kDropPortOverflow);
  publish_order(port);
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
  deliver(port, copy_frame(reply));
  flush();
  if (!port.backlog.empty() && port.waiting_too_big_events.size() < kMaxWaitingEventCount) {
    port.waiting_too_big_events.push_back(std::move(event));
  }
}

void LocalPorts::reset_copies() {
  flush();
  copies_size_ = 0;
}

void LocalPorts::flush() {
  for (LocalPort* port : staged_ports_) {
    const auto frames = std::span(port->staged).first(std::exchange(port->staged_count, 0));
    // Copying unicast to a guest's ring costs no more than deferring it would.
    const bool is_metered =
        std::exchange(port->has_staged_broadcast, false) || port->load.has_costly_send;
    if (is_metered || !port->backlog.empty()) {
      send_or_enqueue(*port, frames, is_metered);
    } else if (const size_t sent_count = send_frames(*port, frames); sent_count < frames.size()) {
      hold_frames(*port, frames.subspan(sent_count));
    }
  }
  staged_ports_.clear();
}

void LocalPorts::send_or_enqueue(LocalPort& port, std::span<const wire::Bytes> frames,
                                 bool is_metered) {
  if (!port.backlog.empty() && !port.load.is_scheduled) {
    send_backlog(port, kBatchSize);
  }
  if (port.load.is_scheduled && !port.backlog.empty()) {
    defer_frames(port, frames);
    if (!scheduler_.should_defer(port.load)) {
      send_backlog(port, frames.size());
    }
  } else if (is_metered && port.backlog.empty() && scheduler_.should_defer(port.load)) {
    defer_frames(port, frames);
  } else {
    hold_frames(port, frames.subspan(port.backlog.empty() ? send_metered_frames(port, frames) : 0));
  }
}

size_t LocalPorts::send_frames(LocalPort& port, std::span<const wire::Bytes> frames) {
  // A backlog's frames have been checked against the limit one by one.
  if (port.device == nullptr || (port.backlog.empty() && context_.now > get_order_limit(port))) {
    return 0;
  }
  const size_t sent_count = port.device->send(frames);
  size_t byte_count = 0;
  for (const wire::Bytes frame : frames.first(sent_count)) {
    byte_count += frame.size();
  }
  context_.counters[kDelivered] += sent_count;
  port.counters[kVmReceivedFrames] += sent_count;
  port.counters[kVmReceivedBytes] += byte_count;
  if (port.observer) [[unlikely]] {
    port.observer->on_frames(frames.first(sent_count));
  }
  return sent_count;
}

size_t LocalPorts::send_metered_frames(LocalPort& port, std::span<const wire::Bytes> frames) {
  const protocol::Time start_time = context_.clock.now();
  const size_t sent_count = send_frames(port, frames);
  scheduler_.on_frames_sent(port.load, sent_count, context_.clock.now() - start_time);
  return sent_count;
}

void LocalPorts::defer_frames(LocalPort& port, std::span<const wire::Bytes> frames) {
  HoldPool& pool = context_.hold_pool;
  size_t byte_count = 0;
  for (const wire::Bytes frame : frames) {
    byte_count += sizeof(HeldFrame) + frame.size();
    pool.push_deferred(port.backlog, pool.allocate(ValidatedFrame::from_bytes(frame), nullptr,
                                                   port.key, context_.now));
  }
  context_.counters[kDeferred] += frames.size();
  scheduler_.on_frames_deferred(port, port.load, frames.size(), byte_count);
  publish_order(port);
}

void LocalPorts::hold_frames(LocalPort& port, std::span<const wire::Bytes> frames) {
  if (frames.empty()) {
    return;
  }
  if (port.backlog.empty()) {
    scheduler_.unschedule_port(port.load);
    wake();
  }
  HoldPool& pool = context_.hold_pool;
  for (const wire::Bytes frame : frames) {
    pool.push(port.backlog,
              pool.allocate(ValidatedFrame::from_bytes(frame), nullptr, port.key, context_.now));
  }
  context_.counters[kHeld] += frames.size();
  publish_order(port);
}

size_t LocalPorts::send_backlog(LocalPort& port, size_t max_count) {
  std::array<wire::Bytes, kBatchSize> frames;
  size_t frame_count = 0;
  const protocol::Time limit = get_order_limit(port);
  for (const HeldFrame* frame = port.backlog.front();
       frame != nullptr && frame->enqueued_at <= limit && frame_count < max_count;
       frame = frame->next) {
    frames[frame_count++] = frame->get_bytes();
  }
  const size_t sent_count =
      frame_count == 0 ? 0 : send_metered_frames(port, std::span(frames).first(frame_count));
  size_t byte_count = 0;
  for (size_t index = 0; index < sent_count; ++index) {
    byte_count += sizeof(HeldFrame) + frames[index].size();
    context_.hold_pool.free(context_.hold_pool.pop(port.backlog));
  }
  scheduler_.on_frames_dequeued(port.load, sent_count, byte_count);
  if (port.backlog.empty()) {
    scheduler_.unschedule_port(port.load);
    port.waiting_too_big_events.clear();
  } else if (sent_count == max_count) {
    scheduler_.on_frames_deferred(port, port.load, 0, 0);
  } else if (port.load.is_scheduled) {
    scheduler_.unschedule_port(port.load);
    context_.hold_pool.charge_deferred_frames(port.backlog);
    wake();
  }
  publish_order(port);
  return sent_count;
}

void LocalPorts::send_waiting_frames() {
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
    send_backlog(port, DeliveryScheduler::get_send_limit(port.load, remaining));
  }
}

void LocalPorts::publish_order(const LocalPort& port) const {
  if (port.device == nullptr) {
    return;
  }
  const protocol::Time oldest =
      port.backlog.empty() ? protocol::kNever : port.backlog.front()->enqueued_at;
  port.device->get_backlog_order().set_oldest_time(context_.config.worker_index,
                                                   std::min(oldest, port.oldest_relayed_at));
}

void LocalPorts::add_barrier(const LocalPort& port, protocol::Time time) const {
  if (port.device != nullptr) {
    publish_order(port);
    port.device->get_backlog_order().add_barrier(time);
  }
}

void LocalPorts::wake() {
  retry_interval_ = kMinRetryInterval;
  retry_at_ = std::min(retry_at_, context_.now + retry_interval_);
}

void LocalPorts::retry_backlogs() {
  bool has_progress = false;
  bool has_backlog = false;
  for (const auto& [key, port] : ports_) {
    if (!port->backlog.empty() && !port->load.is_scheduled) {
      // One frame shows whether the guest accepts any. The rest then waits for a turn.
      has_progress |= send_backlog(*port, 1) != 0;
      has_backlog |= !port->backlog.empty();
    }
  }
  retry_interval_ =
      has_progress ? kMinRetryInterval : std::min(2 * retry_interval_, kMaxRetryInterval);
  retry_at_ = has_backlog ? context_.now + retry_interval_ : protocol::kNever;
}

}  // namespace overlay::datapath
