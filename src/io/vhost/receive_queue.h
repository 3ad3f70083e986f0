#pragma once

#include <array>
#include <functional>
#include <span>

#include "datapath/port.h"
#include "io/vhost/frame_arena.h"
#include "io/vhost/virtqueue.h"
#include "wire/coalescer.h"

namespace overlay::io::vhost {

/// Writes the frames that a guest receives. The guest sees them after publish_used().
class ReceiveQueue : public Virtqueue {
 public:
  /// Gets a discarded frame, and the largest size that the guest's buffers had room for. With
  /// a handler, IPv4 without DF is fragmented instead.
  using OversizeHandler = std::function<void(wire::Bytes frame, uint32_t max_frame_size)>;

  ReceiveQueue(const GuestMemory& memory, const QueueConfig& config, uint64_t features,
               QueueCounters& counters, OversizeHandler on_oversize = {});

  /// Finds room for a prefix of the frames whose sizes are `frame_sizes`, at most
  /// datapath::kBatchSize, and returns its length. The caller writes each frame to its entry of
  /// `buffers` and then calls commit_frames(). A frame that can never fit is counted and discarded.
  /// Sizes are at most kMaxLinkFrameSize.
  size_t reserve_frames(std::span<const uint32_t> frame_sizes, uint8_t** buffers);
  void commit_frames();
  /// Copies a prefix of `frames`, and returns its length. If the guest has negotiated it, the
  /// consecutive segments of a TCP stream become one packet.
  size_t send_frames(std::span<const wire::Bytes> frames);
  /// Prepares for several calls of send_frames() with `frame_count` frames in total.
  void prefetch_buffers(size_t frame_count);

  enum class ReadProgress : uint8_t { kComplete, kIncomplete, kUnknown };
  /// Tells whether the driver has taken all published frames.
  ReadProgress get_read_progress();

  /// A frame that needs more than kMaxShortChainLength descriptors pauses the queue and kicks it.
  /// Call this for each kick. It needs no lock.
  bool is_paused() const { return is_paused_.load(std::memory_order_relaxed); }
  void resume_after_long_chain() { is_paused_.store(false, std::memory_order_relaxed); }

 private:
  /// A frame that is written to the arena first, and then copied to `extents_` with its header.
  struct ScatteredFrame {
    wire::Bytes frame;
    size_t first_extent;
    uint16_t buffer_count;
  };

  struct OversizeFrame {
    wire::Bytes frame;
    uint32_t max_frame_size;
  };

  /// The next available buffers, whose extents collect_buffers() has appended.
  struct BufferRun {
    uint16_t buffer_count = 0;
    /// The bytes for which they have no room.
    uint32_t missing_size = 0;
    /// The run could be longer if the guest had supplied further valid buffers.
    bool lacks_buffers = false;
    bool has_long_chain = false;
  };

  /// Follows the reservation of `count` buffers.
  void prefetch_next_buffers(size_t count);
  /// Stops at the first frame that does not fit into one descriptor.
  size_t reserve_in_place(std::span<const uint32_t> frame_sizes, uint8_t** buffers);
  /// Finds room for a packet of `packet_size` bytes, and writes the used elements. It consumes
  /// nothing.
  BufferRun collect_buffers(uint32_t packet_size);
  void pause_after_long_chain();
  /// Null if the frame must wait for buffers.
  uint8_t* reserve_chains(uint32_t frame_size);
  /// For a frame that exceeds `max_frame_size`, the capacity of the next buffer.
  bool must_wait_for_fragment_buffers(uint32_t frame_size, uint32_t max_frame_size);
  void write_bytes(ExtentCursor& cursor, wire::Bytes bytes) const;
  void write_net_header(ExtentCursor& cursor, const wire::offload::OffloadHeader& offload,
                        uint16_t buffer_count) const;
  /// Writes `packet`, which stands for `frames`, or a shorter one that the available buffers take.
  /// Returns the number of its frames, or 0.
  size_t write_packet(wire::offload::CoalescedPacket& packet, std::span<const wire::Bytes> frames);
  /// Returns false unless the guest gets all fragments.
  bool reserve_fragments(OversizeFrame oversize);

  bool can_merge_buffers_;
  /// kFeatureGuestTso4 and kFeatureGuestTso6, as far as the guest has them.
  uint64_t coalescing_features_;
  int kick_descriptor_;
  std::atomic<bool> is_paused_ = false;
  /// The virtio-net headers of the frames that are written in place.
  std::array<uint8_t*, datapath::kBatchSize> headers_;
  size_t header_count_ = 0;
  std::vector<ScatteredFrame> scattered_frames_;
  OversizeHandler on_oversize_;
  /// It ends its batch, so that its fragments keep their order with the later frames.
  std::optional<OversizeFrame> oversize_frame_;
  /// The most buffers that the guest has offered at once. No frame waits for more.
  uint16_t max_available_count_ = 0;
  FrameArena arena_;
};

}  // namespace overlay::io::vhost
