#pragma once

#include "io/link.h"

namespace overlay::io::xdp {

/// Receives copies of an interface's ARP packets and ICMP destination-unreachable errors, which the
/// kernel also needs, unless they are for another VLAN or another MAC address. It cannot send.
class ControlSocket final : public Link {
 public:
  static common::FileDescriptor open_socket(uint32_t interface_index);
  explicit ControlSocket(common::FileDescriptor socket);
  const common::FileDescriptor& get_socket() const { return socket_; }
  /// False once the interface has been deleted. Any thread may call it.
  bool is_bound() const;

  void start(Poller& poller, DeviceCallbacks callbacks) override;
  void stop() override { watch_ = {}; }
  bool enable_notifications() override { return true; }
  void disable_notifications() override {}
  void append_counters(std::vector<DeviceCounter>& /*counters*/) const override {}

  size_t receive(std::span<wire::Bytes> frames) override;
  void release() override {}
  uint64_t mark_backlog() override { return 0; }
  bool is_backlog_read(uint64_t /*token*/) const override { return true; }

  size_t reserve_frames(std::span<const uint32_t> /*frame_sizes*/, uint8_t** /*buffers*/) override {
    return 0;
  }
  void commit_frames() override {}
  bool request_space_notification() override { return true; }

 private:
  common::FileDescriptor socket_;
  Poller::Watch watch_;
  /// Spares a system call in each poll of the uplink.
  bool is_readable_ = false;
  std::array<uint8_t, 2048> frame_;
};

}  // namespace overlay::io::xdp
