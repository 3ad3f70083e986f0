#include "bridge/hold_device.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <thread>

#include "io/tap/interface.h"

namespace overlay::bridge {

HoldDevice::HoldDevice(Netlink& netlink, Steering& steering, std::string_view name_pattern,
                       bool has_offloads)
    : steering_(steering),
      device_(common::check_descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC),
                                       "open /dev/net/tun")) {
  ifreq request{};
  name_pattern.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | (has_offloads ? IFF_VNET_HDR : 0);
  common::check_system_call(ioctl(device_.get(), TUNSETIFF, &request), "create a TAP device");
  if (has_offloads) {
    common::check_system_call(
        ioctl(device_.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6 | TUN_F_TSO_ECN),
        "enable offloads on a TAP device");
  }
  ifindex_ = static_cast<int>(if_nametoindex(request.ifr_name));
  netlink.remove_qdisc(ifindex_);
  io::tap::configure_new_interface(request.ifr_name);
  netlink.set_queue_length(ifindex_, kQueuePackets);
}

HoldDevice::HoldDevice(Steering& steering, common::FileDescriptor device)
    : steering_(steering), device_(std::move(device)) {
  ifreq request{};
  common::check_system_call(ioctl(device_.get(), TUNGETIFF, &request), "query a TAP device");
  ifindex_ = static_cast<int>(if_nametoindex(request.ifr_name));
}

void HoldDevice::delete_in_background() {
  std::thread([device = std::move(device_)] {}).detach();
}

std::span<uint8_t> HoldDevice::read_packet(std::span<uint8_t> buffer) {
  return buffer.first(std::max<ssize_t>(read(device_.get(), buffer.data(), buffer.size()), 0));
}

void HoldDevice::write_packet(std::span<const uint8_t> packet) {
  if (write(device_.get(), packet.data(), packet.size()) < 0) {
    spdlog::warn("cannot release a held frame of {} bytes", packet.size());
  }
}

}  // namespace overlay::bridge
