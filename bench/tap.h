#pragma once

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <string>

#include "common/system_error.h"

namespace overlay::bench {

/// Attaches to the TAP device `name`. `open_flags` and `tun_flags` are added to the usual ones.
inline common::FileDescriptor open_tap(const std::string& name, int open_flags, int tun_flags) {
  auto descriptor = common::check_descriptor(open("/dev/net/tun", O_RDWR | O_CLOEXEC | open_flags),
                                             "open /dev/net/tun");
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = static_cast<int16_t>(IFF_TAP | IFF_NO_PI | tun_flags);
  common::check_system_call(ioctl(descriptor.get(), TUNSETIFF, &request), "attach to " + name);
  return descriptor;
}

}  // namespace overlay::bench
