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

LocalPorts::LocalPorts(Context& context)
    : context_(context), copies_(std::make_unique_for_overwrite<uint8_t[]>(kCopiesCapacity)) {}

LocalPorts::~LocalPorts() {
  for (const auto& [key, port] : ports_) {
    context_.hold_pool.clear(port->backlog, kDropPortOverflow);
  }
}

LocalPort& LocalPorts::get_or_create(VmKey key) {
  std::unique_ptr<LocalPort>& port = ports_[key];
  if (!port) {
    port = std::make_unique<LocalPort>();
    port->key = key;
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
    if (!port->backlog.empty()) {
      send_backlog(*port);
    }
    const size_t sent_count =
        port->device != nullptr && port->backlog.empty() && context_.now <= get_order_limit(*port)
            ? port->device->send(frames)
            : 0;
    context_.counters[kDelivered] += sent_count;
    if (sent_count == frames.size()) {
      continue;
    }
    if (port->backlog.empty()) {
      wake();
    }
    for (wire::Bytes frame : frames.subspan(sent_count)) {
      ++context_.counters[kHeld];
      context_.hold_pool.push(
          port->backlog, context_.hold_pool.allocate(ValidatedFrame::from_bytes(frame), nullptr,
                                                     port->key, context_.now));
    }
    publish_order(*port);
  }
  staged_ports_.clear();
}

bool LocalPorts::send_backlog(LocalPort& port) {
  bool has_progress = false;
  while (port.device != nullptr && !port.backlog.empty()) {
    std::array<wire::Bytes, kBatchSize> frames;
    size_t frame_count = 0;
    const protocol::Time limit = get_order_limit(port);
    for (const HeldFrame* frame = port.backlog.front();
         frame != nullptr && frame->enqueued_at <= limit && frame_count < frames.size();
         frame = frame->next) {
      frames[frame_count++] = frame->get_bytes();
    }
    if (frame_count == 0) {
      break;
    }
    const size_t sent_count = port.device->send(std::span(frames).first(frame_count));
    context_.counters[kDelivered] += sent_count;
    has_progress |= sent_count != 0;
    for (size_t index = 0; index < sent_count; ++index) {
      context_.hold_pool.free(context_.hold_pool.pop(port.backlog));
    }
    if (sent_count < frame_count) {
      break;
    }
  }
  if (port.backlog.empty()) {
    port.waiting_too_big_events.clear();
  }
  publish_order(port);
  return has_progress;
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
    has_progress |= send_backlog(*port);
    has_backlog |= !port->backlog.empty();
  }
  retry_interval_ =
      has_progress ? kMinRetryInterval : std::min(2 * retry_interval_, kMaxRetryInterval);
  retry_at_ = has_backlog ? context_.now + retry_interval_ : protocol::kNever;
}

}  // namespace overlay::datapath
