#pragma once

#include <filesystem>
#include <memory>

#include "lab/virtio/net_driver.h"
#include "wire/bytes.h"

namespace overlay::traffic {

inline constexpr size_t kReceiveBatchSize = 64;

/// A guest's network interface. The functions behave as those of virtio::NetDriver.
class GuestPort {
 public:
  virtual ~GuestPort() = default;

  virtual uint8_t* reserve_frame() = 0;
  /// Returns false if the frame was not accepted.
  virtual bool commit_frame(size_t size) = 0;
  virtual void flush() {}
  bool send(wire::Bytes frame);

  /// `frames` has at most kReceiveBatchSize entries.
  virtual size_t receive(std::span<wire::Bytes> frames) = 0;
  virtual void release() {}
  virtual void set_interrupts_enabled(bool /*is_enabled*/) {}

  /// Null for a port that is a kernel device.
  virtual virtio::NetDriver* get_driver() { return nullptr; }
  /// Frames that the guest's own socket dropped since the last call.
  virtual uint64_t take_overflow_count() { return 0; }
};

std::unique_ptr<GuestPort> open_vhost_user_port(const virtio::NetDriverConfig& config);

struct DevicePortConfig {
  std::filesystem::path network_namespace;
  std::string device_name;
  /// The port's descriptor is registered there, edge-triggered.
  int epoll_descriptor;
  uint64_t receive_token;
};

/// Holds the TAP device's descriptor, as QEMU does.
std::unique_ptr<GuestPort> open_tap_port(const DevicePortConfig& config);
/// Shares the TAP descriptor that is the standard input of the process `process_id`.
std::unique_ptr<GuestPort> open_shared_tap_port(int process_id, const DevicePortConfig& config);
/// Uses a packet socket on a device whose other end the host's daemon holds.
std::unique_ptr<GuestPort> open_packet_port(const DevicePortConfig& config);

}  // namespace overlay::traffic
