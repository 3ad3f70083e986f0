#include "io/vhost/transmit_queue.h"

#include "datapath/port.h"
#include "io/copy.h"

namespace overlay::io::vhost {

TransmitQueue::TransmitQueue(const GuestMemory& memory, const QueueConfig& config,
                             uint64_t features, QueueCounters& counters, size_t max_frame_size)
    : Virtqueue(memory, config, features, counters), max_frame_size_(max_frame_size) {
  complete_interrupted_batch();
  count_pending();  // The first look, for is_drained().
}

void TransmitQueue::complete_interrupted_batch() {
  const uint16_t count = load_once(get_consumed_index()) - used_index_;
  // Another backend leaves an arbitrary value in the field, so check that the record is ours.
  bool is_recorded = count <= datapath::kBatchSize && count_available(count) == count;
  for (uint16_t offset = 0; is_recorded && offset < count; ++offset) {
    const uint16_t index = used_index_ + offset;
    is_recorded = load_once(get_used_element(index).head) == load_head(index);
  }
  if (is_recorded) {
    next_index_ += count;
    publish_used();
  }
  store_once(get_consumed_index(), next_index_);
}

size_t TransmitQueue::read_frames(std::span<wire::Bytes> frames) {
  const size_t buffer_count = count_available(std::min(frames.size(), datapath::kBatchSize));
  if (buffer_count == 0) {
    return 0;
  }
  arena_.clear();
  batch_descriptor_count_ = 0;
  const uint32_t min_buffer_size = net_header_size_ + wire::kEthernetHeaderSize;
  const uint32_t size_range = max_frame_size_ - wire::kEthernetHeaderSize;
  const uint16_t end_index = next_index_ + buffer_count;
  size_t frame_count = 0;
  uint16_t index = next_index_;
  std::array<uint16_t, datapath::kBatchSize> heads;
  load_heads(buffer_count, heads.data());
  for (const uint16_t* next_head = heads.data(); index != end_index; ++index) {
    const uint16_t head = *next_head++;
    const Descriptor descriptor = load_descriptor(descriptors_[head & index_mask_]);
    const uint8_t* data = translate_buffer(descriptor.address, descriptor.size);
    if (head <= index_mask_ && descriptor.flags == 0 && data != nullptr &&
        descriptor.size - min_buffer_size <= size_range) [[likely]] {
      const wire::Bytes frame(data + net_header_size_, descriptor.size - net_header_size_);
      prefetch_frame_head<Access::kRead>(frame.data(), frame.size());
      frames[frame_count++] = frame;
    } else if (arena_.is_full() || batch_descriptor_count_ >= kMaxDescriptorsPerBatch) {
      break;
    } else {
      const wire::Bytes frame = read_chain(head);
      if (is_copying()) {
        break;
      }
      if (!frame.empty()) {
        frames[frame_count++] = frame;
      }
    }
    write_used_element(index, head, 0);
  }
  counters_.consumed_buffers += static_cast<uint16_t>(index - next_index_);
  next_index_ = index;
  __atomic_store_n(&get_consumed_index(), index, __ATOMIC_RELEASE);
  if (frame_count == 0) {
    publish_used();
  }
  return frame_count;
}

wire::Bytes TransmitQueue::read_chain(uint16_t head) {
  if (is_copying()) {
    return continue_copy();
  }
  segments_.clear();
  size_t descriptor_budget = get_max_chain_length();
  const bool is_valid = append_chain(head, 0, descriptor_budget);
  batch_descriptor_count_ += get_max_chain_length() - descriptor_budget;
  if (!is_valid) {
    ++counters_.invalid_buffers;
    return {};
  }
  uint32_t remaining_header_size = net_header_size_;
  uint64_t frame_size = 0;
  for (Segment& segment : segments_) {
    const uint32_t skipped_size = std::min(segment.size, remaining_header_size);
    remaining_header_size -= skipped_size;
    segment.data += skipped_size;
    segment.size -= skipped_size;
    frame_size += segment.size;
  }
  if (frame_size < wire::kEthernetHeaderSize || frame_size > max_frame_size_) {
    ++(frame_size > max_frame_size_ ? counters_.oversize_frames : counters_.invalid_buffers);
    return {};
  }
  if (segments_.back().size == frame_size) {
    prefetch_frame_head<Access::kRead>(segments_.back().data, frame_size);
    return {segments_.back().data, frame_size};
  }
  if (segments_.size() > kMaxDescriptorsPerBatch) {
    copied_frame_.clear();
    return continue_copy();
  }
  uint8_t* frame = arena_.allocate_frame(frame_size);
  uint8_t* output = frame;
  for (const Segment& segment : segments_) {
    output = copy_bytes(output, {segment.data, segment.size});
  }
  return {frame, frame_size};
}

wire::Bytes TransmitQueue::continue_copy() {
  // `copied_frame_` holds one frame, so no other chain may follow in this batch.
  batch_descriptor_count_ = kMaxDescriptorsPerBatch;
  const size_t count = std::min(segments_.size() - copied_segment_count_, kMaxDescriptorsPerBatch);
  for (const Segment& segment : std::span(segments_).subspan(copied_segment_count_, count)) {
    copied_frame_.insert(copied_frame_.end(), segment.data, segment.data + segment.size);
  }
  copied_segment_count_ = (copied_segment_count_ + count) % segments_.size();
  return is_copying() ? wire::Bytes() : wire::Bytes(copied_frame_);
}

}  // namespace overlay::io::vhost
