#pragma once

#include <span>
#include <vector>

#include "io/device.h"
#include "io/frame_writer.h"
#include "wire/inner_frame.h"

namespace overlay::io {

/// A tenant frame of the largest size, with the headers that an uplink adds.
inline constexpr size_t kMaxLinkFrameSize = wire::kMaxFrameSize + 256;

/// A queue pair that carries Ethernet frames. One worker owns it, as with a Device, and any worker
/// may send.
class Link {
 public:
  virtual ~Link() = default;

  /// on_state_changed answers request_space_notification().
  virtual void start(Poller& poller, DeviceCallbacks callbacks) = 0;
  virtual void stop() = 0;
  virtual bool enable_notifications() = 0;
  virtual void disable_notifications() = 0;
  virtual uint64_t get_generation() const { return 0; }
  virtual void append_counters(std::vector<DeviceCounter>& counters) const = 0;

  /// As in datapath::Port. Each frame has at least an Ethernet header.
  virtual size_t receive(std::span<wire::Bytes> frames) = 0;
  virtual void release() = 0;
  /// As in datapath::Uplink.
  virtual uint64_t mark_backlog() = 0;
  virtual bool is_backlog_read(uint64_t token) const = 0;
  /// The same, for any worker.
  virtual uint64_t get_overflow_count() const { return 0; }

  /// Finds buffers for a prefix of at most datapath::kBatchSize frames, and returns its length.
  /// Unless that is 0, the link stays locked until the caller has written them and calls
  /// commit_frames().
  virtual size_t reserve_frames(std::span<const uint32_t> frame_sizes, uint8_t** buffers) = 0;
  virtual void commit_frames() = 0;
  /// Call when the link is full. Returns false if the caller should try again instead of waiting.
  virtual bool request_space_notification() = 0;
  /// Any worker. Returns false while committed frames leave only with a further call.
  virtual bool retry_transmission() { return true; }

  /// Copies a prefix of `frames` to the link, and returns its length.
  size_t send_frames(std::span<const wire::Bytes> frames) { return copy_frames(*this, frames); }
  size_t write_frames(std::span<const uint32_t> frame_sizes, auto get_source, auto write_frame) {
    return io::write_frames(*this, frame_sizes, get_source, write_frame);
  }
};

/// Adds `value` to the entry called `name`, which is appended if it is missing.
void add_counter(std::vector<DeviceCounter>& counters, std::string_view name, uint64_t value);

}  // namespace overlay::io
