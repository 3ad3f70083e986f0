#include "lab/traffic/guest_port.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "common/system_error.h"
#include "lab/traffic/channel.h"
#include "lab/traffic/poller.h"

namespace overlay::traffic {
namespace {

using common::check_descriptor;
using common::check_system_call;
using common::FileDescriptor;

/// Large enough that a generator which waits for a CPU loses nothing.
constexpr int kTapQueueLength = 32767;
constexpr int kPacketSocketBufferSize = 64 << 20;

class VhostUserPort final : public GuestPort {
 public:
  explicit VhostUserPort(const virtio::NetDriverConfig& config) : driver_(config) {}

  uint8_t* reserve_frame() override { return driver_.reserve_frame(); }
  bool commit_frame(size_t size) override {
    driver_.commit_frame(size);
    return true;
  }
  void flush() override { driver_.flush(); }
  size_t receive(std::span<wire::Bytes> frames) override { return driver_.receive(frames); }
  void release() override { driver_.release(); }
  void set_interrupts_enabled(bool is_enabled) override {
    driver_.set_interrupts_enabled(is_enabled);
  }
  virtio::NetDriver* get_driver() override { return &driver_; }

 private:
  virtio::NetDriver driver_;
};

class DescriptorPort final : public GuestPort {
 public:
  DescriptorPort(FileDescriptor descriptor, const DevicePortConfig& config)
      : descriptor_(std::move(descriptor)) {
    watch_descriptor(config.epoll_descriptor, descriptor_.get(), config.receive_token);
  }

  uint8_t* reserve_frame() override { return transmit_buffer_.data(); }
  bool commit_frame(size_t size) override {
    return ::write(descriptor_.get(), transmit_buffer_.data(), size) > 0;
  }
  size_t receive(std::span<wire::Bytes> frames) override {
    size_t count = 0;
    for (; count < frames.size(); ++count) {
      const ssize_t size = ::read(descriptor_.get(), receive_buffers_[count].data(), kMaxFrameSize);
      if (size <= 0) {
        break;
      }
      frames[count] = wire::Bytes(receive_buffers_[count]).first(size);
    }
    return count;
  }
  uint64_t take_overflow_count() override {
    tpacket_stats statistics = {};
    socklen_t size = sizeof(statistics);
    ::getsockopt(descriptor_.get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
    return statistics.tp_drops;
  }

 private:
  using Buffer = std::array<uint8_t, kMaxFrameSize>;
  // A thread uses one port at a time, so its ports share the buffers.
  static inline thread_local Buffer transmit_buffer_;
  static inline thread_local std::array<Buffer, kReceiveBatchSize> receive_buffers_;

  FileDescriptor descriptor_;
};

FileDescriptor open_namespace(const std::filesystem::path& path) {
  return check_descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string());
}

/// Calls `open_descriptor` with the device's request inside the device's network namespace.
template <typename Opener>
std::unique_ptr<GuestPort> open_device_port(const DevicePortConfig& config,
                                            Opener open_descriptor) {
  ifreq request = {};
  if (config.device_name.size() >= sizeof(request.ifr_name)) {
    common::throw_system_error("device name " + config.device_name, ENAMETOOLONG);
  }
  config.device_name.copy(request.ifr_name, sizeof(request.ifr_name));
  const FileDescriptor own_namespace = open_namespace("/proc/thread-self/ns/net");
  check_system_call(::setns(open_namespace(config.network_namespace).get(), CLONE_NEWNET),
                    "enter " + config.network_namespace.string());
  const absl::Cleanup leave_namespace = [&] { ::setns(own_namespace.get(), CLONE_NEWNET); };
  return std::make_unique<DescriptorPort>(open_descriptor(request), config);
}

FileDescriptor create_packet_socket() {
  return check_descriptor(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                          "create a packet socket");
}

void set_socket_option(const FileDescriptor& socket, int level, int name, int value) {
  check_system_call(::setsockopt(socket.get(), level, name, &value, sizeof(value)),
                    "set an option of a packet socket");
}

}  // namespace

bool GuestPort::send(wire::Bytes frame) {
  uint8_t* buffer = reserve_frame();
  if (buffer == nullptr) {
    return false;
  }
  std::ranges::copy(frame, buffer);
  return commit_frame(frame.size());
}

std::unique_ptr<GuestPort> open_vhost_user_port(const virtio::NetDriverConfig& config) {
  return std::make_unique<VhostUserPort>(config);
}

std::unique_ptr<GuestPort> open_tap_port(const DevicePortConfig& config) {
  return open_device_port(config, [&](ifreq request) {
    FileDescriptor tap = check_descriptor(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC),
                                          "open /dev/net/tun");
    request.ifr_flags = IFF_TAP | IFF_NO_PI;
    check_system_call(::ioctl(tap.get(), TUNSETIFF, &request),
                      "attach to TAP device " + config.device_name);
    const FileDescriptor socket =
        check_descriptor(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "create a UDP socket");
    request.ifr_qlen = kTapQueueLength;
    check_system_call(::ioctl(socket.get(), SIOCSIFTXQLEN, &request),
                      "set the queue length of " + config.device_name);
    return tap;
  });
}

std::unique_ptr<GuestPort> open_packet_port(const DevicePortConfig& config) {
  return open_device_port(config, [&](ifreq request) {
    FileDescriptor socket = create_packet_socket();
    check_system_call(::ioctl(socket.get(), SIOCGIFINDEX, &request),
                      "find device " + config.device_name);
    set_socket_option(socket, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, kPacketSocketBufferSize);
    const sockaddr_ll address = {.sll_family = AF_PACKET,
                                 .sll_protocol = wire::swap_big_endian<uint16_t>(ETH_P_ALL),
                                 .sll_ifindex = request.ifr_ifindex};
    check_system_call(
        ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
        "bind to device " + config.device_name);
    return socket;
  });
}

}  // namespace overlay::traffic
