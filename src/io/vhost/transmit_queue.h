#pragma once

#include <span>

#include "io/vhost/frame_arena.h"
#include "io/vhost/virtqueue.h"

namespace overlay::io::vhost {

/// Reads the frames that a guest transmits, in place where they are contiguous.
///
/// A crash between read_frames() and release_frames() must neither replay the batch nor leak its
/// buffers. So read_frames() writes the batch's used elements and records its end in the used
/// ring's avail_event field, which has no other use without VIRTIO_F_EVENT_IDX. The next process
/// finds the record and only publishes the used index.
class TransmitQueue : public Virtqueue {
 public:
  /// Frames longer than `max_frame_size` are counted and dropped.
  TransmitQueue(const GuestMemory& memory, const QueueConfig& config, uint64_t features,
                QueueCounters& counters, size_t max_frame_size);

  /// Returns up to datapath::kBatchSize frames, each with at least an Ethernet header.
  size_t read_frames(std::span<wire::Bytes> frames);
  void release_frames() { publish_used(); }

  /// The number of buffers that the guest has made available and read_frames() has not reached.
  size_t count_pending() { return count_available(kMaxQueueSize); }
  /// True if every buffer that was available at the last look has been read.
  bool is_drained() const { return next_index_ == available_index_; }

 private:
  /// A batch ends once its chains have used this many, since each can cost a page fault.
  static constexpr size_t kMaxDescriptorsPerBatch = 512;

  uint16_t& get_consumed_index() { return *reinterpret_cast<uint16_t*>(used_ + index_mask_ + 1); }
  void complete_interrupted_batch();
  /// Empty if the chain is dropped, or if is_copying() has become true.
  wire::Bytes read_chain(uint16_t head);
  /// Copies the next of `segments_`, which are too many for one batch. Empty until the last.
  wire::Bytes continue_copy();
  bool is_copying() const { return copied_segment_count_ != 0; }

  size_t max_frame_size_;
  FrameArena arena_;
  /// Those that read_chain() has followed in this batch.
  size_t batch_descriptor_count_ = 0;
  std::vector<uint8_t> copied_frame_;
  size_t copied_segment_count_ = 0;
};

}  // namespace overlay::io::vhost
