#pragma once

#include "io/ethernet/frame_queue.h"
#include "io/link.h"
#include "io/udp/receiver.h"

namespace overlay::io::xdp {

/// A UDP socket on a tunnel port, for the packets that the XDP program passes to the kernel:
/// reordered fragments, packets with IP options, and those of a queue without an AF_XDP socket. It
/// returns each datagram as an Ethernet frame, and cannot send.
class FallbackSocket final : public Link {
 public:
  /// Continues with `socket` if that is valid. Throws std::system_error if the port is in use.
  FallbackSocket(const std::string& interface, wire::Ipv4Address address, wire::Format format,
                 common::FileDescriptor socket);
  const common::FileDescriptor& get_socket() const { return receiver_.get_socket(); }
  uint16_t get_port() const { return port_; }

  void start(Poller& poller, DeviceCallbacks callbacks) override;
  void stop() override { watch_ = {}; }
  bool enable_notifications() override { return true; }
  void disable_notifications() override {}
  void append_counters(std::vector<DeviceCounter>& counters) const override {
    add_counter(counters, "drop_receive_socket", get_overflow_count());
  }

  size_t receive(std::span<wire::Bytes> frames) override;
  void release() override { frames_.remove_oldest(frames_.get_frame_count()); }
  uint64_t mark_backlog() override;
  bool is_backlog_read(uint64_t token) const override { return receiver_.is_backlog_read(token); }
  uint64_t get_overflow_count() const override { return receiver_.get_overflow_count(); }

  size_t reserve_frames(std::span<const uint32_t> /*frame_sizes*/, uint8_t** /*buffers*/) override {
    return 0;
  }
  void commit_frames() override {}
  bool request_space_notification() override { return true; }

 private:
  wire::Ipv4Address address_;
  uint16_t port_;
  udp::Receiver receiver_;
  ethernet::FrameQueue frames_;
  Poller::Watch watch_;
  /// Spares a system call in each poll of the uplink.
  bool is_readable_ = false;
};

}  // namespace overlay::io::xdp
