#include "lab/traffic/guest_set.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/strings/escaping.h>

#include "lab/traffic/frame_builder.h"
#include "lab/traffic/poller.h"

namespace overlay::traffic {
namespace {

constexpr Nanoseconds kMinRetryInterval = 5 * kMillisecond;
constexpr Nanoseconds kMaxRetryInterval = 100 * kMillisecond;
/// After this long, a detach no longer waits for a backend that is paused.
constexpr Nanoseconds kStopTimeout = 2 * kSecond;
/// Fits the largest too-big message and an ordinary broadcast.
constexpr uint32_t kMinBufferSize = 1514;

/// While the generator polls, a guest gets interrupts again only after this long without a frame.
constexpr Nanoseconds kPollLingerTime = 100 * kMillisecond;
constexpr size_t kPrefetchGroupSize = 64;
constexpr size_t kMaxBatchesPerPoll = 8;

/// Faster guests would touch all their receive buffers in the first seconds of the run, and their
/// transmit buffers in the first stall. Those page faults would prolong the stall.
constexpr double kPrefaultFps = 30;
/// Limits a guest's prefaulted transmit buffers to 16,384.
constexpr double kMaxPrefaultFps = 10'000;

struct QueueSizing {
  /// The queue holds the guest's traffic for this long.
  double seconds;
  uint32_t minimum;
  uint32_t maximum;
};
/// Transmit buffers are used as a stack. Receive buffers are all used in turn.
constexpr QueueSizing kTransmitSizing = {1.0, 256, 32768};
constexpr QueueSizing kReceiveSizing = {0.05, 64, 4096};

uint32_t get_queue_size(const QueueSizing& sizing, double fps, uint32_t burst_frame_count) {
  return std::bit_ceil(static_cast<uint32_t>(std::clamp<double>(
      fps * sizing.seconds + 2.0 * burst_frame_count, sizing.minimum, sizing.maximum)));
}

}  // namespace

GuestSet::GuestSet(const Plan& plan, const ReferenceClock& clock, Sender& sender,
                   Receiver& receiver, int epoll_descriptor, bool use_hugepages)
    : plan_(plan),
      clock_(clock),
      sender_(sender),
      receiver_(receiver),
      epoll_descriptor_(epoll_descriptor),
      use_hugepages_(use_hugepages),
      guests_(plan.vms.size()),
      transmit_loads_(plan.vms.size()),
      receive_loads_(plan.vms.size()) {
  for (const Channel& channel : plan.channels) {
    const auto add_load = [&](Load& load) {
      load.fps += channel.get_fps();
      load.burst_frame_count = std::max(load.burst_frame_count, channel.burst_size);
    };
    add_load(transmit_loads_[channel.source_vm]);
    if (channel.destination_vm != kNoIndex) {
      add_load(receive_loads_[channel.destination_vm]);
      continue;
    }
    for (const uint32_t vm : plan.networks[plan.vms[channel.source_vm].network].vms) {
      add_load(receive_loads_[vm]);
    }
  }
}

void GuestSet::attach_guest(const Json& port) {
  reject_unknown_keys(
      port, "a port",
      {"vm", "host", "socket", "tap", "process", "interface", "namespace", "state"});
  const uint32_t vm = plan_.vm_names.get_index(port.at("vm"));
  const uint32_t host = plan_.host_names.get_index(port.at("host"));
  Guest& guest = guests_[vm];
  if (guest.port) {
    throw common::InputError(fmt::format("VM '{}' is already attached", plan_.vms[vm].name));
  }
  records::GuestState state;
  std::string state_bytes;
  if (!absl::Base64Unescape(port.value("state", ""), &state_bytes) ||
      !state.ParseFromString(state_bytes)) {
    throw common::InputError("state is not the reply of a detach");
  }
  guest.port = open_port(vm, port, state);
  guest.driver = guest.port->get_driver();
  guest.host = host;
  guest.is_stalled = guest.has_connected = false;
  guest.is_moved = port.contains("state");
  guest.resume_time = state.resume_ns();
  guest.detach_time = kNever;
  ++attached_count_;
  attached_fps_ += transmit_loads_[vm].fps + receive_loads_[vm].fps;
  receiver_.import_vm(state);
  if (guest.driver != nullptr) {
    on_socket_ready(vm);
    return;
  }
  on_frames_ready(vm);
  for (const std::string& frame : state.unsent_frames()) {
    guest.port->send({reinterpret_cast<const uint8_t*>(frame.data()), frame.size()});
  }
  start_sending(vm);
}

void GuestSet::begin_detach(uint32_t vm) {
  Guest& guest = get_attached_guest(vm);
  sender_.stop_vm(vm);
  guest.detach_time = clock_.now();
  if (virtio::NetDriver* driver = guest.driver) {
    driver->begin_stop();
  }
}

std::optional<std::string> GuestSet::try_finish_detach(uint32_t vm) {
  Guest& guest = get_attached_guest(vm);
  virtio::NetDriver* driver = guest.driver;
  const bool is_backend_silent = driver != nullptr && !driver->is_stopped();
  if (is_backend_silent) {
    if (clock_.now() < guest.detach_time + kStopTimeout) {
      return std::nullopt;
    }
    driver->force_stop();
  }
  while (receive_batch(vm) > 0) {
  }
  records::GuestState state;
  state.set_resume_ns(guest.detach_time + 1);
  receiver_.export_vm(vm, state);
  if (driver != nullptr) {
    virtio::RingSnapshot snapshot = driver->take_snapshot();
    // A paused backend still maps the ring and sends its frames when it resumes.
    if (is_backend_silent) {
      snapshot.unsent_frames.clear();
    }
    state.set_receive_position(snapshot.receive_position);
    state.set_transmit_position(snapshot.transmit_position);
    for (const auto& frame : snapshot.unsent_frames) {
      state.add_unsent_frames(frame.data(), frame.size());
    }
  }
  overflow_count_ += plan_.vms[vm].is_flooded ? 0 : guest.port->take_overflow_count();
  guest.port.reset();
  guest.driver = nullptr;
  --attached_count_;
  attached_fps_ -= transmit_loads_[vm].fps + receive_loads_[vm].fps;
  return absl::Base64Escape(state.SerializeAsString());
}

void GuestSet::set_stalled(uint32_t vm, bool is_stalled) {
  get_attached_guest(vm).is_stalled = is_stalled;
  on_frames_ready(vm);
}

void GuestSet::on_frames_ready(uint32_t vm) {
  Guest& guest = guests_[vm];
  if (guest.port && !guest.is_readable) {
    guest.is_readable = true;
    guest.port->set_interrupts_enabled(false);
    readable_vms_.push_back(vm);
  }
}

void GuestSet::on_socket_ready(uint32_t vm) {
  Guest& guest = guests_[vm];
  if (guest.driver == nullptr) {
    return;
  }
  virtio::NetDriver& driver = *guest.driver;
  driver.service_connection();
  if (driver.is_running()) {
    if (!guest.has_connected) {
      start_sending(vm);
    }
    // A backend that crashed may have delivered frames without an interrupt.
    on_frames_ready(vm);
  } else if (!guest.is_connecting) {
    guest.is_connecting = true;
    guest.retry_interval = kMinRetryInterval;
    guest.retry_time = clock_.now() + kMinRetryInterval;
    next_retry_time_ = std::min(next_retry_time_, guest.retry_time);
    connecting_vms_.push_back(vm);
    on_frames_ready(vm);
  }
}

void GuestSet::poll_guests(bool is_polling) {
  const Nanoseconds now = clock_.now();
  const Nanoseconds linger_time = is_polling ? kPollLingerTime : 0;
  has_backlog_ = false;
  for (size_t first = 0; first < readable_vms_.size(); first += kPrefetchGroupSize) {
    poll_group(std::span(readable_vms_)
                   .subspan(first, std::min(kPrefetchGroupSize, readable_vms_.size() - first)),
               now);
  }
  std::erase_if(readable_vms_, [&](uint32_t vm) {
    Guest& guest = guests_[vm];
    if (guest.port && !guest.is_stalled) {
      if (guest.driver != nullptr && now - guest.last_receive_time < linger_time) {
        return false;
      }
      guest.port->set_interrupts_enabled(true);
      if (receive_batch(vm) > 0) {
        guest.port->set_interrupts_enabled(false);
        has_backlog_ = true;
        return false;
      }
    }
    guest.is_readable = false;
    return true;
  });
  has_backlog_ |= !is_polling && !readable_vms_.empty();
  if (next_retry_time_ != kNever && clock_.now() >= next_retry_time_) {
    retry_connections();
  }
}

size_t GuestSet::count_connected() const {
  return std::ranges::count_if(guests_, [](const Guest& guest) {
    return guest.port && (guest.driver == nullptr || guest.driver->is_running());
  });
}

void GuestSet::add_to_record(records::GuestRecord& record) {
  for (uint32_t vm = 0; vm < guests_.size(); ++vm) {
    if (const Guest& guest = guests_[vm]; guest.port) {
      while (receive_batch(vm) == kReceiveBatchSize) {
      }
      overflow_count_ += plan_.vms[vm].is_flooded ? 0 : guest.port->take_overflow_count();
      if (!guest.has_connected) {
        record.add_unconnected_vms(vm);
      }
    }
  }
  record.set_overflow_count(overflow_count_);
}

GuestSet::Guest& GuestSet::get_attached_guest(uint32_t vm) {
  if (!guests_[vm].port) {
    throw common::InputError(fmt::format("VM '{}' is not attached", plan_.vms[vm].name));
  }
  return guests_[vm];
}

std::unique_ptr<GuestPort> GuestSet::open_port(uint32_t vm, const Json& port,
                                               const records::GuestState& state) const {
  const uint64_t receive_token = make_token(EventSource::kGuestFrames, vm);
  if (port.contains("process")) {
    return open_shared_tap_port(
        port["process"], {.epoll_descriptor = epoll_descriptor_, .receive_token = receive_token});
  }
  if (!port.contains("socket")) {
    const bool is_tap = port.contains("tap");
    const DevicePortConfig config = {port.at("namespace").get<std::string>(),
                                     port.at(is_tap ? "tap" : "interface"), epoll_descriptor_,
                                     receive_token};
    return is_tap ? open_tap_port(config) : open_packet_port(config);
  }
  const Load& transmit = transmit_loads_[vm];
  const Load& receive = receive_loads_[vm];
  virtio::NetDriverConfig config = {
      .socket_path = port["socket"].get<std::string>(),
      .receive_queue_size = get_queue_size(kReceiveSizing, receive.fps, receive.burst_frame_count),
      .transmit_queue_size =
          get_queue_size(kTransmitSizing, transmit.fps, transmit.burst_frame_count),
      .max_frame_size = std::max(plan_.max_frame_size, kMinBufferSize),
      .use_hugepages = use_hugepages_,
      // Prefaulting would lengthen the downtime of a move.
      .prefaults_receive_buffers = receive.fps >= kPrefaultFps && !port.contains("state"),
      .prefaults_transmit_buffers = transmit.fps >= kPrefaultFps &&
                                    transmit.fps <= kMaxPrefaultFps && !port.contains("state"),
      .epoll_descriptor = epoll_descriptor_,
      .receive_token = receive_token,
      .socket_token = make_token(EventSource::kGuestSocket, vm),
      .snapshot = {static_cast<uint16_t>(state.receive_position()),
                   static_cast<uint16_t>(state.transmit_position())}};
  for (const std::string& frame : state.unsent_frames()) {
    config.snapshot.unsent_frames.emplace_back(frame.begin(), frame.end());
  }
  return open_vhost_user_port(config);
}

void GuestSet::start_sending(uint32_t vm) {
  Guest& guest = guests_[vm];
  guest.has_connected = true;
  if (guest.is_moved) {
    guest.port->send(build_announcement(plan_.vms[vm].mac));
    guest.port->flush();
  }
  sender_.start_vm(vm, guest.host, *guest.port, std::max(clock_.now(), guest.resume_time));
}

void GuestSet::poll_group(std::span<const uint32_t> vms, Nanoseconds now) {
  for (const uint32_t vm : vms) {
    if (guests_[vm].driver != nullptr) {
      guests_[vm].driver->prefetch_receive_ring();
    }
  }
  absl::InlinedVector<uint32_t, kPrefetchGroupSize> ready_vms;
  for (const uint32_t vm : vms) {
    const Guest& guest = guests_[vm];
    if (guest.port && !guest.is_stalled &&
        (guest.driver == nullptr || guest.driver->prefetch_received_frames())) {
      ready_vms.push_back(vm);
    }
  }
  for (const uint32_t vm : ready_vms) {
    guests_[vm].last_receive_time = now;
    size_t batch_count = 1;
    while (receive_batch(vm) == kReceiveBatchSize && batch_count < kMaxBatchesPerPoll) {
      ++batch_count;
    }
    has_backlog_ |= batch_count == kMaxBatchesPerPoll;
  }
}

void GuestSet::retry_connections() {
  const Nanoseconds now = clock_.now();
  next_retry_time_ = kNever;
  // A rack without power has hundreds of guests, whose attempts would delay all sending. So a host
  // gets one failed attempt per round, and its guests take turns.
  absl::flat_hash_set<uint32_t> failed_hosts;
  std::erase_if(connecting_vms_, [&](uint32_t vm) {
    Guest& guest = guests_[vm];
    const virtio::NetDriver* driver = guest.driver;
    if (driver == nullptr || driver->is_running()) {
      guest.is_connecting = false;
      return true;
    }
    if (guest.retry_time <= now && driver->is_disconnected() &&
        !failed_hosts.contains(guest.host)) {
      guest.retry_interval = std::min(guest.retry_interval * 5 / 4, kMaxRetryInterval);
      guest.retry_time = now + guest.retry_interval;
      on_socket_ready(vm);
      if (driver->is_disconnected()) {
        failed_hosts.insert(guest.host);
      }
    }
    next_retry_time_ =
        std::min(next_retry_time_, std::max(guest.retry_time, now + kMinRetryInterval));
    return false;
  });
}

size_t GuestSet::receive_batch(uint32_t vm) {
  GuestPort& port = *guests_[vm].port;
  std::array<wire::Bytes, kReceiveBatchSize> frames;
  const size_t count = port.receive(frames);
  if (count > 0) {
    const Nanoseconds now = clock_.now();
    for (const wire::Bytes frame : std::span(frames).first(count)) {
      receiver_.handle_frame(vm, frame, now);
    }
    port.release();
  }
  return count;
}

}  // namespace overlay::traffic
