#include "lab/traffic/guest_port.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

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

class DescriptorPort : public GuestPort {
 public:
  DescriptorPort(FileDescriptor descriptor, const DevicePortConfig& config)
      : descriptor_(std::move(descriptor)), epoll_descriptor_(config.epoll_descriptor) {
    watch_descriptor(epoll_descriptor_, descriptor_.get(), config.receive_token);
  }
  /// Closing does not end the registration while another process has the device open.
  ~DescriptorPort() override {
    ::epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, descriptor_.get(), nullptr);
  }

  uint8_t* reserve_frame() override { return transmit_buffer_.data(); }
  bool commit_frame(size_t size) override {
    return ::write(descriptor_.get(), transmit_buffer_.data(), size) > 0;
  }
  size_t receive(std::span<wire::Bytes> frames) override {
    size_t count = 0;
    for (; count < frames.size(); ++count) {
      frames[count] = read_frame(descriptor_.get(), receive_buffers_[count]);
      if (frames[count].empty()) {
        break;
      }
    }
    return count;
  }
  uint64_t take_overflow_count() override {
    tpacket_stats statistics = {};
    socklen_t size = sizeof(statistics);
    ::getsockopt(descriptor_.get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
    return statistics.tp_drops;
  }

 protected:
  /// Empty if no frame is waiting.
  virtual wire::Bytes read_frame(int descriptor, wire::MutableBytes buffer) {
    return buffer.first(std::max<ssize_t>(::read(descriptor, buffer.data(), buffer.size()), 0));
  }

 private:
  using Buffer = std::array<uint8_t, kMaxFrameSize + wire::kVlanTagSize>;
  // A thread uses one port at a time, so its ports share the buffers.
  static inline thread_local Buffer transmit_buffer_;
  static inline thread_local std::array<Buffer, kReceiveBatchSize> receive_buffers_;

  FileDescriptor descriptor_;
  int epoll_descriptor_;
};

class PacketPort final : public DescriptorPort {
 public:
  using DescriptorPort::DescriptorPort;

 private:
  /// Linux moves the outer VLAN tag of a received frame into PACKET_AUXDATA. This puts it back.
  wire::Bytes read_frame(int descriptor, wire::MutableBytes buffer) override {
    constexpr size_t kTagOffset = 2 * ETH_ALEN;
    const wire::MutableBytes untagged = buffer.subspan(wire::kVlanTagSize);
    iovec vector = {untagged.data(), untagged.size()};
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(tpacket_auxdata))> control;
    msghdr message = {.msg_iov = &vector,
                      .msg_iovlen = 1,
                      .msg_control = control.data(),
                      .msg_controllen = control.size()};
    const ssize_t size = ::recvmsg(descriptor, &message, 0);
    if (size <= 0) {
      return {};
    }
    tpacket_auxdata metadata;
    std::memcpy(&metadata, &control[CMSG_LEN(0)], sizeof(metadata));
    if ((metadata.tp_status & TP_STATUS_VLAN_VALID) == 0) {
      return untagged.first(size);
    }
    std::memmove(buffer.data(), untagged.data(), kTagOffset);
    wire::store_big_endian(&buffer[kTagOffset], metadata.tp_vlan_tpid);
    wire::store_big_endian(&buffer[kTagOffset + 2], metadata.tp_vlan_tci);
    return buffer.first(size + wire::kVlanTagSize);
  }
};

FileDescriptor open_namespace(const std::filesystem::path& path) {
  return check_descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string());
}

/// Calls `open_descriptor` with the device's request inside the device's network namespace.
template <typename Port, typename Opener>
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
  return std::make_unique<Port>(open_descriptor(request), config);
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
  return open_device_port<DescriptorPort>(config, [&](ifreq request) {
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

std::unique_ptr<GuestPort> open_shared_tap_port(int process_id, const DevicePortConfig& config) {
  const std::string operation = "take the standard input of process " + std::to_string(process_id);
  const FileDescriptor process =
      check_descriptor(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)), operation);
  return std::make_unique<DescriptorPort>(
      check_descriptor(static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), STDIN_FILENO, 0)),
                       operation),
      config);
}

std::unique_ptr<GuestPort> open_packet_port(const DevicePortConfig& config) {
  return open_device_port<PacketPort>(config, [&](ifreq request) {
    FileDescriptor socket = create_packet_socket();
    check_system_call(::ioctl(socket.get(), SIOCGIFINDEX, &request),
                      "find device " + config.device_name);
    set_socket_option(socket, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
    set_socket_option(socket, SOL_PACKET, PACKET_AUXDATA, 1);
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
