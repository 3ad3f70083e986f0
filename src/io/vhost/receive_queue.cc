#include "io/vhost/receive_queue.h"

#include "io/copy.h"

namespace overlay::io::vhost {
namespace {

using NetHeader = std::array<uint8_t, kNetHeaderSize>;

constexpr NetHeader make_net_header(uint16_t buffer_count) {
  NetHeader header = {};
  header[kLegacyNetHeaderSize] = buffer_count & 0xFF;
  header[kLegacyNetHeaderSize + 1] = buffer_count >> 8;
  return header;
}

}  // namespace

ReceiveQueue::ReceiveQueue(const GuestMemory& memory, const QueueConfig& config, uint64_t features,
                           QueueCounters& counters)
    : Virtqueue(memory, config, features, counters),
      can_merge_buffers_((features & kFeatureMergeableBuffers) != 0) {}

size_t ReceiveQueue::reserve_frames(std::span<const uint32_t> frame_sizes, uint8_t** buffers) {
  const bool can_write_in_place = !is_logging_ && net_header_size_ == kNetHeaderSize;
  count_available(frame_sizes.size());
  size_t count = 0;
  for (; count < frame_sizes.size() && next_index_ != available_index_; ++count) {
    const uint32_t size = kNetHeaderSize + frame_sizes[count];
    const uint16_t head = load_head(next_index_);
    const Descriptor descriptor = load_descriptor(descriptors_[head & index_mask_]);
    uint8_t* data = cached_range_.translate_buffer(descriptor.address, size);
    if (can_write_in_place && head <= index_mask_ && descriptor.flags == kDescriptorWrite &&
        descriptor.size >= size && data != nullptr) [[likely]] {
      buffers[count] = data + kNetHeaderSize;
      prefetch_buffer<Access::kWrite>(buffers[count], frame_sizes[count]);
      __builtin_prefetch(data);
      headers_[header_count_++] = data;
      write_used_element(next_index_++, head, size);
    } else if (buffers[count] = reserve_chains(frame_sizes[count]); buffers[count] == nullptr) {
      break;
    }
  }
  return count;
}

uint8_t* ReceiveQueue::reserve_chains(uint32_t frame_size) {
  if (arena_.is_full()) {
    return nullptr;
  }
  const size_t first_segment = segments_.size();
  const size_t max_buffer_count = can_merge_buffers_ ? index_mask_ + 1 : 1;
  size_t descriptor_budget = kMaxDescriptorsPerFrame;
  uint32_t remaining_size = net_header_size_ + frame_size;
  uint16_t buffer_count = 0;
  while (remaining_size > 0 && buffer_count < max_buffer_count && descriptor_budget > 0) {
    if (count_available(buffer_count + 1) <= buffer_count) {
      return nullptr;
    }
    const uint16_t index = next_index_ + buffer_count++;
    const uint16_t head = load_head(index);
    size_t segment_index = segments_.size();
    if (!append_chain(head, kDescriptorWrite, descriptor_budget)) {
      mark_corrupt();
      return nullptr;
    }
    uint32_t written_size = 0;
    for (; segment_index < segments_.size(); ++segment_index) {
      written_size += std::min(segments_[segment_index].size, remaining_size - written_size);
    }
    write_used_element(index, head, written_size);
    remaining_size -= written_size;
  }
  uint8_t* frame = arena_.allocate_frame(frame_size);
  if (remaining_size > 0) {
    ++counters_.oversize_frames;
  } else {
    scattered_frames_.push_back({{frame, frame_size}, first_segment, buffer_count});
    next_index_ += buffer_count;
  }
  return frame;
}

void ReceiveQueue::scatter_frame(const ScatteredFrame& scattered) {
  const NetHeader header = make_net_header(scattered.buffer_count);
  const Segment* segment = &segments_[scattered.first_segment];
  size_t offset = 0;
  for (wire::Bytes source : {wire::Bytes(header).first(net_header_size_), scattered.frame}) {
    while (!source.empty()) {
      if (offset == segment->size) {
        ++segment;
        offset = 0;
      }
      const size_t size = std::min(source.size(), segment->size - offset);
      copy_bytes(segment->data + offset, source.first(size));
      if (is_logging_) {
        memory_.log_write(segment->guest_address + offset, size);
      }
      source = source.subspan(size);
      offset += size;
    }
  }
}

void ReceiveQueue::commit_frames() {
  // A header can have a cache line to itself, which stays shared with the guest if not written.
  static constexpr NetHeader kHeader = make_net_header(1);
  for (uint8_t* header : std::span(headers_).first(header_count_)) {
    if (std::memcmp(header, kHeader.data(), kHeader.size()) != 0) {
      std::memcpy(header, kHeader.data(), kHeader.size());
    }
  }
  for (const ScatteredFrame& scattered : scattered_frames_) {
    scatter_frame(scattered);
  }
  header_count_ = 0;
  scattered_frames_.clear();
  segments_.clear();
  arena_.clear();
  publish_used();
}

}  // namespace overlay::io::vhost
