#include "io/vhost/transmit_queue.h"

#include "datapath/port.h"
#include "io/frame_writer.h"
#include "wire/segmenter.h"

namespace overlay::io::vhost {
namespace {

using wire::offload::OffloadHeader;

/// In the size field of an unpublished used element: the low bits count the segments that are read.
constexpr uint32_t kProgressMark = 0x4F5'00000;
constexpr uint32_t kProgressCountMask = 0xFFFFF;
/// The headers of a packet with segmentation offload, including IPv6 extension headers.
constexpr size_t kMaxHeadersSize = 512;

/// True if the virtio-net header at `data` has flags or a segmentation type.
bool requests_offload(const uint8_t* data) { return wire::load_big_endian<uint16_t>(data) != 0; }

bool needs_segmentation(const OffloadHeader& header) {
  return header.segmentation_type != wire::offload::kSegmentationNone;
}

/// The barrier stops the compiler from loading a field from guest memory again.
OffloadHeader load_offload_header(const uint8_t* data) {
  OffloadHeader header;
  std::memcpy(&header, data, sizeof(header));
  asm("" : "+m"(header));
  return header;
}

}  // namespace

TransmitQueue::TransmitQueue(const GuestMemory& memory, const QueueConfig& config,
                             uint64_t features, QueueCounters& counters, size_t max_frame_size,
                             TransmitBatch& batch)
    : Virtqueue(memory, config, features, counters),
      max_frame_size_(max_frame_size),
      has_offloads_((features & kTransmitOffloadFeatures) != 0),
      batch_(batch) {
  complete_interrupted_batch();
  // This is also the first look, for count_known_pending().
  if (count_pending() != 0) {
    const UsedElement& element = get_used_element(next_index_);
    const uint32_t record = load_once(element.written_size);
    if ((record & ~kProgressCountMask) == kProgressMark &&
        load_once(element.head) == load_head(next_index_)) {
      read_segment_count_ = record & kProgressCountMask;
    }
  }
}

void TransmitQueue::complete_interrupted_batch() {
  const uint16_t count = load_once(get_consumed_index()) - used_index_;
  // Another backend leaves an arbitrary value in the field, so check that the record is ours.
  bool is_recorded = count <= datapath::kBatchSize && count_available(count) == count;
  for (uint16_t offset = 0; is_recorded && offset < count; ++offset) {
    const uint16_t index = used_index_ + offset;
    is_recorded = load_once(get_used_element(index).head) == load_head(index);
  }
  if (is_recorded && count != 0) {
    store_once(get_used_element(next_index_).written_size, 0U);
    next_index_ += count;
    publish_used();
  }
  store_once(get_consumed_index(), next_index_);
}

TransmitQueue::ChainResult TransmitQueue::copy_frame(const OffloadHeader& header, size_t size,
                                                     wire::Bytes& frame, auto write_bytes) {
  if (!batch_.arena.has_room(size)) {
    return {.is_finished = false};
  }
  const wire::MutableBytes copy(batch_.arena.allocate_frame(size), size);
  write_bytes(copy.data());
  if (!wire::offload::complete_checksum(header, copy)) {
    ++counters_.invalid_buffers;
    return {};
  }
  frame = copy;
  return {.frame_count = 1};
}

size_t TransmitQueue::read_frames(std::span<wire::Bytes> frames, size_t max_buffer_count) {
  frames = frames.first(std::min(frames.size(), datapath::kBatchSize));
  const size_t buffer_count = count_available(std::min(frames.size(), max_buffer_count));
  if (buffer_count == 0) {
    return 0;
  }
  std::array<uint16_t, datapath::kBatchSize> heads;
  load_heads(buffer_count, heads.data());
  const bool has_offloads = has_offloads_;
  if (has_offloads) {
    prefetch_buffer_heads<Access::kRead>(std::span(heads).first(buffer_count));
  }
  const uint32_t min_buffer_size = net_header_size_ + wire::kEthernetHeaderSize;
  const uint32_t size_range = max_frame_size_ - wire::kEthernetHeaderSize;
  const uint16_t first_index = next_index_;
  const uint16_t end_index = first_index + buffer_count;
  // The record of the first packet stays until the consumed index has passed it.
  const uint32_t first_record = read_segment_count_ != 0 ? kProgressMark | read_segment_count_ : 0;
  uint32_t record = first_record;
  size_t frame_count = 0;
  uint16_t index = first_index;
  for (const uint16_t* next_head = heads.data(); index != end_index && frame_count < frames.size();
       ++index) {
    const uint16_t head = *next_head++;
    const Descriptor descriptor = load_descriptor(descriptors_[head & index_mask_]);
    const uint8_t* data = translate_buffer(descriptor.address, descriptor.size);
    const bool is_contiguous = head <= index_mask_ &&
                               (descriptor.flags | record | copied_extent_count_) == 0 &&
                               data != nullptr && descriptor.size - min_buffer_size <= size_range;
    const uint32_t size = descriptor.size - net_header_size_;
    if (is_contiguous && !(has_offloads && requests_offload(data))) [[likely]] {
      prefetch_frame_head<Access::kRead>(data + net_header_size_, size);
      frames[frame_count++] = {data + net_header_size_, size};
      write_used_element(index, head, 0);
      continue;
    }
    const OffloadHeader header = is_contiguous ? load_offload_header(data) : OffloadHeader();
    const ChainResult result =
        is_contiguous && !needs_segmentation(header)
            ? copy_frame(header, size, frames[frame_count],
                         [&](uint8_t* output) {
                           copy_bytes(output, {data + net_header_size_, size});
                         })
            : read_chain(head, frames.subspan(frame_count));
    frame_count += result.frame_count;
    if (!result.is_finished) {
      write_used_element(index, head, kProgressMark | read_segment_count_);
      log_used_ring();
      break;
    }
    read_segment_count_ = 0;
    write_used_element(index, head, std::exchange(record, 0));
  }
  counters_.consumed_buffers += static_cast<uint16_t>(index - first_index);
  next_index_ = index;
  __atomic_store_n(&get_consumed_index(), index, __ATOMIC_RELEASE);
  if (first_record != 0 && index != first_index) {
    __atomic_store_n(&get_used_element(first_index).written_size, 0, __ATOMIC_RELEASE);
  }
  if (frame_count == 0) {
    publish_used();
  }
  return frame_count;
}

TransmitQueue::ChainResult TransmitQueue::read_chain(uint16_t head, std::span<wire::Bytes> frames) {
  if (batch_.descriptor_count >= kMaxDescriptorsPerBatch) {
    return {.is_finished = false};
  }
  if (copied_extent_count_ == 0) {
    extents_.clear();
    size_t descriptor_budget = get_max_chain_length();
    const bool is_valid = append_chain(head, 0, descriptor_budget);
    batch_.descriptor_count += get_max_chain_length() - descriptor_budget;
    if (!is_valid) {
      ++counters_.invalid_buffers;
      return {};
    }
  }
  uint64_t chain_size = 0;
  for (const Extent& extent : extents_) {
    chain_size += extent.size;
  }
  const uint64_t size = chain_size - std::min<uint64_t>(chain_size, net_header_size_);
  if (size < wire::kEthernetHeaderSize || size > max_frame_size_) {
    ++(size > max_frame_size_ ? counters_.oversize_frames : counters_.invalid_buffers);
    return {};
  }
  if (extents_.size() > kMaxDescriptorsPerBatch && !continue_copy()) {
    return {.is_finished = false};
  }
  return read_packet(size, frames);
}

bool TransmitQueue::continue_copy() {
  // `copied_chain_` holds one packet, so no other chain may follow in this batch.
  batch_.descriptor_count = kMaxDescriptorsPerBatch;
  if (copied_extent_count_ == 0) {
    copied_chain_.clear();
  }
  const size_t count = std::min(extents_.size() - copied_extent_count_, kMaxDescriptorsPerBatch);
  for (const Extent& extent : std::span(extents_).subspan(copied_extent_count_, count)) {
    copied_chain_.insert(copied_chain_.end(), extent.data, extent.data + extent.size);
  }
  copied_extent_count_ = (copied_extent_count_ + count) % extents_.size();
  if (copied_extent_count_ != 0) {
    return false;
  }
  extents_ = {{copied_chain_.data(), static_cast<uint32_t>(copied_chain_.size()), 0}};
  return true;
}

TransmitQueue::ChainResult TransmitQueue::read_packet(size_t size, std::span<wire::Bytes> frames) {
  OffloadHeader header;
  if (has_offloads_) {
    ExtentCursor(extents_.data()).read_bytes(reinterpret_cast<uint8_t*>(&header), sizeof(header));
  }
  if (needs_segmentation(header)) {
    return segment_packet(header, size, frames);
  }
  const Extent& last = extents_.back();
  if ((header.flags & wire::offload::kNeedsChecksum) == 0 && last.size >= size) {
    frames[0] = {last.data + last.size - size, size};
    prefetch_frame_head<Access::kRead>(frames[0].data(), size);
    return {.frame_count = 1};
  }
  return copy_frame(header, size, frames[0], [&](uint8_t* output) {
    ExtentCursor cursor(extents_.data());
    cursor.skip_bytes(net_header_size_);
    cursor.read_bytes(output, size);
  });
}

TransmitQueue::ChainResult TransmitQueue::segment_packet(const OffloadHeader& header, size_t size,
                                                         std::span<wire::Bytes> frames) {
  ExtentCursor cursor(extents_.data());
  cursor.skip_bytes(net_header_size_);
  std::array<uint8_t, kMaxHeadersSize> head;
  const size_t head_size = std::min(size, head.size());
  ExtentCursor(cursor).read_bytes(head.data(), head_size);
  const auto segmenter =
      wire::offload::Segmenter::parse_headers(header, {head.data(), head_size}, size);
  const size_t segment_count = segmenter ? segmenter->get_segment_count() : 0;
  if (!segmenter || read_segment_count_ >= segment_count) {
    ++counters_.invalid_buffers;
    return {};
  }
  const size_t headers_size = segmenter->get_headers_size();
  cursor.skip_bytes(segmenter->get_payload_offset(read_segment_count_));
  size_t frame_count = 0;
  ExtentCursor prefetch_cursor = cursor;
  for (size_t prefetched_count = read_segment_count_; read_segment_count_ < segment_count;
       ++read_segment_count_) {
    for (; prefetched_count < std::min(read_segment_count_ + kPrefetchDistance + 1, segment_count);
         ++prefetched_count) {
      prefetch_cursor.prefetch_bytes<Access::kRead>(segmenter->get_payload_size(prefetched_count));
    }
    const size_t payload_size = segmenter->get_payload_size(read_segment_count_);
    if (frame_count == frames.size() || !batch_.arena.has_room(headers_size + payload_size)) {
      return {.frame_count = frame_count, .is_finished = false};
    }
    uint8_t* frame = batch_.arena.allocate_frame(headers_size + payload_size);
    cursor.read_bytes(frame + headers_size, payload_size);
    frames[frame_count++] = {frame, segmenter->finish_segment(read_segment_count_, frame)};
  }
  return {.frame_count = frame_count};
}

}  // namespace overlay::io::vhost
