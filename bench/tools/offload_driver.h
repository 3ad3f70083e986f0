// A virtio-net driver that uses its rings as Linux does: a packet is a chain of its headers and
// 32 KiB fragments, and receive buffers are mergeable pages. It takes the offloads on offer.
#pragma once

#include <memory>

#include "lab/virtio/front_end.h"

namespace overlay::bench {

class OffloadDriver {
 public:
  static constexpr size_t kHeaderSize = 12;

  /// Returns once the device runs.
  explicit OffloadDriver(const std::filesystem::path& socket_path);

  bool has_offloads() const;
  /// Each moves packets, with their virtio-net headers, until the TAP device `tap` is removed.
  /// They may run on two threads.
  void transmit_from(int tap);
  void receive_into(int tap);

 private:
  void publish_chain(uint16_t slot, size_t packet_size);

  common::FileDescriptor memory_file_;
  std::span<uint8_t> memory_;
  virtio::Virtqueue receive_queue_;
  virtio::Virtqueue transmit_queue_;
  common::FileDescriptor receive_kick_;
  common::FileDescriptor transmit_kick_;
  common::FileDescriptor receive_call_;
  std::unique_ptr<virtio::FrontEnd> front_end_;
};

}  // namespace overlay::bench
