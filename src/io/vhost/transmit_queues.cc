#include "io/vhost/transmit_queues.h"

#include <algorithm>

namespace overlay::io::vhost {

size_t TransmitQueues::Entry::count_round_buffers() const {
  // A faulty guest can take buffers back.
  return std::min<size_t>(static_cast<uint16_t>(round_end_index - queue.get_next_index()),
                          queue.count_known_pending());
}

void TransmitQueues::create_queues(Session& session) {
  const uint32_t pair_count = session.get_queue_count() / kQueuesPerPair;
  session_ = &session;
  entries_.reserve(pair_count);
  for (uint32_t step = 0; step < pair_count; ++step) {
    const uint32_t pair_index = session.has_pair_count_decreased() ? pair_count - 1 - step : step;
    const uint32_t index = pair_index * kQueuesPerPair + kTransmitQueue;
    if (session.is_queue_started(index)) {
      QueueConfig& config = session.get_queue(index);
      Virtqueue::apply_base_index(session.get_memory(), config);
      entries_.push_back({{session.get_memory(), config, session.get_features(), counters_,
                           max_frame_size_, batch_},
                          config});
    }
  }
}

void TransmitQueues::destroy_queues() {
  for (Entry& entry : entries_) {
    entry.config.base_index = entry.queue.get_position();
  }
  entries_.clear();
}

void TransmitQueues::start_round() {
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    entry->round_end_index = entry->queue.get_next_index() + entry->queue.count_pending();
  }
  // The front end has sent the requests of a change before the guest moves a flow, but need not
  // have waited for their replies.
  if (std::ranges::count_if(entries_, &Entry::count_round_buffers) > 1 &&
      session_->has_unread_input()) {
    for (Entry& entry : entries_) {
      entry.round_end_index = entry.queue.get_next_index();
    }
  }
}

size_t TransmitQueues::read_round(std::span<wire::Bytes> frames) {
  if (std::ranges::none_of(entries_, &Entry::count_round_buffers)) {
    start_round();
  }
  frames = frames.first(std::min(frames.size(), datapath::kBatchSize));
  size_t count = 0;
  for (Entry& entry : entries_) {
    count += entry.queue.read_frames(frames.subspan(count), entry.count_round_buffers());
    if (entry.count_round_buffers() != 0) {
      break;
    }
  }
  return count;
}

bool TransmitQueues::enable_kicks() {
  return std::ranges::all_of(entries_, [](Entry& entry) {
    return entry.queue.enable_kicks() && entry.queue.count_pending() == 0;
  });
}

void TransmitQueues::disable_kicks() {
  for (Entry& entry : entries_) {
    entry.queue.disable_kicks();
  }
}

void TransmitQueues::send_interrupts() {
  for (Entry& entry : entries_) {
    entry.queue.send_interrupt();
  }
}

size_t TransmitQueues::count_pending() {
  size_t count = 0;
  for (Entry& entry : entries_) {
    count += entry.queue.count_pending();
  }
  return count;
}

bool TransmitQueues::is_drained() const {
  return std::ranges::all_of(
      entries_, [](const Entry& entry) { return entry.queue.count_known_pending() == 0; });
}

}  // namespace overlay::io::vhost
