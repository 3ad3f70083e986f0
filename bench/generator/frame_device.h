#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "wire/bytes.h"

namespace overlay::bench {

inline constexpr size_t kBatchSize = 64;
inline constexpr size_t kMaxFrameSize = 1664;

/// A counter with one writer, which other threads may read.
class SharedCounter {
 public:
  void add(uint64_t amount) { value_.store(get() + amount, std::memory_order_relaxed); }
  uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

/// The generator's end of a VM port or of an uplink. No call blocks.
class FrameDevice {
 public:
  virtual ~FrameDevice() = default;

  /// Advances the connection and returns true once it is established.
  virtual bool try_connect() { return true; }

  /// Fills `frames`, at most kBatchSize, and returns their count. They are valid until release().
  virtual size_t receive(std::span<wire::Bytes> frames) = 0;
  virtual void release() {}

  /// Returns space for kMaxFrameSize bytes, or null if the device is full.
  virtual uint8_t* reserve_frame() = 0;
  virtual void commit_frame(size_t size) = 0;
  virtual void flush() {}

  /// Time in system calls that did the host's work on the generator's thread.
  SharedCounter host_time_ns;
};

struct DeviceOptions {
  uint32_t ring_size = 0;
  bool use_hugepages = false;
};

/// `specification` is one of:
///   vhost-user:PATH   a virtio driver.
///   tap:NAME          a guest's TAP descriptor. Reads and writes are the host's work.
///   nic:NAME          the wire side of a TAP uplink. A write runs the host's receive path, so it
///                     is the host's work. A read stands for the NIC's DMA, and is not.
///   packet:NAME       a packet socket on a TAP device whose descriptor the switch holds.
std::unique_ptr<FrameDevice> open_device(const std::string& specification,
                                         const DeviceOptions& options);

}  // namespace overlay::bench
