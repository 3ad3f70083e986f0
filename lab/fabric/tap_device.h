#pragma once

#include "common/file_descriptor.h"
#include "lab/fabric/config.h"

namespace overlay::fabric {

/// The device `eth0` in an endpoint's network namespace. It has no offloads, so the kernel segments
/// and checksums every packet before the fabric reads it.
class TapDevice {
 public:
  /// Throws std::runtime_error.
  TapDevice(const EndpointConfig& endpoint, const Config& config);

  int get_descriptor() const { return descriptor_.get(); }

  /// Returns the next frame, stored in `buffer`, or nothing if none is waiting.
  wire::Bytes read_frame(wire::MutableBytes buffer) const;
  /// False if the device is down. Any thread may call it.
  bool write_frame(wire::Bytes frame) const;

  /// Packets that the kernel dropped because the fabric did not read them in time.
  uint64_t read_overflow_count() const;

 private:
  common::FileDescriptor namespace_descriptor_;
  common::FileDescriptor descriptor_;
};

}  // namespace overlay::fabric
