// A vhost-user front end and virtio-net driver whose every ring entry a test can set.
#pragma once

#include <map>

#include "io/mapping.h"
#include "io/vhost/protocol.h"
#include "tests/io/support.h"
#include "wire/offload_header.h"

namespace overlay::testing {

namespace vhost = io::vhost;

template <typename Value>
wire::Bytes get_object_bytes(const Value& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(value)};
}

common::FileDescriptor create_memory_file(size_t size);

class TestGuest {
 public:
  static constexpr uint16_t kQueueSize = 256;
  /// Two regions of one file, adjacent in guest-physical addresses. The rings are in the first.
  static constexpr uint64_t kRegionSize = 4 << 20;
  static constexpr uint64_t kMemorySize = 2 * kRegionSize;
  /// The rings lie below this guest address, and buffers are allocated from it on.
  static constexpr uint64_t kFirstBufferAddress = 0x18000;
  static constexpr uint32_t kMaxPairCount = 4;
  static constexpr uint64_t kModernFeatures =
      vhost::kFeatureVersion1 | vhost::kFeatureMergeableBuffers |
      vhost::kFeatureIndirectDescriptors | vhost::kFeatureProtocolFeatures;

  struct Queue {
    alignas(4096) std::array<vhost::Descriptor, kQueueSize> descriptors;
    alignas(4096) vhost::RingHeader available_header;
    std::array<uint16_t, kQueueSize> available;
    uint16_t used_event;
    alignas(4096) vhost::RingHeader used_header;
    std::array<vhost::UsedElement, kQueueSize> used;
    uint16_t available_event;
  };

  /// `poller` runs the backend.
  explicit TestGuest(io::Poller& poller, uint64_t features = kModernFeatures,
                     uint32_t pair_count = 1);

  /// The next attach_device() reports none of the driver's features.
  void forget_features() { reported_features_ = vhost::kFeatureProtocolFeatures; }
  void open_connection(const std::filesystem::path& socket_path);
  /// Connects, and sets up all queues with whatever the rings hold.
  void attach_device(const std::filesystem::path& socket_path);
  /// Enables the first `count` pairs and disables the others, as QEMU does for its guest.
  void set_enabled_pair_count(uint32_t count);
  /// Later frames are transmitted and received on this pair, and its buffers are posted.
  void select_pair(uint32_t pair_index) { pair_offset_ = pair_index * vhost::kQueuesPerPair; }
  void close_connection() { connection_.reset(); }
  /// True once the backend has closed the connection. Discards replies.
  bool is_disconnected();

  void send_bytes(wire::Bytes bytes, const std::vector<int>& descriptors = {});
  void send_request(vhost::Request request, wire::Bytes payload = {},
                    const std::vector<int>& descriptors = {});
  uint64_t receive_reply();
  /// Returns once the backend has handled all earlier requests.
  void synchronize_backend();
  void send_ring_addresses(uint32_t queue_index, uint32_t flags);

  Queue& get_queue(uint32_t index) { return reinterpret_cast<Queue*>(memory_.get())[index]; }
  uint8_t* get_memory(uint64_t guest_address) { return memory_.get() + guest_address; }
  int get_memory_file() const { return memory_file_.get(); }
  int get_call(uint32_t queue_index) const { return calls_[queue_index].get(); }
  uint64_t take_interrupt_count(uint32_t queue_index);

  /// Returns a guest address. Addresses are reused after kMemorySize bytes.
  uint64_t allocate_buffer(size_t size);
  void set_next_buffer_address(uint64_t address) { next_address_ = address; }
  /// Makes `head` available, and kicks unless the backend suppresses that.
  void publish_head(uint32_t queue_index, uint16_t head);
  /// Links `chain` in the ring's table or in an indirect one, and publishes it.
  void publish_chain(uint32_t queue_index, std::vector<vhost::Descriptor> chain,
                     bool is_indirect = false);

  /// `split_sizes` are the sizes of all descriptors but the last, and count the virtio-net header.
  void transmit_frame(const Buffer& frame, const std::vector<uint32_t>& split_sizes = {},
                      bool is_indirect = false, const wire::offload::OffloadHeader& header = {});
  /// Posts `count` receive buffers, each a chain with `sizes`.
  void post_buffers(size_t count, const std::vector<uint32_t>& sizes = {2048},
                    bool is_indirect = false);
  struct Packet {
    wire::offload::OffloadHeader header;
    Buffer bytes;
  };
  /// Also writes the ring's used_event field, as Linux does.
  std::vector<Packet> take_received_packets();
  std::vector<Buffer> take_received_frames();

 private:
  static constexpr uint32_t kMaxQueueCount = kMaxPairCount * vhost::kQueuesPerPair;

  size_t get_header_size() const;
  Buffer take_used_buffer();

  io::Poller& poller_;
  uint64_t features_;
  uint64_t reported_features_ = features_;
  uint32_t queue_count_;
  uint32_t pair_offset_ = 0;
  common::FileDescriptor memory_file_ = create_memory_file(kMemorySize);
  io::Mapping memory_ = io::map_shared_file(memory_file_.get(), kMemorySize);
  std::array<common::FileDescriptor, kMaxQueueCount> kicks_;
  std::array<common::FileDescriptor, kMaxQueueCount> calls_;
  common::FileDescriptor connection_;
  uint64_t next_address_ = kFirstBufferAddress;
  std::array<uint16_t, kMaxQueueCount> next_descriptors_ = {};
  /// By queue index and head.
  std::map<std::pair<uint32_t, uint32_t>, std::vector<vhost::Descriptor>> receive_chains_;
  std::array<uint16_t, kMaxQueueCount> next_used_ = {};
};

}  // namespace overlay::testing
