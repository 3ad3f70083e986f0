#include "io/vhost/receive_queue.h"

#include "io/copy.h"
#include "io/vhost/interrupt.h"
#include "wire/inner_frame.h"

namespace overlay::io::vhost {
namespace {

using NetHeader = std::array<uint8_t, kNetHeaderSize>;

/// The limit keeps a guest with tiny buffers from demanding a fragment for every 8 bytes.
constexpr uint32_t kMinFragmentFrameSize = 576;
/// Ethernet with two VLAN tags, IPv4 with options, and the payload's rounding to 8 bytes.
constexpr uint32_t kMaxFragmentOverhead = 22 + 60 + 7;

constexpr NetHeader make_net_header(uint16_t buffer_count) {
  NetHeader header = {};
  header[kLegacyNetHeaderSize] = buffer_count & 0xFF;
  header[kLegacyNetHeaderSize + 1] = buffer_count >> 8;
  return header;
}

}  // namespace

ReceiveQueue::ReceiveQueue(const GuestMemory& memory, const QueueConfig& config, uint64_t features,
                           QueueCounters& counters, OversizeHandler on_oversize)
    : Virtqueue(memory, config, features, counters),
      can_merge_buffers_((features & kFeatureMergeableBuffers) != 0),
      kick_descriptor_(config.kick.get()),
      on_oversize_(std::move(on_oversize)) {}

size_t ReceiveQueue::reserve_frames(std::span<const uint32_t> frame_sizes, uint8_t** buffers) {
  const uint16_t first_index = next_index_;
  size_t count = reserve_in_place(frame_sizes, buffers);
  max_available_count_ = std::max<uint16_t>(max_available_count_, available_index_ - first_index);
  // Once a frame has needed the slow path, the rest of its batch takes it too.
  for (; count < frame_sizes.size() && next_index_ != available_index_ && !oversize_frame_ &&
         !is_paused_.load(std::memory_order_relaxed);
       ++count) {
    if (buffers[count] = reserve_chains(frame_sizes[count]); buffers[count] == nullptr) {
      break;
    }
  }
  return count;
}

size_t ReceiveQueue::reserve_in_place(std::span<const uint32_t> frame_sizes, uint8_t** buffers) {
  const size_t limit = count_available(frame_sizes.size());
  if (limit == 0 || is_logging_ || net_header_size_ != kNetHeaderSize) {
    return 0;
  }
  std::array<uint16_t, datapath::kBatchSize> heads;
  load_heads(limit, heads.data());
  const size_t first_index = next_index_;
  size_t count = 0;
  for (; count < limit; ++count) {
    const uint32_t size = kNetHeaderSize + frame_sizes[count];
    const uint16_t head = heads[count];
    const Descriptor descriptor = load_descriptor(descriptors_[head & index_mask_]);
    uint8_t* data = translate_buffer(descriptor.address, size);
    if (head > index_mask_ || descriptor.flags != kDescriptorWrite || descriptor.size < size ||
        data == nullptr) [[unlikely]] {
      break;
    }
    buffers[count] = data + kNetHeaderSize;
    prefetch_frame_head<Access::kWrite>(data + kNetHeaderSize, size - kNetHeaderSize);
    __builtin_prefetch(data);
    headers_[count] = data;
    write_used_element(first_index + count, head, size);
  }
  header_count_ = count;
  next_index_ += count;
  return count;
}

uint8_t* ReceiveQueue::reserve_chains(uint32_t frame_size) {
  if (arena_.is_full()) {
    return nullptr;
  }
  const size_t first_segment = segments_.size();
  const size_t max_buffer_count = can_merge_buffers_ ? index_mask_ + 1 : 1;
  size_t descriptor_budget = get_max_chain_length();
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
      if (buffer_count > 1 && descriptor_budget == 0) {
        break;  // The chain may be valid, and usable for the next frame.
      }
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
  const uint32_t max_frame_size = frame_size - std::min(remaining_size, frame_size);
  if (remaining_size > 0 && must_wait_for_fragment_buffers(frame_size, max_frame_size)) {
    return nullptr;
  }
  if (get_max_chain_length() - descriptor_budget > kMaxShortChainLength) {
    is_paused_ = true;
    signal_interrupt(kick_descriptor_);
  }
  uint8_t* frame = arena_.allocate_frame(frame_size);
  if (remaining_size > 0) {
    oversize_frame_ = {{frame, frame_size}, max_frame_size};
  } else {
    scattered_frames_.push_back({{frame, frame_size}, first_segment, buffer_count});
    next_index_ += buffer_count;
  }
  return frame;
}

bool ReceiveQueue::must_wait_for_fragment_buffers(uint32_t frame_size, uint32_t max_frame_size) {
  if (!on_oversize_ || max_frame_size < kMinFragmentFrameSize) {
    return false;
  }
  // The frame is not written yet, so its header size and its DF flag are unknown.
  const size_t buffer_count = std::min<size_t>(
      frame_size / (max_frame_size - kMaxFragmentOverhead) + 1, max_available_count_);
  // The fragments also need space in `arena_`, which the next batch starts with empty.
  return !scattered_frames_.empty() || count_available(buffer_count) < buffer_count;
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

bool ReceiveQueue::reserve_fragments(OversizeFrame oversize) {
  if (oversize.max_frame_size < kMinFragmentFrameSize || !wire::is_fragmentable(oversize.frame)) {
    return false;
  }
  bool is_complete = true;
  wire::fragment_ipv4(oversize.frame, oversize.max_frame_size, [&](wire::Bytes fragment) {
    uint8_t* buffer = is_complete ? reserve_chains(fragment.size()) : nullptr;
    is_complete = buffer != nullptr && !std::exchange(oversize_frame_, std::nullopt);
    if (is_complete) {
      copy_bytes(buffer, fragment);
    }
  });
  return is_complete;
}

void ReceiveQueue::commit_frames() {
  if (const auto oversize = std::exchange(oversize_frame_, std::nullopt);
      oversize && !(on_oversize_ && reserve_fragments(*oversize))) [[unlikely]] {
    ++counters_.oversize_frames;
    counters_.discards.add_frame(oversize->frame.size());
    if (on_oversize_) {
      on_oversize_(oversize->frame, oversize->max_frame_size);
    }
  }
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
