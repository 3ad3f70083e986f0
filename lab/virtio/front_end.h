// The vhost-user front end of one virtio-net device, as QEMU's docs/interop/vhost-user.rst defines
// it. Nothing here blocks, so a paused backend delays no other device.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "common/file_descriptor.h"
#include "lab/virtio/virtqueue.h"

namespace overlay::virtio {

inline constexpr size_t kReceiveQueue = 0;
inline constexpr size_t kTransmitQueue = 1;

/// The resources that a backend is given. They outlive the front end.
struct DeviceLayout {
  int memory_descriptor = -1;
  /// Guest physical address 0 is the first byte.
  std::span<uint8_t> memory;
  std::array<const Virtqueue*, 2> queues = {};
  std::array<int, 2> kick_descriptors = {-1, -1};
  int receive_call_descriptor = -1;
  /// Feature bits that the driver takes if the backend offers them.
  uint64_t optional_features = 0;
};

class FrontEnd {
 public:
  enum class State : uint8_t { kDisconnected, kNegotiating, kRunning, kStopping, kStopped };

  FrontEnd(std::filesystem::path socket_path, const DeviceLayout& layout);

  State get_state() const { return state_; }
  uint64_t get_features() const { return features_; }
  int get_socket() const { return socket_.get(); }
  /// Valid in kStopped: the position of the first available entry that the backend did not take.
  uint16_t get_stop_position(size_t queue_index) const { return stop_positions_[queue_index]; }

  /// Starts the handshake from kDisconnected. Returns false if nothing listens.
  bool try_connect();
  /// Handles replies and the end of the connection.
  void read_socket();
  /// Asks the backend for the ring positions, which stops its use of the rings.
  void begin_stop();
  /// Closes the connection. While stopping, the used indexes become the stop positions.
  void disconnect();

 private:
  void send_request(uint32_t request, std::span<const uint8_t> payload = {}, int descriptor = -1);
  void handle_reply(uint32_t request, uint64_t payload);
  void start_queues();

  std::filesystem::path socket_path_;
  DeviceLayout layout_;
  common::FileDescriptor socket_;
  State state_ = State::kDisconnected;
  uint64_t features_ = 0;
  std::array<uint16_t, 2> stop_positions_ = {};
  std::vector<uint8_t> input_;
};

}  // namespace overlay::virtio
