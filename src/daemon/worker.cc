#include "daemon/worker.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "common/system_error.h"
#include "daemon/event_loop.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;

/// Linux divides a process's share of a busy machine among its threads. Joining a controller and
/// saving the state would otherwise take most of it from forwarding. See journal/handover.md.
constexpr int kNiceIncrement = -10;
/// While busy: how often to look for events, which bounds the delay of a port that was idle.
constexpr Duration kDispatchInterval = 40us;
/// While busy: a device without input for this long goes back to notifications.
constexpr Duration kIdleDuration = 200us;
/// While coalescing: the same, in intervals.
constexpr int kIdleIntervalCount = 8;
/// This many batches cover the largest ring, so a guest that never pauses cannot delay a flush.
constexpr uint32_t kFlushPollCount = 32768 / datapath::kBatchSize;
constexpr Duration kFlushCheckInterval = 100us;
/// Exceeds the wait of a received frame for the witnesses. A frame that waits longer lacks a port
/// or a move's new host, and must not delay the packets behind a flush.
constexpr Duration kFlushDeliveryTimeout = 500ms;
/// While ports wait for a full link: how often to check whether it has stalled.
constexpr Duration kStallCheckInterval = 1ms;
/// Under overload: how long the uplink is read between two rounds of ports.
constexpr Duration kMaxReadDuration = PortScheduler::kReadWeight * PortScheduler::kSliceDuration;

void add_device_counters(const io::Device& device, CounterMap& counters) {
  for (const auto& [name, value] : device.get_counters()) {
    counters[std::string(name)] += value;
  }
}

TooBigEvent make_event(datapath::VmKey vm, wire::Bytes headers, uint32_t frame_size,
                       uint32_t ip_mtu) {
  TooBigEvent event = {.vm = vm, .frame_size = frame_size, .ip_mtu = ip_mtu};
  event.header_size = std::min(headers.size(), event.headers.size());
  std::copy_n(headers.begin(), event.header_size, event.headers.begin());
  return event;
}

void pin_thread(std::thread& thread, uint16_t cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  if (const int error = ::pthread_setaffinity_np(thread.native_handle(), sizeof(cpus), &cpus)) {
    common::throw_system_error(fmt::format("pin a worker to CPU {}", cpu), error);
  }
}

}  // namespace

Worker::Worker(const Config& config, datapath::EngineConfig engine_config,
               std::unique_ptr<io::Uplink> uplink, WorkerNotifications& notifications,
               const Group& group)
    : index_(engine_config.worker_index),
      coalesce_interval_(config.coalesce_interval),
      notifications_(notifications),
      group_(group),
      uplink_(std::move(uplink)),
      engine_(std::move(engine_config), *this, *uplink_, *this),
      uplink_source_{.device = uplink_.get()},
      poll_budget_(config.busy_poll_duration),
      thread_([this] { run_loop(); }) {
  ::pthread_setname_np(thread_.native_handle(), fmt::format("worker-{}", index_).c_str());
  try {
    if (!config.worker_cpus.empty()) {
      pin_thread(thread_, config.worker_cpus[index_]);
    }
  } catch (const std::system_error&) {
    join_thread();
    throw;
  }
}

Worker::~Worker() { join_thread(); }

void Worker::join_thread() {
  if (thread_.joinable()) {
    post_task([this] { should_exit_ = true; });
    thread_.join();
  }
}

protocol::Time Worker::now() { return get_monotonic_time(); }

void Worker::on_too_big(datapath::VmKey vm, wire::Bytes headers, uint32_t frame_size,
                        uint32_t ip_mtu) {
  notifications_.add_too_big_event(make_event(vm, headers, frame_size, ip_mtu));
}

void Worker::on_suspected_too_big(datapath::VmKey vm, wire::Bytes headers, uint32_t frame_size,
                                  uint32_t ip_mtu) {
  TooBigEvent event = make_event(vm, headers, frame_size, ip_mtu);
  event.is_suspected = true;
  notifications_.add_too_big_event(event);
}

void Worker::on_move_progress() { notifications_.add_move_progress(); }

void Worker::wake_worker(uint32_t worker_index) {
  if (worker_index != index_) {
    group_[worker_index]->post_task([] {});
  }
}

void Worker::on_redirect(uint32_t worker_index, const datapath::InboundPacket& packet) {
  Worker& target = *group_[worker_index];
  if (target.redirects_.push_packet(packet)) {
    target.post_task([&target] { target.handle_redirected_packets(); });
  }
}

void Worker::handle_redirected_packets() {
  if (is_forwarding_) {
    redirects_.drain_packets([this](const datapath::InboundPacket& packet) {
      engine_.handle_redirected_packet(packet);
    });
  }
}

void Worker::attach_port(datapath::VmKey vm, io::Port& port, bool is_owner) {
  PortSlot& slot = ports_[vm];
  slot.device = &port;
  slot.vm = vm;
  slot.id = engine_.attach_port(vm, port, is_owner);
  slot.is_owner = is_owner;
  if (is_forwarding_ && is_owner) {
    start_port(slot);
  }
}

void Worker::detach_port(datapath::VmKey vm) {
  PortSlot& slot = ports_.at(vm);
  engine_.detach_port(slot.id);
  if (slot.is_owner) {
    if (is_forwarding_) {
      slot.device->stop();
    }
    add_device_counters(*slot.device, detached_port_counters_);
    std::erase(polled_ports_, &slot);
  }
  ports_.erase(vm);
}

void Worker::start_port(PortSlot& slot) {
  slot.device->start(poller_,
                     {.on_readable = [this, &slot] { start_polling_port(slot); },
                      .on_state_changed = [this, &slot] { changed_ports_.push_back(slot.vm); }});
  start_polling_port(slot);
  // Frames may be waiting for this port in any engine.
  changed_ports_.push_back(slot.vm);
}

void Worker::start_forwarding() {
  are_devices_started_ = true;
  // The first poll should not wait for a hundred epoll_ctl() calls.
  poller_.defer_changes([this] {
    uplink_->start(poller_, {.on_readable = [this] { start_polling(uplink_source_); }});
    start_polling(uplink_source_);
    for (auto& [vm, slot] : ports_) {
      if (slot.is_owner) {
        start_port(slot);
      }
    }
  });
  resume_forwarding();
}

void Worker::pause_forwarding() {
  is_forwarding_ = false;
  tasks_.set_exclusive(true);
}

void Worker::resume_forwarding() {
  is_forwarding_ = true;
  tasks_.set_exclusive(false);
  last_activity_time_ = round_time_ = now();
  // Workers that started earlier may have announced these while this one ignored them.
  handle_redirected_packets();
  for (const auto& [vm, slot] : ports_) {
    if (!slot.is_owner) {
      engine_.update_guest_state(slot.id);
    }
  }
}

void Worker::stop_forwarding() {
  is_forwarding_ = false;
  tasks_.set_exclusive(false);
  if (!std::exchange(are_devices_started_, false)) {
    return;
  }
  poller_.defer_changes([this] {
    uplink_->stop();
    uplink_source_.is_polled = false;
    for (auto& [vm, slot] : ports_) {
      if (slot.is_owner) {
        slot.device->stop();
        slot.is_polled = false;
      }
    }
  });
  polled_ports_.clear();
}

bool Worker::read_backlog() { return !is_forwarding_ || engine_.read_backlog(); }

void Worker::run_loop() {
  // It affects only this thread, and fails without CAP_SYS_NICE or RLIMIT_NICE.
  std::ignore = ::nice(kNiceIncrement);
  engine_.prefault_memory();
  while (!should_exit_) {
    if (is_forwarding_) {
      run_iteration();
    } else {
      poller_.dispatch_events(Duration::max());
    }
  }
}

void Worker::run_iteration() {
  const protocol::Time previous_round_time = std::exchange(round_time_, now());
  publish_guest_states();
  size_t frame_count = read_uplink();
  frame_count += poll_ports();
  if (frame_count > 0) {
    poll_budget_.on_frames(frame_count);
    last_activity_time_.store(round_time_, std::memory_order_relaxed);
  } else {
    poll_budget_.on_idle(round_time_ - previous_round_time);
  }
  protocol::Time end_time = frame_count > 0 ? now() : round_time_;
  is_engine_backlogged_ = false;
  if (end_time >= engine_.get_next_deadline()) {
    engine_.run_timers();
    last_activity_time_.store(round_time_, std::memory_order_relaxed);
    end_time = now();
    is_engine_backlogged_ = end_time >= engine_.get_next_deadline();
  }
  port_scheduler_.finish_round(end_time - round_time_, is_uplink_backlogged_,
                               is_engine_backlogged_);
  if (!flushes_.empty()) {
    finish_flushes();
  }
  wait_for_input(frame_count);
}

size_t Worker::poll_uplink() {
  const size_t packet_count = engine_.poll_uplink();
  is_uplink_backlogged_ = packet_count >= datapath::kBatchSize || uplink_->has_backlog();
  if (packet_count > 0 || is_uplink_backlogged_) {
    uplink_source_.last_input_time = round_time_;
    log_unused_ecn();
  }
  return packet_count;
}

void Worker::log_unused_ecn() {
  const uint64_t count = engine_.get_counters()[datapath::kEcnUnused];
  if (count != logged_unused_ecn_count_ && round_time_ >= next_ecn_log_time_) [[unlikely]] {
    spdlog::warn(
        "worker {} has received {} packets whose outer ECN field contradicts the inner one (RFC "
        "6040); a device of the underlay may overwrite that field",
        get_index(), count);
    logged_unused_ecn_count_ = count;
    next_ecn_log_time_ = round_time_ + std::chrono::minutes(1);
  }
}

// The uplink's queue is the one that all tenants share, so it is emptied first.
size_t Worker::read_uplink() {
  if (!uplink_source_.is_polled) {
    is_uplink_backlogged_ = false;
    return 0;
  }
  size_t packet_count = poll_uplink();
  if (!port_scheduler_.is_contended() && !is_engine_backlogged_) {
    return packet_count;
  }
  // A short batch may have emptied only one format's socket.
  for (size_t short_count = is_uplink_backlogged_ ? 0 : 1;
       (packet_count != 0 || is_uplink_backlogged_) && short_count < wire::kFormatCount &&
       now() - round_time_ < kMaxReadDuration;
       short_count = is_uplink_backlogged_ ? 0 : short_count + 1) {
    packet_count += poll_uplink();
  }
  return packet_count;
}

uint64_t Worker::count_outbound_frames() const {
  const datapath::Counters& counters = engine_.get_counters();
  return counters[datapath::kSentVxlan] + counters[datapath::kSentGeneve] +
         counters[datapath::kHeld];
}

// A full link is backpressure for all ports. Once it stalls, only those that send much to other
// hosts wait, so that local traffic continues. They also wait while the link's ring delays a reply,
// because the lanes then pause, and the uplink's own queue runs empty.
bool Worker::must_wait_for_link(const PortSlot& slot) const {
  if (uplink_->is_congested() && !uplink_->is_stalled()) {
    return true;
  }
  return slot.has_sent_outbound_frames &&
         ((uplink_->is_congested() &&
           (slot.account.is_backlogged || !engine_.has_transmit_credit(slot.id))) ||
          (uplink_->is_saturated() && engine_.is_waiting_for_link(slot.id)));
}

// A backlogged uplink gets one batch for each port batch, because it carries the input of all ports
// and drops packets when it is full, whereas a guest waits.
size_t Worker::poll_ports() {
  size_t frame_count = 0;
  protocol::Time start_time = polled_ports_.empty() ? round_time_ : now();
  has_waiting_port_ = false;
  port_scheduler_.run_round(polled_ports_, [&](PortSlot& slot) -> PortScheduler::Turn {
    if (must_wait_for_link(slot)) {
      has_waiting_port_ = true;
      return {.is_backlogged = slot.account.is_backlogged,
              .ends_round = uplink_->is_congested() && !uplink_->is_stalled()};
    }
    const uint64_t earlier_count = count_outbound_frames();
    const size_t port_count = engine_.poll_port(slot.id);
    slot.has_sent_outbound_frames = port_count != 0 && count_outbound_frames() != earlier_count;
    if (port_count == 0) {
      slot.flush_polls_left = 0;
      return {};
    }
    const bool has_unsent_frames = engine_.has_unsent_frames(slot.id);
    slot.flush_polls_left -= slot.flush_polls_left > 0 && !has_unsent_frames ? 1 : 0;
    slot.last_input_time = round_time_;
    frame_count += port_count;
    const protocol::Time end_time = now();
    const Duration duration = end_time - std::exchange(start_time, end_time);
    if (is_uplink_backlogged_) {
      frame_count += poll_uplink();
      start_time = now();
    }
    return {std::max(duration, 1ns), port_count >= datapath::kBatchSize || has_unsent_frames};
  });
  return frame_count;
}

// Tasks run in dispatch_events() and may stop the worker, so that call comes last.
void Worker::wait_for_input(size_t frame_count) {
  const bool is_coalescing = coalesce_interval_ > Duration{};
  const bool is_link_full = has_waiting_port_ || uplink_->is_congested();
  const bool is_busy = frame_count >= datapath::kBatchSize || is_uplink_backlogged_ ||
                       is_engine_backlogged_ || (port_scheduler_.is_contended() && !is_link_full);
  if (is_busy || (!is_coalescing && poll_budget_.allows_polling())) {
    if (round_time_ - last_dispatch_time_ >= kDispatchInterval) {
      last_dispatch_time_ = round_time_;
      arm_idle_devices(std::max(kIdleDuration, kIdleIntervalCount * coalesce_interval_));
      poller_.dispatch_events(Duration{});
    }
    return;
  }

  arm_idle_devices(kIdleIntervalCount * coalesce_interval_);
  const bool has_polled_device =
      uplink_source_.is_polled || (!polled_ports_.empty() && !is_link_full);
  const protocol::Time deadline = engine_.get_next_deadline();
  const protocol::Time wait_start_time = now();
  Duration timeout =
      deadline == protocol::kNever ? Duration::max() : std::max(deadline - wait_start_time, 0ns);
  if (!changed_ports_.empty()) {
    timeout = {};
  } else if (!flushes_.empty()) {
    timeout = std::min(timeout, kFlushCheckInterval);
  } else if (!polled_ports_.empty() && is_link_full) {
    timeout = std::min(timeout, kStallCheckInterval);
  }
  if (has_polled_device) {
    // Timers share the wakeups of the frames, and can be as late as those.
    std::this_thread::sleep_for(timeout > Duration{} ? coalesce_interval_ : timeout);
    timeout = {};
  }
  poller_.dispatch_events(timeout);
  last_dispatch_time_ = now();
  poll_budget_.on_idle(last_dispatch_time_ - wait_start_time);
}

void Worker::arm_idle_devices(Duration idle_duration) {
  if (uplink_source_.is_polled) {
    arm_if_idle(uplink_source_, idle_duration);
  }
  std::erase_if(polled_ports_, [&](PortSlot* slot) {
    return slot->flush_polls_left == 0 && !engine_.needs_poll(slot->id) &&
           arm_if_idle(*slot, idle_duration);
  });
}

bool Worker::arm_if_idle(Source& source, Duration idle_duration) const {
  if (round_time_ - source.last_input_time < idle_duration) {
    return false;
  }
  source.is_polled = !source.device->enable_notifications();
  return !source.is_polled;
}

void Worker::start_polling(Source& source) const {
  source.device->disable_notifications();
  source.is_polled = true;
}

void Worker::start_polling_port(PortSlot& slot) {
  if (!slot.is_polled) {
    polled_ports_.push_back(&slot);
  }
  start_polling(slot);
}

void Worker::publish_guest_states() {
  if (changed_ports_.empty()) {
    return;
  }
  for (const datapath::VmKey vm : std::exchange(changed_ports_, {})) {
    update_guest_state(vm);
    for (const auto& worker : group_) {
      if (worker.get() != this) {
        worker->post_task([worker = worker.get(), vm] { worker->update_guest_state(vm); });
      }
    }
  }
}

void Worker::update_guest_state(datapath::VmKey vm) {
  if (const auto entry = ports_.find(vm); is_forwarding_ && entry != ports_.end()) {
    engine_.update_guest_state(entry->second.id);
  }
}

void Worker::start_flush(FlushRequest request) {
  flushes_.push_back({std::move(request), uplink_->mark_backlog()});
  for (auto& [vm, slot] : ports_) {
    if (slot.is_owner) {
      slot.flush_polls_left = kFlushPollCount;
      start_polling_port(slot);
    }
  }
}

bool Worker::advance_flush(Flush& flush) {
  FlushRequest& request = flush.request;
  const bool has_waiting_frames = engine_.has_frames_outside_backlogs();
  if (flush.received_at == protocol::kNever && uplink_->is_backlog_read(flush.backlog_token)) {
    flush.received_at = round_time_;
  }
  if (request.on_received_packets_delivered && flush.received_at != protocol::kNever &&
      (!(has_waiting_frames || engine_.has_queued_frames()) ||
       round_time_ > flush.received_at + kFlushDeliveryTimeout)) {
    std::exchange(request.on_received_packets_delivered, nullptr)();
  }
  flush.are_ports_read |=
      !has_waiting_frames && std::ranges::none_of(polled_ports_, &PortSlot::flush_polls_left);
  if (flush.are_ports_read && !uplink_->is_congested()) {
    uplink_->prepare_sender_change();
    std::erase_if(request.peers, [&](wire::Ipv4Address peer) {
      if (!flush.sent_times.contains(peer) && engine_.has_held_frames(peer)) {
        return false;
      }
      const std::optional<protocol::Time> last_sent =
          engine_.advance_flush(peer, flush.sent_times.try_emplace(peer, now()).first->second);
      if (last_sent) {
        request.on_peer_flushed(peer, *last_sent);
      }
      return last_sent.has_value();
    });
  }
  return !request.on_received_packets_delivered && request.peers.empty();
}

void Worker::finish_flushes() {
  poll_uplink();
  for (auto flush = flushes_.begin(); flush != flushes_.end();) {
    flush = advance_flush(*flush) || round_time_ >= flush->request.deadline ? flushes_.erase(flush)
                                                                            : flush + 1;
  }
}

VmCounterMap Worker::get_vm_counters() const {
  engine_.collect_kernel_counts();
  VmCounterMap counters;
  for (const auto& [vm, slot] : ports_) {
    counters[vm] = engine_.get_vm_counters(slot.id);
  }
  return counters;
}

void Worker::set_frame_observer(datapath::VmKey vm,
                                std::shared_ptr<datapath::FrameObserver> observer) {
  if (const auto entry = ports_.find(vm); entry != ports_.end()) {
    engine_.set_frame_observer(entry->second.id, std::move(observer));
  }
}

void Worker::add_counters(CounterMap& counters) const {
  engine_.collect_kernel_counts();
  for (size_t index = 0; index < datapath::kCounterCount; ++index) {
    counters[std::string(datapath::kCounterInfo[index].name)] += engine_.get_counters()[index];
  }
  counters["drop_redirect_overflow"] += redirects_.get_drop_count();
  add_device_counters(*uplink_, counters);
  for (const auto& [vm, slot] : ports_) {
    if (slot.is_owner) {
      add_device_counters(*slot.device, counters);
    }
  }
  for (const auto& [name, value] : detached_port_counters_) {
    counters[name] += value;
  }
}

}  // namespace overlay::daemon
