#include "bench/generator/frame_device.h"

#include <arpa/inet.h>
#include <linux/if_packet.h>

#include <chrono>

#include "bench/tap.h"
#include "lab/virtio/net_driver.h"

namespace overlay::bench {
namespace {

class VhostUserDevice : public FrameDevice {
 public:
  VhostUserDevice(const std::string& path, const DeviceOptions& options)
      : driver_({.socket_path = path,
                 .receive_queue_size = options.ring_size,
                 .transmit_queue_size = options.ring_size,
                 .max_frame_size = kMaxFrameSize,
                 .use_hugepages = options.use_hugepages}) {
    driver_.set_interrupts_enabled(false);
  }

  bool try_connect() override {
    driver_.service_connection();
    return driver_.is_running();
  }
  size_t receive(std::span<wire::Bytes> frames) override { return driver_.receive(frames); }
  void release() override { driver_.release(); }
  uint8_t* reserve_frame() override { return driver_.reserve_frame(); }
  void commit_frame(size_t size) override { driver_.commit_frame(size); }
  void flush() override { driver_.flush(); }

 private:
  virtio::NetDriver driver_;
};

/// A non-blocking descriptor with one frame per read or write.
class DescriptorDevice : public FrameDevice {
 public:
  struct HostWork {
    bool includes_reads = false;
    bool includes_writes = false;
  };

  DescriptorDevice(common::FileDescriptor descriptor, HostWork host_work)
      : descriptor_(std::move(descriptor)), host_work_(host_work) {}

  size_t receive(std::span<wire::Bytes> frames) override {
    for (size_t index = 0; index < frames.size(); ++index) {
      auto& buffer = input_[index];
      const ssize_t size = run_system_call(host_work_.includes_reads, [&] {
        return read(descriptor_.get(), buffer.data(), buffer.size());
      });
      if (size <= 0) {
        return index;
      }
      frames[index] = std::span(buffer).first(size);
    }
    return frames.size();
  }

  uint8_t* reserve_frame() override { return output_.data(); }

  /// A frame that the kernel refuses counts as lost.
  void commit_frame(size_t size) override {
    run_system_call(host_work_.includes_writes,
                    [&] { return write(descriptor_.get(), output_.data(), size); });
  }

 private:
  template <typename Call>
  ssize_t run_system_call(bool is_host_work, Call call) {
    const auto start_time = std::chrono::steady_clock::now();
    const ssize_t result = call();
    if (is_host_work && result > 0) {
      host_time_ns.add(
          std::chrono::nanoseconds(std::chrono::steady_clock::now() - start_time).count());
    }
    return result;
  }

  common::FileDescriptor descriptor_;
  HostWork host_work_;
  std::array<std::array<uint8_t, kMaxFrameSize>, kBatchSize> input_{};
  std::array<uint8_t, kMaxFrameSize> output_{};
};

common::FileDescriptor open_packet_socket(const std::string& name) {
  auto descriptor = common::check_descriptor(
      socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "create a packet socket");
  constexpr int kBufferSize = 32 << 20;
  for (const int option : {SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    common::check_system_call(
        setsockopt(descriptor.get(), SOL_SOCKET, option, &kBufferSize, sizeof(kBufferSize)),
        "size a packet socket's buffer");
  }
  const sockaddr_ll address = {.sll_family = AF_PACKET,
                               .sll_protocol = htons(ETH_P_IP),
                               .sll_ifindex = static_cast<int>(if_nametoindex(name.c_str()))};
  if (address.sll_ifindex == 0 ||
      bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    common::throw_system_error("bind a packet socket to " + name);
  }
  return descriptor;
}

}  // namespace

std::unique_ptr<FrameDevice> open_device(const std::string& specification,
                                         const DeviceOptions& options) {
  const size_t separator = specification.find(':');
  const std::string type = specification.substr(0, separator);
  const std::string name = specification.substr(separator + 1);
  if (type == "vhost-user") {
    return std::make_unique<VhostUserDevice>(name, options);
  }
  if (type == "tap" || type == "nic") {
    return std::make_unique<DescriptorDevice>(
        open_tap(name, O_NONBLOCK, 0),
        DescriptorDevice::HostWork{.includes_reads = type == "tap", .includes_writes = true});
  }
  if (type == "packet") {
    return std::make_unique<DescriptorDevice>(open_packet_socket(name),
                                              DescriptorDevice::HostWork{});
  }
  throw std::invalid_argument("device \"" + specification +
                              "\" must start with vhost-user:, tap:, nic: or packet:");
}

}  // namespace overlay::bench
