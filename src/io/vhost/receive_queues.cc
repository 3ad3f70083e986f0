#include "io/vhost/receive_queues.h"

namespace overlay::io::vhost {
namespace {

using namespace std::chrono_literals;

/// A driver may never read a queue again that it has disabled.
constexpr protocol::Duration kReadTimeout = 1s;
/// For a driver that polls, and does not show how far it has read.
constexpr protocol::Duration kPollingReadTimeout = 10ms;
/// All senders share the entries, which only a datagram's own fragments need.
constexpr datapath::VmKey kFragmentSource = {};

}  // namespace

void ReceiveQueues::create_queues(Session& session, QueueCounters& counters,
                                  const ReceiveQueue::OversizeHandler& on_oversize) {
  enabled_count_ = session.count_enabled_pairs();
  full_queue_index_ = 0;
  for (uint32_t index = kReceiveQueue; index < session.get_queue_count(); index += kQueuesPerPair) {
    QueueConfig& config = session.get_queue(index);
    Entry& entry = entries_.emplace_back(Entry{.config = &config});
    if (session.is_queue_started(index)) {
      Virtqueue::apply_base_index(session.get_memory(), config);
      entry.queue = std::make_unique<ReceiveQueue>(session.get_memory(), config,
                                                   session.get_features(), counters, on_oversize);
    }
  }
}

void ReceiveQueues::destroy_queues() {
  for (const Entry& entry : entries_) {
    if (entry.queue) {
      entry.config->base_index = entry.queue->get_position();
    }
  }
  entries_.clear();
  wait_start_time_.reset();
}

size_t ReceiveQueues::send_frames(std::span<const wire::Bytes> frames) {
  if (entries_.empty() || (spread_count_ != enabled_count_ && !follow_queue_count())) [[unlikely]] {
    return 0;
  }
  size_t sent_count = 0;
  if (spread_count_ == 1) {
    sent_count = get_queue(0).send_frames(frames);
  } else {
    for (size_t end = 0; sent_count == end && end < frames.size();) {
      end = std::min(frames.size(), end + datapath::kBatchSize);
      sent_count += spread_frames(frames.subspan(sent_count, end - sent_count));
    }
  }
  for (const Entry& entry : std::span(entries_).first(sent_count != 0 ? spread_count_ : 0)) {
    if (entry.queue) {
      entry.queue->disable_kicks();
      entry.queue->publish_used();
    }
  }
  return sent_count;
}

bool ReceiveQueues::follow_queue_count() {
  const protocol::Time now = std::chrono::steady_clock::now();
  wait_start_time_ = wait_start_time_.value_or(now);
  const protocol::Duration wait_duration = now - *wait_start_time_;
  const auto has_unread_frames = [&](const Entry& entry) {
    using enum ReceiveQueue::ReadProgress;
    const auto progress = entry.queue ? entry.queue->get_read_progress() : kComplete;
    return progress != kComplete &&
           wait_duration < (progress == kUnknown ? kPollingReadTimeout : kReadTimeout);
  };
  if (std::ranges::any_of(
          std::span(entries_).first(std::min<size_t>(spread_count_, entries_.size())),
          has_unread_frames)) {
    return false;
  }
  spread_count_ = enabled_count_;
  return true;
}

size_t ReceiveQueues::select_queue(wire::Bytes frame) {
  const wire::FlowInfo flow = wire::classify_flow(frame);
  const uint32_t hash =
      flow.part == wire::FlowInfo::Part::kWhole
          ? flow.hash
          : fragments_.get_flow_hash(kFragmentSource, flow, std::chrono::steady_clock::now());
  return uint64_t{hash} * spread_count_ >> 32;
}

size_t ReceiveQueues::spread_frames(std::span<const wire::Bytes> frames) {
  std::array<uint8_t, datapath::kBatchSize> queue_indexes;
  std::array<uint8_t, kMaxQueuePairCount> frame_counts = {};
  for (size_t index = 0; index < frames.size(); ++index) {
    queue_indexes[index] = select_queue(frames[index]);
    ++frame_counts[queue_indexes[index]];
  }
  for (size_t index = 0; index < spread_count_; ++index) {
    if (entries_[index].queue) {
      entries_[index].queue->prefetch_buffers(frame_counts[index]);
    }
  }
  // A long chain pauses the whole device, or else a batch could take one on every queue.
  bool is_paused = std::ranges::any_of(
      entries_, [](const Entry& entry) { return entry.queue && entry.queue->is_paused(); });
  size_t sent_count = 0;
  for (size_t end = 0; !is_paused && sent_count == end && end < frames.size();) {
    const uint8_t queue_index = queue_indexes[end];
    while (end < frames.size() && queue_indexes[end] == queue_index) {
      ++end;
    }
    // After a migration, QEMU enables all queues and then starts them one by one.
    if (ReceiveQueue* queue = entries_[queue_index].queue.get()) {
      sent_count += queue->send_frames(frames.subspan(sent_count, end - sent_count));
      full_queue_index_ = queue_index;
      is_paused = queue->is_paused();
    }
  }
  return sent_count;
}

bool ReceiveQueues::enable_kicks() {
  return entries_.empty() || get_queue(full_queue_index_).enable_kicks();
}

void ReceiveQueues::send_interrupts() {
  for (const Entry& entry : entries_) {
    if (entry.queue) {
      entry.queue->send_interrupt();
    }
  }
}

std::string ReceiveQueues::export_position() const {
  state::VhostPosition position;
  position.set_receive_queue_count(spread_count_);
  for (const auto& datagram : fragments_.get_datagrams(kFragmentSource)) {
    position.add_datagram_keys(datagram.key);
    position.add_flow_hashes(datagram.flow_hash);
  }
  return position.SerializeAsString();
}

void ReceiveQueues::import_position(const std::string& position) {
  state::VhostPosition state;
  if (!state.ParseFromString(position) || state.datagram_keys_size() != state.flow_hashes_size()) {
    throw std::runtime_error("the exported position of a vhost-user port is malformed");
  }
  spread_count_ = state.receive_queue_count();
  for (int index = 0; index < state.datagram_keys_size(); ++index) {
    fragments_.add_datagram(kFragmentSource, {state.datagram_keys(index), state.flow_hashes(index)},
                            std::chrono::steady_clock::now());
  }
}

}  // namespace overlay::io::vhost
