// Makes a network namespace a VM: it moves frames between the namespace's TAP device and the VM's
// port on the host, with checksum and segmentation offload. Toward a TAP port it does the work of
// QEMU or vhost-net, and toward a vhost-user port that of the guest's virtio driver.
#include <sys/mman.h>

#include <atomic>
#include <iostream>
#include <thread>

#include "bench/tap.h"
#include "bench/tools/offload_driver.h"
#include "common/program.h"

namespace overlay::bench {
namespace {

/// The time in system calls on the host's TAP device, in a file that bench/compare reads.
using HostTime = std::atomic<uint64_t>;

common::FileDescriptor open_guest_tap(const std::string& name, bool has_offloads) {
  common::FileDescriptor descriptor = open_tap(name, 0, IFF_VNET_HDR);
  const int header_size = OffloadDriver::kHeaderSize;
  const unsigned long offloads = has_offloads ? TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6 : 0;
  common::check_system_call(ioctl(descriptor.get(), TUNSETVNETHDRSZ, &header_size), name);
  common::check_system_call(ioctl(descriptor.get(), TUNSETOFFLOAD, offloads), name);
  return descriptor;
}

HostTime& map_host_time(const std::string& path) {
  const auto file = common::check_descriptor(open(path.c_str(), O_RDWR | O_CREAT, 0600), path);
  common::check_system_call(ftruncate(file.get(), sizeof(HostTime)), path);
  void* memory = mmap(nullptr, sizeof(HostTime), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) {
    common::throw_system_error(path);
  }
  return *static_cast<HostTime*>(memory);
}

uint64_t read_thread_time_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

/// Returns when the input device is removed. `host_time` may be null.
void relay_frames(int input, int output, int host_descriptor, HostTime* host_time) {
  const auto run_call = [&](int descriptor, auto call) {
    const bool is_timed = host_time != nullptr && descriptor == host_descriptor;
    const uint64_t start_ns = is_timed ? read_thread_time_ns() : 0;
    const ssize_t result = call();
    if (is_timed) {
      *host_time += read_thread_time_ns() - start_ns;
    }
    return result;
  };
  std::vector<uint8_t> buffer(128 << 10);
  ssize_t size = 0;
  while ((size = run_call(input, [&] { return read(input, buffer.data(), buffer.size()); })) > 0) {
    // As on a wire, a frame for a device that is down is lost.
    run_call(output, [&] { return write(output, buffer.data(), size); });
  }
}

void relay_to_tap(const std::string& guest_name, const std::string& port_name,
                  HostTime* host_time) {
  const auto guest = open_guest_tap(guest_name, true);
  const auto port = open_guest_tap(port_name, true);
  std::cout << "ready" << std::endl;
  const std::jthread reverse(relay_frames, port.get(), guest.get(), port.get(), host_time);
  relay_frames(guest.get(), port.get(), port.get(), host_time);
}

void relay_to_vhost_user(const std::string& guest_name, const std::string& socket_path) {
  OffloadDriver driver(socket_path);
  const auto guest = open_guest_tap(guest_name, driver.has_offloads());
  std::cout << "ready" << std::endl;
  const std::jthread reverse([&] { driver.receive_into(guest.get()); });
  driver.transmit_from(guest.get());
}

}  // namespace
}  // namespace overlay::bench

int main(int argc, char** argv) {
  CLI::App app("The virtual NIC of bench/compare's TCP and ping guests", "bench-guest-relay");
  std::string guest;
  std::string tap;
  std::string socket_path;
  std::string host_time_path;
  app.add_option("guest", guest, "The guest's TAP device")->required();
  CLI::App& port = *app.add_option_group("port")->require_option(1);
  port.add_option("--tap", tap, "The host's TAP device");
  port.add_option("--vhost-user", socket_path, "The host's vhost-user socket");
  app.add_option("--host-time", host_time_path, "File for the nanoseconds of the host's work");
  return overlay::common::run_program(app, argc, argv, [&] {
    using namespace overlay::bench;
    HostTime* host_time = host_time_path.empty() ? nullptr : &map_host_time(host_time_path);
    tap.empty() ? relay_to_vhost_user(guest, socket_path) : relay_to_tap(guest, tap, host_time);
    return 0;
  });
}
