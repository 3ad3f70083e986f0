#include "io/vhost/receive_queue.h"

#include "io/frame_writer.h"
#include "io/vhost/interrupt.h"
#include "wire/inner_frame.h"

namespace overlay::io::vhost {
namespace {

using wire::offload::coalesce_frames;
using wire::offload::CoalescedPacket;

struct NetHeader {
  wire::offload::OffloadHeader offload;
  uint16_t buffer_count = 1;
};
static_assert(sizeof(NetHeader) == kNetHeaderSize);

constexpr size_t kPrefetchedBufferCount = 8;
/// The limit keeps a guest with tiny buffers from demanding a fragment for every 8 bytes.
constexpr uint32_t kMinFragmentFrameSize = 576;
/// Ethernet with two VLAN tags, IPv4 with options, and the payload's rounding to 8 bytes.
constexpr uint32_t kMaxFragmentOverhead = 22 + 60 + 7;

}  // namespace

ReceiveQueue::ReceiveQueue(const GuestMemory& memory, const QueueConfig& config, uint64_t features,
                           QueueCounters& counters, OversizeHandler on_oversize)
    : Virtqueue(memory, config, features, counters),
      can_merge_buffers_((features & kFeatureMergeableBuffers) != 0),
      coalescing_features_((features & kFeatureGuestChecksum) != 0
                               ? features & (kFeatureGuestTso4 | kFeatureGuestTso6)
                               : 0),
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
  if (count == 0) {
    extents_.clear();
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
  if (count < kPrefetchedBufferCount) {
    prefetch_next_buffers(count);
  }
  return count;
}

// A short batch would wait for the ring, then for its descriptors and then for its buffers, each of
// which the guest's core owns. So each of those is requested some batches before its use.
void ReceiveQueue::prefetch_next_buffers(size_t count) {
  const size_t known_count = static_cast<uint16_t>(available_index_ - next_index_);
  if (known_count < 2 * kPrefetchedBufferCount) {
    return;
  }
  common::prefetch_line(&available_[(next_index_ + 4 * kPrefetchedBufferCount) & index_mask_]);
  common::prefetch_for_write(&get_used_element(next_index_ + kPrefetchedBufferCount));
  for (size_t offset = kPrefetchedBufferCount - count; offset < kPrefetchedBufferCount; ++offset) {
    const uint16_t later_head = load_head(next_index_ + kPrefetchedBufferCount + offset);
    common::prefetch_line(&descriptors_[later_head & index_mask_]);
    const uint64_t address =
        load_once(descriptors_[load_head(next_index_ + offset) & index_mask_].address);
    if (const uint8_t* data = translate_buffer(address, kNetHeaderSize + kCacheLineSize)) {
      common::prefetch_line(data);
      common::prefetch_for_write(data + kNetHeaderSize);
      common::prefetch_for_write(data + kNetHeaderSize + kCacheLineSize - 1);
    }
  }
}

ReceiveQueue::BufferRun ReceiveQueue::collect_buffers(uint32_t packet_size) {
  const size_t max_buffer_count = can_merge_buffers_ ? index_mask_ + 1 : 1;
  size_t descriptor_budget = get_max_chain_length();
  BufferRun run = {.missing_size = net_header_size_ + packet_size};
  while (run.missing_size > 0 && run.buffer_count < max_buffer_count && descriptor_budget > 0) {
    if (count_available(run.buffer_count + 1) <= run.buffer_count) {
      run.lacks_buffers = true;
      break;
    }
    const uint16_t index = next_index_ + run.buffer_count++;
    const uint16_t head = load_head(index);
    size_t extent_index = extents_.size();
    if (!append_chain(head, kDescriptorWrite, descriptor_budget)) {
      // A chain that only exceeds the budget may be valid, and usable for the next packet.
      if (run.buffer_count == 1 || descriptor_budget != 0) {
        mark_corrupt();
        run.lacks_buffers = true;
      }
      break;
    }
    uint32_t written_size = 0;
    for (; extent_index < extents_.size(); ++extent_index) {
      written_size += std::min(extents_[extent_index].size, run.missing_size - written_size);
    }
    write_used_element(index, head, written_size);
    run.missing_size -= written_size;
  }
  run.has_long_chain = get_max_chain_length() - descriptor_budget > kMaxShortChainLength;
  return run;
}

void ReceiveQueue::pause_after_long_chain() {
  is_paused_ = true;
  signal_interrupt(kick_descriptor_);
}

uint8_t* ReceiveQueue::reserve_chains(uint32_t frame_size) {
  // The fragments of an oversize frame need room too.
  if (!arena_.has_room(datapath::kMaxGuestFrameSize)) {
    return nullptr;
  }
  const size_t first_extent = extents_.size();
  const BufferRun run = collect_buffers(frame_size);
  const uint32_t max_frame_size = frame_size - std::min(run.missing_size, frame_size);
  if (run.lacks_buffers ||
      (run.missing_size > 0 && must_wait_for_fragment_buffers(frame_size, max_frame_size))) {
    return nullptr;
  }
  if (run.has_long_chain) {
    pause_after_long_chain();
  }
  uint8_t* frame = arena_.allocate_frame(frame_size);
  if (run.missing_size > 0) {
    oversize_frame_ = {{frame, frame_size}, max_frame_size};
  } else {
    scattered_frames_.push_back({{frame, frame_size}, first_extent, run.buffer_count});
    next_index_ += run.buffer_count;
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

void ReceiveQueue::write_bytes(ExtentCursor& cursor, wire::Bytes bytes) const {
  cursor.advance(bytes.size(), [&](const Extent& part) {
    copy_bytes(part.data, bytes.first(part.size));
    bytes = bytes.subspan(part.size);
    if (is_logging_) [[unlikely]] {
      memory_.log_write(part.guest_address, part.size);
    }
  });
}

void ReceiveQueue::write_net_header(ExtentCursor& cursor,
                                    const wire::offload::OffloadHeader& offload,
                                    uint16_t buffer_count) const {
  const NetHeader header = {offload, buffer_count};
  write_bytes(cursor, {reinterpret_cast<const uint8_t*>(&header), net_header_size_});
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
  static constexpr NetHeader kHeader;
  for (uint8_t* header : std::span(headers_).first(header_count_)) {
    if (std::memcmp(header, &kHeader, sizeof(kHeader)) != 0) {
      std::memcpy(header, &kHeader, sizeof(kHeader));
    }
  }
  for (const ScatteredFrame& scattered : scattered_frames_) {
    ExtentCursor cursor(&extents_[scattered.first_extent]);
    write_net_header(cursor, {}, scattered.buffer_count);
    write_bytes(cursor, scattered.frame);
  }
  header_count_ = 0;
  scattered_frames_.clear();
  extents_.clear();
  arena_.clear();
}

size_t ReceiveQueue::send_frames(std::span<const wire::Bytes> frames) {
  size_t sent_count = 0;
  // The frames from `sent_count` to `index` stay as they are.
  for (size_t index = 0; coalescing_features_ != 0 && index < frames.size();) {
    if (count_available(1) == 0 || is_paused_.load(std::memory_order_relaxed)) {
      break;
    }
    CoalescedPacket packet;
    const size_t count = coalesce_frames(frames.subspan(index), packet);
    if (count > 1) {
      sent_count += copy_frames(*this, frames.subspan(sent_count, index - sent_count));
      if (sent_count < index) {
        return sent_count;
      }
      sent_count += write_packet(packet, frames.subspan(index, count));
    }
    index = sent_count > index ? sent_count : index + count;
  }
  return sent_count + copy_frames(*this, frames.subspan(sent_count));
}

size_t ReceiveQueue::write_packet(CoalescedPacket& packet, std::span<const wire::Bytes> frames) {
  const bool is_ipv4 = packet.offload.segmentation_type == wire::offload::kSegmentationTcpIpv4;
  if ((coalescing_features_ & (is_ipv4 ? kFeatureGuestTso4 : kFeatureGuestTso6)) == 0 ||
      is_paused_.load(std::memory_order_relaxed)) {
    return 0;
  }
  const size_t headers_size = packet.offload.header_size;
  const size_t segment_size = packet.offload.segment_size;
  const size_t packet_size = (frames.size() - 1) * segment_size + frames.back().size();
  if (const size_t count =
          count_available(can_merge_buffers_ ? std::min(frames.size(), datapath::kBatchSize) : 1)) {
    std::array<uint16_t, datapath::kBatchSize> heads;
    load_heads(count, heads.data());
  }
  const BufferRun run = collect_buffers(packet_size);
  if (run.missing_size > 0) {
    // A driver may supply further buffers only once it has received something.
    extents_.clear();
    const size_t fitting_count =
        (packet_size - std::min(packet_size, run.missing_size + headers_size)) / segment_size;
    const size_t count =
        fitting_count > 1 ? coalesce_frames(frames.first(fitting_count), packet) : 0;
    return count > 1 ? write_packet(packet, frames.first(count)) : 0;
  }
  if (run.has_long_chain) {
    pause_after_long_chain();
  }
  ExtentCursor cursor(extents_.data());
  write_net_header(cursor, packet.offload, run.buffer_count);
  write_bytes(cursor, wire::Bytes(packet.headers).first(headers_size));
  ExtentCursor prefetch_cursor = cursor;
  for (size_t index = 0, prefetched_count = 0; index < frames.size(); ++index) {
    for (; prefetched_count < std::min(index + kPrefetchDistance + 1, frames.size());
         ++prefetched_count) {
      prefetch_cursor.prefetch_bytes<Access::kWrite>(frames[prefetched_count].size() -
                                                     headers_size);
    }
    write_bytes(cursor, frames[index].subspan(headers_size));
  }
  extents_.clear();
  next_index_ += run.buffer_count;
  return frames.size();
}

void ReceiveQueue::prefetch_buffers(size_t frame_count) {
  if (const size_t count = count_available(std::min(frame_count, datapath::kBatchSize))) {
    std::array<uint16_t, datapath::kBatchSize> heads;
    load_heads(count, heads.data());
    prefetch_buffer_heads<Access::kWrite>(std::span(heads).first(count));
  }
}

// A driver need not write used_event without VIRTIO_F_EVENT_IDX, but Linux does whenever it has
// emptied the ring.
ReceiveQueue::ReadProgress ReceiveQueue::get_read_progress() {
  const uint16_t used_event = load_once(available_[index_mask_ + 1]);
  if (used_event == static_cast<uint16_t>(used_index_ - skipped_count_) ||
      count_available(kMaxQueueSize) > index_mask_) {
    return ReadProgress::kComplete;
  }
  const bool is_polled = (load_once(available_header_->flags) & kSuppressNotifications) != 0;
  return used_event == 0 && is_polled ? ReadProgress::kUnknown : ReadProgress::kIncomplete;
}

}  // namespace overlay::io::vhost
