#pragma once

#include <net/if.h>

#include <string>

namespace overlay::io {

/// Throws std::runtime_error if `name` is not a valid interface name.
ifreq make_interface_request(const std::string& name);

/// Runs an ioctl of netdevice(7) and returns the updated request. Throws std::system_error.
ifreq run_interface_request(unsigned long command, ifreq request);

}  // namespace overlay::io
