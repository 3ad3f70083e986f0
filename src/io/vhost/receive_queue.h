#pragma once

#include <array>
#include <span>

#include "datapath/port.h"
#include "io/vhost/frame_arena.h"
#include "io/vhost/virtqueue.h"

namespace overlay::io::vhost {

/// Writes the frames that a guest receives.
class ReceiveQueue : public Virtqueue {
 public:
  ReceiveQueue(const GuestMemory& memory, const QueueConfig& config, uint64_t features,
               QueueCounters& counters);

  /// Finds room for a prefix of the frames whose sizes are `frame_sizes`, at most
  /// datapath::kBatchSize, and returns its length. The caller writes each frame to its entry of
  /// `buffers` and then calls commit_frames(). A frame that can never fit is counted and discarded.
  /// Sizes are at most kMaxLinkFrameSize.
  size_t reserve_frames(std::span<const uint32_t> frame_sizes, uint8_t** buffers);
  void commit_frames();

 private:
  /// A frame that is written to the arena first, and then copied to `segments_` with its header.
  struct ScatteredFrame {
    wire::Bytes frame;
    size_t first_segment;
    uint16_t buffer_count;
  };

  /// Stops at the first frame that does not fit into one descriptor.
  size_t reserve_in_place(std::span<const uint32_t> frame_sizes, uint8_t** buffers);
  /// Null if the frame must wait for buffers.
  uint8_t* reserve_chains(uint32_t frame_size);
  void scatter_frame(const ScatteredFrame& scattered);

  bool can_merge_buffers_;
  /// The virtio-net headers of the frames that are written in place.
  std::array<uint8_t*, datapath::kBatchSize> headers_;
  size_t header_count_ = 0;
  std::vector<ScatteredFrame> scattered_frames_;
  FrameArena arena_;
};

}  // namespace overlay::io::vhost
