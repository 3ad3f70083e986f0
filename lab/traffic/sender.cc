#include "lab/traffic/sender.h"

#include "lab/traffic/frame_builder.h"
#include "lab/traffic/record_file.h"

namespace overlay::traffic {
namespace {

/// A generator that is further behind cannot hold the rate, and skips frames.
constexpr Nanoseconds kMaxLag = kSecond;
/// Frames that share one clock reading and one flush.
constexpr uint32_t kSendBatchSize = 128;

}  // namespace

Sender::Sender(const Plan& plan, const ReferenceClock& clock)
    : plan_(plan), clock_(clock), states_(plan.channels.size()) {
  for (const Stream& stream : plan.streams) {
    paused_streams_.push_back(stream.is_paused);
  }
}

void Sender::start_vm(uint32_t vm, uint32_t host, GuestPort& port, Nanoseconds time) {
  for (const uint32_t channel : plan_.vms[vm].channels) {
    states_[channel].port = &port;
    states_[channel].driver = port.get_driver();
    states_[channel].transmission =
        &transmissions_.emplace_back(Transmission{{}, {}, channel, host});
    restart_channel(channel, time);
  }
}

void Sender::stop_vm(uint32_t vm) {
  for (const uint32_t channel : plan_.vms[vm].channels) {
    states_[channel].port = nullptr;
    ++states_[channel].generation;
  }
}

void Sender::set_stream_paused(uint32_t stream, bool is_paused) {
  if (paused_streams_[stream] == is_paused) {
    return;
  }
  paused_streams_[stream] = is_paused;
  for (const Channel& channel : plan_.channels) {
    if (channel.stream == stream) {
      restart_channel(channel.index, clock_.now());
    }
  }
}

void Sender::start_schedule(Nanoseconds origin) {
  if (origin_ != kNever) {
    throw common::InputError(fmt::format("the schedule already started at {}", origin_));
  }
  origin_ = origin;
  for (const Channel& channel : plan_.channels) {
    restart_channel(channel.index, origin);
  }
}

Nanoseconds Sender::get_next_due_time() const {
  const Nanoseconds time = timers_.empty() ? kNever : origin_ + timers_.top().due_time;
  return time <= stop_time_ ? time : kNever;
}

void Sender::send_due_frames() {
  const Nanoseconds now = clock_.now();
  const Nanoseconds horizon = std::min(now, stop_time_) - origin_;
  if (timers_.empty() || timers_.top().due_time > horizon) {
    return;
  }
  const Nanoseconds first_due_time = timers_.top().due_time;
  const Nanoseconds last_due_time = collect_due_bursts(horizon);
  for (const Burst& burst : due_bursts_) {
    if (virtio::NetDriver* driver = states_[burst.channel->index].driver) {
      driver->prefetch_transmit(burst.channel->burst_size);
    }
  }
  for (const Burst& burst : due_bursts_) {
    send_burst(burst, now);
  }
  for (GuestPort* port : unflushed_ports_) {
    port->flush();
  }
  unflushed_ports_.clear();
  // The clock is read again, because this thread may have lost its CPU before the flush.
  const Nanoseconds flush_time = clock_.now() - origin_;
  for (Nanoseconds time = first_due_time; time <= last_due_time;
       time += kLagInterval - time % kLagInterval) {
    record_lag(time, flush_time - time);
  }
}

void Sender::add_to_record(records::GuestRecord& record) const {
  record.set_origin_ns(origin_);
  record.set_stop_ns(stop_time_);
  record.mutable_max_lag_us()->Add(max_lag_us_.begin(), max_lag_us_.end());
  for (const Transmission& transmission : transmissions_) {
    records::Transmission& message = *record.add_transmissions();
    message.set_channel(transmission.channel);
    message.set_host(transmission.host);
    transmission.sent.encode(*message.mutable_sent());
    transmission.skipped.encode(*message.mutable_skipped());
  }
}

void Sender::restart_channel(uint32_t channel_index, Nanoseconds time) {
  const Channel& channel = plan_.channels[channel_index];
  ChannelState& state = states_[channel_index];
  ++state.generation;
  state.earliest_time = std::max(state.earliest_time, time);
  if (origin_ == kNever || state.port == nullptr ||
      (channel.stream != kNoIndex && paused_streams_[channel.stream])) {
    return;
  }
  state.next_burst =
      std::max(state.next_burst, channel.find_burst_at(state.earliest_time - origin_));
  if (const Nanoseconds due_time = channel.get_burst_time(state.next_burst);
      due_time < channel.stop_time) {
    timers_.push({due_time, channel_index, state.generation});
  }
}

Nanoseconds Sender::collect_due_bursts(Nanoseconds horizon) {
  due_bursts_.clear();
  Nanoseconds last_due_time = 0;
  uint32_t frame_count = 0;
  while (frame_count < kSendBatchSize && !timers_.empty() && timers_.top().due_time <= horizon) {
    Timer timer = timers_.top();
    timers_.pop();
    ChannelState& state = states_[timer.channel];
    if (timer.generation != state.generation) {
      continue;
    }
    __builtin_prefetch(state.driver);
    __builtin_prefetch(state.transmission);
    const Channel& channel = plan_.channels[timer.channel];
    due_bursts_.push_back({&channel, state.next_burst * channel.burst_size, timer.due_time});
    frame_count += channel.burst_size;
    last_due_time = timer.due_time;
    timer.due_time = channel.get_burst_time(++state.next_burst);
    if (timer.due_time < channel.stop_time) {
      timers_.push(timer);
    }
  }
  return last_due_time;
}

void Sender::send_burst(const Burst& burst, Nanoseconds now) {
  const Channel& channel = *burst.channel;
  ChannelState& state = states_[channel.index];
  const bool is_timely = now - origin_ - burst.due_time <= kMaxLag;
  const uint32_t end = burst.first_sequence + channel.burst_size;
  for (uint32_t sequence = burst.first_sequence; sequence < end; ++sequence) {
    if (is_timely && send_frame(channel, *state.port, sequence, now)) {
      state.transmission->sent.insert(sequence);
      ++sent_count_;
    } else {
      state.transmission->skipped.insert(sequence);
      ++skipped_count_;
    }
  }
  if (unflushed_ports_.empty() || unflushed_ports_.back() != state.port) {
    unflushed_ports_.push_back(state.port);
  }
}

bool Sender::send_frame(const Channel& channel, GuestPort& port, uint32_t sequence,
                        Nanoseconds now) {
  uint8_t* buffer = port.reserve_frame();
  if (buffer == nullptr) {
    return false;
  }
  const size_t size = build_frame(channel, sequence, now, buffer);
  if (is_split_by_guest(channel, sequence)) {
    const auto fragments = split_frame({buffer, size});
    return port.send(fragments[0]) && port.send(fragments[1]);
  }
  return port.commit_frame(size);
}

void Sender::record_lag(Nanoseconds due_time, Nanoseconds lag) {
  const size_t index = due_time / kLagInterval;
  if (index >= max_lag_us_.size()) {
    max_lag_us_.resize(index + 1);
  }
  max_lag_us_[index] = std::max<uint32_t>(max_lag_us_[index], lag / kMicrosecond + 1);
}

}  // namespace overlay::traffic
