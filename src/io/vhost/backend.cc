#include "io/vhost/backend.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include "common/cpu_hints.h"
#include "common/system_error.h"
#include "common/unix_socket.h"
#include "io/vhost/interrupt.h"

namespace overlay::io::vhost {
namespace {

/// A front end also passes through the started but disabled state whenever it reconnects, resumes
/// or stops for a migration. The frames in the ring must survive that.
constexpr std::chrono::nanoseconds kDiscardDelay = std::chrono::milliseconds(500);
/// For an idle queue without kicks. Polling it continuously would cost its host a core.
constexpr std::chrono::nanoseconds kPollInterval = std::chrono::microseconds(500);

/// Another worker holds `mutex` for one batch, which is shorter than a sleep and its wakeup. The
/// spin is bounded, because that worker may have been preempted.
void lock_with_spin(std::mutex& mutex) {
  constexpr int kMaxAttemptCount = 200;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (mutex.try_lock()) {
      return;
    }
    common::pause_cpu();
    common::pause_cpu();
  }
  mutex.lock();
}

}  // namespace

Backend::Backend(const std::filesystem::path& socket_path, size_t max_frame_size)
    : socket_path_(socket_path),
      listener_(common::listen_unix(socket_path, SOCK_STREAM | SOCK_NONBLOCK)),
      transmit_queues_(transmit_counters_, max_frame_size) {
  prepare_interrupts();
}

Backend::Backend(const state::VhostBackend& state, ExportReader& reader, size_t max_frame_size)
    : socket_path_(state.socket_path()),
      listener_(reader.take_optional_descriptor(state.listener())),
      transmit_queues_(transmit_counters_, max_frame_size) {
  prepare_interrupts();
  import_session(state, reader);
}

void Backend::import_session(const state::VhostBackend& state, ExportReader& reader) {
  if (!state.has_session()) {
    return;
  }
  try {
    session_.emplace(state.session(), reader);
    for (uint32_t index = 0; index < session_->get_queue_count(); ++index) {
      if (session_->is_queue_running(index)) {
        Virtqueue::prefault_rings(session_->get_memory(), session_->get_queue(index));
      }
    }
  } catch (const ProtocolError& error) {
    // A guest that has truncated its memory must not block the handover of the others.
    report_error(error);
    session_.reset();
  }
  is_attached_ = are_queues_running();
}

void Backend::set_oversize_handler(ReceiveQueue::OversizeHandler handler) {
  on_oversize_ = [this, handler = std::move(handler)](wire::Bytes frame, uint32_t max_frame_size) {
    handler(frame, max_frame_size);
    if (!transmit_queues_.empty()) {
      signal_interrupt(session_->get_queue(kTransmitQueue).kick.get());
    }
  };
}

void Backend::export_state(state::VhostBackend& state, ExportWriter& writer) const {
  const std::lock_guard lock(mutex_);
  state.set_socket_path(socket_path_);
  state.set_listener(writer.add_descriptor(listener_));
  if (session_) {
    session_->export_state(*state.mutable_session(), writer);
  }
}

std::string Backend::export_position() const {
  const std::lock_guard lock(mutex_);
  return receive_queues_.export_position();
}

void Backend::import_position(const std::string& position) {
  const std::lock_guard lock(mutex_);
  receive_queues_.import_position(position);
}

common::FileDescriptor Backend::export_checkpoint(state::VhostBackend& state,
                                                  ExportWriter& writer) {
  const std::lock_guard lock(mutex_);
  signal_obsolescence();
  if (!are_queues_running() || is_resuming_ ||
      (session_->get_protocol_features() & kProtocolFeatureRarp) == 0) {
    return {};
  }
  state.set_socket_path(socket_path_);
  session_->export_state(*state.mutable_session(), writer);
  obsolescence_event_ = common::check_descriptor(::eventfd(0, EFD_CLOEXEC), "create eventfd");
  return common::duplicate_descriptor(obsolescence_event_.get());
}

bool Backend::has_current_checkpoint() const {
  const std::lock_guard lock(mutex_);
  return obsolescence_event_.is_valid();
}

void Backend::invalidate_checkpoint() const {
  const std::lock_guard lock(mutex_);
  signal_obsolescence();
}

void Backend::signal_obsolescence() const {
  if (obsolescence_event_) {
    ::eventfd_write(obsolescence_event_.get(), 1);
    obsolescence_event_.reset();
  }
}

void Backend::resume_session(const state::VhostBackend& state, ExportReader& reader) {
  import_session(state, reader);
  is_resuming_ = session_.has_value();
  is_attached_ = false;
}

void Backend::close_session() {
  const std::lock_guard lock(mutex_);
  signal_obsolescence();
  if (session_) {
    ::shutdown(session_->get_connection(), SHUT_RDWR);
  }
}

void Backend::start(Poller& poller, DeviceCallbacks callbacks) {
  poller_ = &poller;
  callbacks_ = std::move(callbacks);
  const bool is_admitted = session_ && admit_connection(session_->get_connection());
  watch_socket();
  bool has_resumed = false;
  reconfigure_queues([&] {
    has_resumed = std::exchange(is_resuming_, false);
    if (has_resumed &&
        !(is_admitted &&
          admit_connection(session_->get_connection(), session_->get_memory().get_first_file()))) {
      end_session();
    }
  });
  if (has_resumed) {
    announce_queues();
  }
}

void Backend::stop() {
  const std::lock_guard lock(mutex_);
  destroy_queues();
  socket_watch_ = {};
  poller_ = nullptr;
}

void Backend::watch_socket() {
  if (!session_ && !listener_) {
    return;
  }
  socket_watch_ = poller_->watch_descriptor(
      session_ ? session_->get_connection() : listener_.get(), Poller::Trigger::kLevel,
      [this] { session_ ? serve_message() : accept_connection(); });
}

bool Backend::admit_connection(int connection, int memory_file) const {
  return !admit_peer_ || admit_peer_(connection, memory_file);
}

void Backend::accept_connection() {
  common::FileDescriptor connection(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (connection && admit_connection(connection.get())) {
    const std::lock_guard lock(mutex_);
    ++generation_;
    ++connection_count_;
    session_.emplace(std::move(connection), offers_offloads_);
    watch_socket();
  }
}

// Serves one message per dispatch, so that a front end cannot occupy the worker.
void Backend::serve_message() {
  reconfigure_queues([this] {
    ++generation_;
    signal_obsolescence();
    const Session::ReadResult result = session_->read_message();
    if (result == Session::ReadResult::kClosed) {
      end_session();
    } else if (result == Session::ReadResult::kComplete) {
      const bool had_memory = session_->get_memory().get_first_file() >= 0;
      session_->handle_message();
      if (const int file = session_->get_memory().get_first_file();
          !had_memory && file >= 0 && !admit_connection(session_->get_connection(), file)) {
        end_session();
      }
    }
  });
  announce_queues();
}

void Backend::announce_queues() {
  // An earlier process may have died between publishing buffers and announcing them.
  transmit_queues_.send_interrupts();
  {
    const std::lock_guard lock(mutex_);
    receive_queues_.send_interrupts();
  }
  callbacks_.on_readable();
  callbacks_.on_state_changed();
}

void Backend::reconfigure_queues(const std::function<void()>& change) {
  const std::lock_guard lock(mutex_);
  destroy_queues();
  try {
    change();
    create_queues();
    if (session_) {
      session_->acknowledge_request(/*is_success=*/true);
    }
  } catch (const std::runtime_error& error) {
    report_error(error);
    destroy_queues();
    end_session();
  }
  is_attached_ = are_queues_running();
}

void Backend::create_queues() {
  if (!session_ || session_->is_awaiting_log()) {
    return;
  }
  if (session_->is_awaiting_features()) {
    return await_features();
  }
  // The first pair decides for the device. The others are disabled only to lower the pair count.
  if (session_->is_queue_running(kReceiveQueue)) {
    session_->restore_lost_features();
    create_receive_queues();
  }
  if (is_discarding_ || session_->is_queue_running(kTransmitQueue)) {
    create_transmit_queues();
  } else if (session_->is_queue_started(kTransmitQueue)) {
    schedule_discard();
  }
}

void Backend::await_features() {
  is_awaiting_features_ = true;
  for (uint32_t index = 0; index < session_->get_queue_count(); ++index) {
    watch_kicks(index, callbacks_.on_readable);
  }
}

// The new watch of the receive queue reports its earlier kick, which releases the waiting frames.
void Backend::check_awaited_features() {
  if (!session_->is_awaiting_features()) {
    reconfigure_queues([this] {
      ++generation_;
      signal_obsolescence();
    });
  }
}

void Backend::create_receive_queues() {
  receive_queues_.create_queues(*session_, receive_counters_, on_oversize_);
  for (uint32_t index = kReceiveQueue; index < session_->get_queue_count();
       index += kQueuesPerPair) {
    watch_kicks(index, [this, index] {
      receive_queues_.get_queue(index / kQueuesPerPair).resume_after_long_chain();
      callbacks_.on_state_changed();
    });
  }
}

void Backend::create_transmit_queues() {
  transmit_queues_.create_queues(*session_);
  for (uint32_t index = kTransmitQueue; index < session_->get_queue_count();
       index += kQueuesPerPair) {
    watch_kicks(index, callbacks_.on_readable);
  }
}

// A kick descriptor is edge-triggered and never read, because a read could block.
void Backend::watch_kicks(uint32_t queue_index, const std::function<void()>& callback) {
  if (!session_->is_queue_started(queue_index)) {
    return;
  }
  kick_watches_.push_back(poller_->watch_descriptor(session_->get_queue(queue_index).kick.get(),
                                                    Poller::Trigger::kEdge, callback));
  if (session_->get_queue(queue_index).is_polled) {
    start_poll_timer();
  }
}

void Backend::start_poll_timer() {
  if (!poll_timer_) {
    poll_timer_ = common::check_descriptor(
        ::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "create timerfd");
  }
  const itimerspec period = {{0, kPollInterval.count()}, {0, kPollInterval.count()}};
  ::timerfd_settime(poll_timer_.get(), 0, &period, nullptr);
  poll_watch_ = {};
  // The timer stops by itself once nothing reads it.
  poll_watch_ = poller_->watch_descriptor(poll_timer_.get(), Poller::Trigger::kLevel, [this] {
    uint64_t expiration_count = 0;
    [[maybe_unused]] const ssize_t ignored_size =
        ::read(poll_timer_.get(), &expiration_count, sizeof(expiration_count));
    if (transmit_queues_.count_pending() != 0) {
      callbacks_.on_readable();
    }
    if (is_waiting_for_space_.exchange(false)) {
      callbacks_.on_state_changed();
    }
  });
}

void Backend::schedule_discard() {
  if (!discard_timer_) {
    discard_timer_ =
        common::check_descriptor(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "create timerfd");
  }
  const itimerspec timeout = {.it_value = {0, kDiscardDelay.count()}};
  ::timerfd_settime(discard_timer_.get(), 0, &timeout, nullptr);
  discard_watch_ = poller_->watch_descriptor(discard_timer_.get(), Poller::Trigger::kEdge, [this] {
    reconfigure_queues([this] { is_discarding_ = true; });
    callbacks_.on_readable();
  });
}

void Backend::destroy_queues() {
  is_discarding_ = false;
  is_awaiting_features_ = false;
  discard_watch_ = {};
  kick_watches_.clear();
  poll_watch_ = {};
  receive_queues_.destroy_queues();
  transmit_queues_.destroy_queues();
}

void Backend::end_session() {
  socket_watch_ = {};
  signal_obsolescence();
  session_->acknowledge_request(/*is_success=*/false);
  // Another process may hold a duplicate of the connection, from a handover that is under way.
  ::shutdown(session_->get_connection(), SHUT_RDWR);
  session_.reset();
  receive_queues_.forget_spread();
  watch_socket();
}

void Backend::report_error(const std::exception& error) {
  if (std::has_single_bit(++protocol_error_count_)) {
    spdlog::warn("{}: closing the vhost-user connection (error {}): {}", socket_path_.string(),
                 protocol_error_count_, error.what());
  }
}

bool Backend::are_queues_running() const {
  return session_ && session_->is_queue_running(kReceiveQueue) &&
         session_->is_queue_running(kTransmitQueue);
}

bool Backend::enable_notifications() { return transmit_queues_.enable_kicks(); }

void Backend::disable_notifications() { transmit_queues_.disable_kicks(); }

uint64_t Backend::mark_backlog() {
  if (transmit_queues_.empty()) {
    return 0;
  }
  const size_t pending_count = transmit_queues_.count_pending();
  if (pending_count >= session_->get_queue(kTransmitQueue).size * 3 / 4) {
    ++full_ring_count_;
  }
  return transmit_counters_.consumed_buffers + pending_count;
}

bool Backend::is_backlog_read(uint64_t token) const {
  return transmit_counters_.consumed_buffers >= token || transmit_queues_.is_drained();
}

size_t Backend::deliver_frames(std::span<const wire::Bytes> frames) {
  lock_with_spin(mutex_);
  const std::lock_guard lock(mutex_, std::adopt_lock);
  return receive_queues_.send_frames(frames);
}

size_t Backend::reserve_frames(std::span<const uint32_t> frame_sizes, uint8_t** buffers) {
  lock_with_spin(mutex_);
  const size_t count = receive_queues_.empty()
                           ? 0
                           : receive_queues_.get_queue(0).reserve_frames(frame_sizes, buffers);
  if (count == 0) {
    mutex_.unlock();
  }
  return count;
}

void Backend::commit_frames() {
  ReceiveQueue& queue = receive_queues_.get_queue(0);
  queue.disable_kicks();
  queue.commit_frames();
  queue.publish_used();
  mutex_.unlock();
}

bool Backend::request_space_notification() {
  const std::lock_guard lock(mutex_);
  is_waiting_for_space_ = true;
  return receive_queues_.enable_kicks();
}

void Backend::append_counters(std::vector<DeviceCounter>& counters) const {
  const std::lock_guard lock(mutex_);
  const QueueCounters& input = transmit_counters_;
  const QueueCounters& output = receive_counters_;
  add_counter(counters, "connections", connection_count_);
  add_counter(counters, "protocol_errors", protocol_error_count_);
  add_counter(counters, "corrupt_rings", input.corrupt_rings + output.corrupt_rings);
  add_counter(counters, "interrupts", input.interrupts + output.interrupts);
  add_counter(counters, "drop_invalid_buffer", input.invalid_buffers);
  add_counter(counters, "drop_oversize_frame", input.oversize_frames);
  add_counter(counters, "drop_disabled_queue", discarded_frame_count_);
  add_counter(counters, "drop_buffer_too_small", output.oversize_frames);
}

}  // namespace overlay::io::vhost
