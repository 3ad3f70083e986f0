#include "lab/fabric/worker.h"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <thread>

#include "common/system_error.h"

namespace overlay::fabric {
namespace {

using check::WireOutcome;

constexpr size_t kMaxEventCount = 256;
/// Frames read from a ring at once, and from a TAP device with one reading of the clock.
constexpr size_t kReadBatchSize = 64;
constexpr size_t kBatchCapacity = 16 << 10;
constexpr int64_t kReconnectIntervalNs = 20 * kMillisecond;
constexpr int64_t kMinBacklogRetryNs = 50 * kMicrosecond;
constexpr int64_t kMaxBacklogRetryNs = 2 * kMillisecond;
/// A real network keeps its delays however busy the hosts are.
constexpr int kNiceness = -10;

/// Another core wrote `bytes`. Requesting all cache lines at once overlaps their transfers.
void prefetch_bytes(wire::Bytes bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += 64) {
    __builtin_prefetch(&bytes[offset], 0, 2);
  }
}

}  // namespace

Worker::Worker(WorkerContext& context, uint32_t index,
               std::vector<common::FileDescriptor> link_sockets)
    : context_(context),
      config_(context.config),
      index_(index),
      epoll_(common::check_descriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wakeup_(common::check_descriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
      ports_(config_.endpoints.size()),
      router_(config_, index, counters_, *this),
      recorder_(config_.clock_offset_ns, config_.mtu, config_.endpoints.size()),
      outgoing_batches_(config_.thread_count) {
  watch_descriptor(wakeup_.get(), EventSource::kWakeup, 0);
  for (common::FileDescriptor& socket : link_sockets) {
    if (socket) {
      watch_descriptor(socket.get(), EventSource::kLink, links_.size());
    }
    links_.emplace_back(std::move(socket), config_.link_batch_ns);
  }
  for (size_t endpoint = 0; endpoint < ports_.size(); ++endpoint) {
    if (!config_.is_local(endpoint) || context_.owners[endpoint] != index_) {
      continue;
    }
    Port& port = *(ports_[endpoint] = std::make_unique<Port>());
    if (!config_.endpoints[endpoint].namespace_path.empty()) {
      port.tap.emplace(config_.endpoints[endpoint], config_);
      watch_descriptor(port.tap->get_descriptor(), EventSource::kTap, endpoint);
    }
    if (!config_.endpoints[endpoint].vhost_user_socket.empty()) {
      create_driver(endpoint);
    }
  }
}

void Worker::run_loop() {
  prctl(PR_SET_TIMERSLACK, 1);
  setpriority(PRIO_PROCESS, gettid(), kNiceness);
  std::array<uint64_t, kMaxEventCount> tokens{};
  int64_t deadline_ns = 0;
  while (!is_stop_requested_) {
    const size_t event_count = wait_for_events(deadline_ns, tokens);
    // The mutex is not fair, so a busy loop would otherwise starve pause_and_run().
    is_pause_requested_.wait(true);
    std::unique_lock lock(iteration_mutex_);
    const int64_t start_ns = get_time_ns();
    const int64_t next_poll_ns = start_ns + config_.poll_interval_ns;
    has_unread_input_ = event_count == tokens.size();
    deliver_due_records();
    for (const uint64_t token : std::span(tokens).first(event_count)) {
      handle_event(token);
    }
    poll_rings();
    reconnect_drivers();
    send_batches();
    take_posted_batches();
    deliver_due_records();
    for (MachineLink& link : links_) {
      link.flush_records(now_ns_);
    }
    // Packets that arrived meanwhile have waited for this iteration, whatever slowed it.
    const int64_t end_ns = get_time_ns();
    recorder_.record_lateness(end_ns - start_ns, end_ns);
    deadline_ns = get_deadline_ns();
    lock.unlock();
    if (!has_unread_input_ && now_ns_ < next_poll_ns) {
      // Nothing can wake this sleep, so senders pay for no interrupt and batches grow.
      std::this_thread::sleep_for(std::chrono::nanoseconds(next_poll_ns - now_ns_));
    }
  }
}

void Worker::request_stop() {
  is_stop_requested_ = true;
  eventfd_write(wakeup_.get(), 1);
}

void Worker::pause_and_run(const std::function<void(Router&, const Counters&)>& task) {
  is_pause_requested_ = true;
  const std::lock_guard lock(iteration_mutex_);
  is_pause_requested_ = false;
  is_pause_requested_.notify_all();
  task(router_, counters_);
}

uint64_t Worker::read_device_overflow_count() const {
  uint64_t count = 0;
  for (const auto& port : ports_) {
    count += port && port->tap ? port->tap->read_overflow_count() : 0;
  }
  return count;
}

void Worker::write_wire_record() const {
  recorder_.write_record(config_.output_directory / fmt::format("wire-{}.record", index_));
}

uint64_t Worker::make_token(EventSource source, uint32_t index) {
  return static_cast<uint64_t>(source) << 32 | index;
}

void Worker::watch_descriptor(int descriptor, EventSource source, uint32_t index) {
  // The wakeup descriptor is edge-triggered so that it never has to be read.
  epoll_event event{.events = EPOLLIN | (source == EventSource::kWakeup ? uint32_t{EPOLLET} : 0),
                    .data = {.u64 = make_token(source, index)}};
  common::check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event),
                            "epoll_ctl");
}

void Worker::create_driver(EndpointIndex endpoint) {
  ports_[endpoint]->driver = std::make_unique<virtio::NetDriver>(virtio::NetDriverConfig{
      .socket_path = config_.endpoints[endpoint].vhost_user_socket,
      .receive_queue_size = config_.ring_size,
      .transmit_queue_size = config_.ring_size,
      .max_frame_size = static_cast<uint32_t>(config_.mtu + wire::kEthernetHeaderSize),
      .prefaults_receive_buffers = config_.machines.size() > 1,
      .prefaults_transmit_buffers = config_.machines.size() > 1,
      .epoll_descriptor = epoll_.get(),
      .receive_token = make_token(EventSource::kRing, endpoint),
      .socket_token = make_token(EventSource::kVhostUserSocket, endpoint)});
}

void Worker::service_connection(EndpointIndex endpoint) {
  virtio::NetDriver& driver = *ports_[endpoint]->driver;
  const bool was_running = driver.is_running();
  driver.service_connection();
  if (driver.is_running()) {
    return;
  }
  reconnect_deadline_ns_ = std::min(reconnect_deadline_ns_, now_ns_ + kReconnectIntervalNs);
  if (was_running) {
    // As in a device reset, the next process gets empty rings: it must not receive packets that are
    // older than the protocol's packet lifetime.
    while (read_ring(endpoint) > 0) {
    }
    create_driver(endpoint);
  }
}

void Worker::reconnect_drivers() {
  if (now_ns_ < reconnect_deadline_ns_) {
    return;
  }
  reconnect_deadline_ns_ = kNever;
  for (size_t endpoint = 0; endpoint < ports_.size(); ++endpoint) {
    if (const auto& port = ports_[endpoint]; port && port->driver && !port->driver->is_running()) {
      service_connection(endpoint);
    }
  }
}

int64_t Worker::get_deadline_ns() const {
  int64_t deadline_ns = std::min({delay_queue_.get_next_due_ns(), reconnect_deadline_ns_,
                                  backlog_deadline_ns_, polled_ports_.empty() ? kNever : 0});
  for (const MachineLink& link : links_) {
    deadline_ns = std::min(deadline_ns, link.get_deadline_ns());
  }
  return deadline_ns;
}

size_t Worker::wait_for_events(int64_t deadline_ns, std::span<uint64_t> tokens) {
  int64_t timeout_ns = std::max<int64_t>(deadline_ns - config_.spin_ns - get_time_ns(), 0);
  if (timeout_ns > 0) {
    const std::lock_guard lock(posted_mutex_);
    is_sleeping_ = posted_batches_.empty();
    timeout_ns = is_sleeping_ ? timeout_ns : 0;
  }
  const timespec timeout{.tv_sec = timeout_ns / kSecond, .tv_nsec = timeout_ns % kSecond};
  std::array<epoll_event, kMaxEventCount> events;
  const size_t count = common::check_system_call(
      common::retry_on_interrupt([&] {
        return epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
      }),
      "epoll_pwait2");
  if (timeout_ns > 0) {
    const std::lock_guard lock(posted_mutex_);
    is_sleeping_ = false;
  }
  for (size_t index = 0; index < count; ++index) {
    tokens[index] = events[index].data.u64;
  }
  return count;
}

void Worker::handle_event(uint64_t token) {
  const auto index = static_cast<uint32_t>(token);
  switch (static_cast<EventSource>(token >> 32)) {
    case EventSource::kWakeup:
      break;
    case EventSource::kTap:
      read_tap(index);
      break;
    case EventSource::kRing:
      if (!std::exchange(ports_[index]->is_polled, true)) {
        ports_[index]->driver->set_interrupts_enabled(false);
        polled_ports_.push_back(index);
      }
      break;
    case EventSource::kVhostUserSocket:
      service_connection(index);
      break;
    case EventSource::kLink:
      read_link(index);
      break;
  }
}

void Worker::receive_frame(EndpointIndex source, Attachment attachment, wire::Bytes frame) {
  if (context_.pcap_writer) {
    context_.pcap_writer->write_frame(frame, now_ns_);
  }
  router_.route_frame(source, attachment, frame, now_ns_);
}

void Worker::read_tap(EndpointIndex endpoint) {
  std::array<uint8_t, kMaxMtu + wire::kEthernetHeaderSize> buffer;
  // A slow iteration must not limit a host's rate: no record shows how long its device was queued.
  for (size_t count = 0; count < config_.tap_queue_length; ++count) {
    if (count % kReadBatchSize == 0) {
      now_ns_ = get_time_ns();
    }
    const wire::Bytes frame = ports_[endpoint]->tap->read_frame(buffer);
    if (frame.empty()) {
      return;
    }
    receive_frame(endpoint, Attachment::kTap, frame);
  }
  has_unread_input_ = true;
}

size_t Worker::read_ring(EndpointIndex endpoint) {
  virtio::NetDriver& driver = *ports_[endpoint]->driver;
  std::array<wire::Bytes, kReadBatchSize> frames;
  // Like a TAP device, a ring is read completely.
  size_t total_count = 0;
  for (size_t count = frames.size(); count == frames.size() && total_count < config_.ring_size;
       total_count += count) {
    count = driver.receive(frames);
    if (count > 0) {
      std::ranges::for_each(std::span(frames).first(count), prefetch_bytes);
      now_ns_ = get_time_ns();
      for (const wire::Bytes frame : std::span(frames).first(count)) {
        receive_frame(endpoint, Attachment::kVhostUser, frame);
      }
      driver.release();
    }
  }
  has_unread_input_ |= total_count >= frames.size();
  return total_count;
}

void Worker::poll_rings() {
  std::erase_if(polled_ports_, [this](EndpointIndex endpoint) {
    if (read_ring(endpoint) > 0) {
      return false;
    }
    Port& port = *ports_[endpoint];
    port.driver->set_interrupts_enabled(true);
    port.is_polled = read_ring(endpoint) > 0;
    return !port.is_polled;
  });
}

void Worker::read_link(uint32_t machine_index) {
  const wire::Bytes records = links_[machine_index].receive_records();
  has_unread_input_ |= records.size() > MachineLink::kInputCapacity / 2;
  visit_records(records, [&](const RecordView& record) {
    RecordHeader header = record.get_header();
    if (header.destination >= ports_.size() || !config_.is_local(header.destination)) {
      throw std::runtime_error(
          fmt::format("machine {} sent a packet for endpoint {}, which is not local", machine_index,
                      header.destination));
    }
    const int64_t link_delay_ns = now_ns_ + config_.clock_offset_ns - header.due_ns;
    counters_.link_delay.add_delay(link_delay_ns);
    recorder_.record_lateness(link_delay_ns, now_ns_);
    header.due_ns = now_ns_;
    append_record(get_batch(header.destination), header, record.get_frame());
  });
}

RecordBatch& Worker::get_batch(EndpointIndex destination) {
  RecordBatch& batch =
      outgoing_batches_[config_.is_local(destination) ? context_.owners[destination] : index_];
  batch.reserve(kBatchCapacity);
  return batch;
}

void Worker::send_batches() {
  for (size_t worker = 0; worker < outgoing_batches_.size(); ++worker) {
    // The copy has no spare capacity, which a delayed record would keep allocated.
    if (RecordBatch& batch = outgoing_batches_[worker]; !batch.empty()) {
      context_.workers[worker]->post_batch(batch);
      batch.clear();
    }
  }
}

void Worker::post_batch(RecordBatch batch) {
  std::unique_lock lock(posted_mutex_);
  posted_batches_.push_back(std::move(batch));
  if (std::exchange(is_sleeping_, false)) {
    lock.unlock();
    eventfd_write(wakeup_.get(), 1);
  }
}

void Worker::take_posted_batches() {
  std::unique_lock lock(posted_mutex_);
  std::vector<RecordBatch> batches = std::exchange(posted_batches_, {});
  lock.unlock();
  for (RecordBatch& batch : batches) {
    enqueue_batch(std::move(batch));
  }
}

void Worker::enqueue_batch(RecordBatch batch) {
  const auto owner = std::make_shared<const RecordBatch>(std::move(batch));
  prefetch_bytes(*owner);
  visit_records(*owner, [&](const RecordView& record) {
    const wire::Bytes bytes = record.get_bytes();
    if (held_size_ + bytes.size() > config_.queue_limit_bytes) {
      ++counters_.overflow;
      return;
    }
    held_size_ += bytes.size();
    delay_queue_.push_record(record.get_header().due_ns, RecordPointer(owner, bytes.data()));
  });
}

void Worker::deliver_due_records() {
  now_ns_ = get_time_ns();
  while (delay_queue_.get_next_due_ns() <= now_ns_) {
    const int64_t lateness_ns = now_ns_ - delay_queue_.get_next_due_ns();
    counters_.lateness.add_delay(lateness_ns);
    recorder_.record_lateness(lateness_ns, now_ns_);
    deliver_record(delay_queue_.pop_record());
  }
  flush_rings();
}

void Worker::deliver_record(RecordPointer pointer) {
  const RecordView record(pointer.get());
  const RecordHeader& header = record.get_header();
  if (!config_.is_local(header.destination)) {
    MachineLink& link = links_[config_.endpoints[header.destination].machine_index];
    if (!link.is_open()) {
      finish_record(record, false);
      return;
    }
    held_size_ -= record.get_bytes().size();
    if (link.get_queued_size() < config_.queue_limit_bytes) {
      RecordHeader link_header = header;
      link_header.due_ns += config_.clock_offset_ns;
      link.append_frame(link_header, record.get_frame(), now_ns_);
    } else {
      ++counters_.overflow;
    }
    return;
  }
  Port& port = *ports_[header.destination];
  const bool prefers_tap =
      header.kind == RecordKind::kOther || header.kind == RecordKind::kTapArpReply;
  if (!port.driver || (port.tap && prefers_tap)) {
    finish_record(record, port.tap->write_frame(record.get_frame()));
    return;
  }
  if (port.backlog.empty() && port.driver->is_running() && port.driver->send(record.get_frame())) {
    finish_record(record, true);
  } else if (record.get_frame().size() > config_.mtu + wire::kEthernetHeaderSize) {
    finish_record(record, false);
  } else {
    port.backlog.push_back(std::move(pointer));
  }
  if (!std::exchange(port.is_sending, true)) {
    sending_ports_.push_back(header.destination);
  }
}

void Worker::flush_rings() {
  backlog_deadline_ns_ = kNever;
  std::erase_if(sending_ports_, [this](EndpointIndex endpoint) {
    Port& port = *ports_[endpoint];
    for (; !port.backlog.empty(); port.backlog.pop_front()) {
      const RecordView record(port.backlog.front().get());
      const int64_t wait_ns = now_ns_ - record.get_header().due_ns;
      const bool is_expired = wait_ns > config_.ring_wait_ns;
      if (!is_expired && !(port.driver->is_running() && port.driver->send(record.get_frame()))) {
        // Backing off while the host reads would limit its link to one ring per retry.
        const int64_t stall_ns = std::min(wait_ns, now_ns_ - port.last_progress_ns);
        backlog_deadline_ns_ =
            std::min(backlog_deadline_ns_,
                     now_ns_ + std::clamp(stall_ns / 8, kMinBacklogRetryNs, kMaxBacklogRetryNs));
        break;
      }
      port.last_progress_ns = is_expired ? port.last_progress_ns : now_ns_;
      finish_record(record, !is_expired);
    }
    port.driver->flush();
    port.is_sending = !port.backlog.empty();
    return !port.is_sending;
  });
}

void Worker::finish_record(const RecordView& record, bool is_delivered) {
  const RecordHeader& header = record.get_header();
  held_size_ -= record.get_bytes().size();
  ++(is_delivered ? counters_.delivered_packets : counters_.dropped_undeliverable);
  const wire::Bytes ip_packet = record.get_frame().subspan(wire::kEthernetHeaderSize);
  if (header.kind == RecordKind::kTunnel) {
    recorder_.record_packet(
        ip_packet, is_delivered ? WireOutcome::kDelivered : WireOutcome::kUndeliverable, now_ns_);
  } else if (header.kind == RecordKind::kTunnelCopy && is_delivered) {
    recorder_.record_packet(ip_packet, WireOutcome::kDuplicated, now_ns_);
  }
}

void Worker::on_path_selected(const RoutedPacket& packet, uint32_t path_mtu) {
  recorder_.record_path_mtu(packet.frame.subspan(wire::kEthernetHeaderSize), path_mtu, now_ns_);
}

void Worker::on_packet_dropped(const RoutedPacket& packet, WireOutcome outcome) {
  counters_.dropped_by_rule += outcome == WireOutcome::kDroppedByRule;
  counters_.dropped_too_big += outcome == WireOutcome::kTooBig;
  counters_.dropped_undeliverable += outcome == WireOutcome::kUndeliverable;
  if (packet.is_tunnel()) {
    recorder_.record_packet(packet.frame.subspan(wire::kEthernetHeaderSize), outcome, now_ns_);
  }
}

void Worker::on_rule_matched(const Rule& rule, const RoutedPacket& packet) {
  context_.publish_event({{"event", "rule_matched"},
                          {"id", rule.id},
                          {"time_ns", now_ns_},
                          {"source", config_.endpoints[packet.source_index].name},
                          {"destination", config_.endpoints[packet.destination_index].name}});
}

}  // namespace overlay::fabric
