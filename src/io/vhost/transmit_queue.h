#pragma once

#include <span>

#include "io/vhost/frame_arena.h"
#include "io/vhost/virtqueue.h"
#include "wire/offload_header.h"

namespace overlay::io::vhost {

/// What the transmit queues of one device share while they fill a batch.
struct TransmitBatch {
  FrameArena arena;
  /// The descriptors that chains have used.
  size_t descriptor_count = 0;

  void clear() {
    arena.clear();
    descriptor_count = 0;
  }
};

/// Reads the frames that a guest transmits, in place where they are contiguous and complete. It
/// finishes checksums and segments packets in a copy, which the guest cannot change.
///
/// A crash between read_frames() and publish_used() must neither replay the batch nor leak its
/// buffers. So read_frames() writes the batch's used elements and records its end in the used
/// ring's avail_event field, which has no other use without VIRTIO_F_EVENT_IDX. The next process
/// finds the record and only publishes the used index.
///
/// A batch can end within a packet. The packet's used element, which is not published yet, then
/// records the next segment. So a crash, a handover and a live migration all continue there.
class TransmitQueue : public Virtqueue {
 public:
  /// Packets longer than `max_frame_size` are counted and dropped.
  TransmitQueue(const GuestMemory& memory, const QueueConfig& config, uint64_t features,
                QueueCounters& counters, size_t max_frame_size, TransmitBatch& batch);

  /// Returns up to datapath::kBatchSize frames, each with at least an Ethernet header, from at most
  /// `max_buffer_count` buffers. They are valid until publish_used().
  size_t read_frames(std::span<wire::Bytes> frames, size_t max_buffer_count = datapath::kBatchSize);

  /// The number of buffers that the guest has made available and read_frames() has not finished.
  size_t count_pending() { return count_available(kMaxQueueSize); }
  /// The same, as of the last look at the ring.
  size_t count_known_pending() const {
    return static_cast<uint16_t>(available_index_ - next_index_);
  }
  /// Advances by one for each buffer that read_frames() finishes.
  uint16_t get_next_index() const { return next_index_; }

 private:
  /// A batch ends once its chains have used this many, since each can cost a page fault.
  static constexpr size_t kMaxDescriptorsPerBatch = 512;

  struct ChainResult {
    size_t frame_count = 0;
    /// If false, the next batch starts with the same chain.
    bool is_finished = true;
  };

  uint16_t& get_consumed_index() { return *reinterpret_cast<uint16_t*>(used_ + index_mask_ + 1); }
  void complete_interrupted_batch();
  /// `frames` is not empty. A chain that is dropped has no frame.
  ChainResult read_chain(uint16_t head, std::span<wire::Bytes> frames);
  /// Copies the next of `extents_`, which are too many for one batch. Once it has copied the last,
  /// it replaces them with the copy and returns true.
  bool continue_copy();
  /// Sets `frame` to the `size` bytes that `write_bytes(output)` writes, with a finished checksum.
  ChainResult copy_frame(const wire::offload::OffloadHeader& header, size_t size,
                         wire::Bytes& frame, auto write_bytes);
  /// These read the packet in `extents_`, which has `size` bytes behind its virtio-net header.
  ChainResult read_packet(size_t size, std::span<wire::Bytes> frames);
  ChainResult segment_packet(const wire::offload::OffloadHeader& header, size_t size,
                             std::span<wire::Bytes> frames);

  size_t max_frame_size_;
  bool has_offloads_;
  TransmitBatch& batch_;
  /// The segments of the packet at `next_index_` that have been returned.
  uint32_t read_segment_count_ = 0;
  std::vector<uint8_t> copied_chain_;
  size_t copied_extent_count_ = 0;
};

}  // namespace overlay::io::vhost
