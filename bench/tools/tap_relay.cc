// Copies frames between two TAP devices with checksum and segmentation offload, as QEMU or
// vhost-net does between a guest and its host's TAP device.
#include <iostream>
#include <thread>

#include "bench/tap.h"
#include "common/program.h"

namespace overlay::bench {
namespace {

common::FileDescriptor open_offloaded_tap(const std::string& name) {
  common::FileDescriptor descriptor = open_tap(name, 0, IFF_VNET_HDR);
  common::check_system_call(
      ioctl(descriptor.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6),
      "enable offloads on " + name);
  return descriptor;
}

/// Returns when the input device is removed.
void relay_frames(int input, int output) {
  std::vector<uint8_t> buffer(128 << 10);
  for (ssize_t size = 0; (size = read(input, buffer.data(), buffer.size())) > 0;) {
    // As on a wire, a frame for a device that is down is lost.
    std::ignore = write(output, buffer.data(), size);
  }
}

}  // namespace
}  // namespace overlay::bench

int main(int argc, char** argv) {
  CLI::App app("The guest-to-host copy of bench/compare's kernel VXLAN host", "bench-tap-relay");
  std::array<std::string, 2> names;
  app.add_option("devices", names, "Two TAP devices")->required();
  return overlay::common::run_program(app, argc, argv, [&] {
    const auto first = overlay::bench::open_offloaded_tap(names[0]);
    const auto second = overlay::bench::open_offloaded_tap(names[1]);
    std::cout << "ready" << std::endl;
    const std::jthread reverse(overlay::bench::relay_frames, second.get(), first.get());
    overlay::bench::relay_frames(first.get(), second.get());
    return 0;
  });
}
