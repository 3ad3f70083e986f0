#include "io/interface_request.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "common/system_error.h"

namespace overlay::io {

ifreq make_interface_request(const std::string& name) {
  // The kernel would expand "%d" to a number of its own choice.
  if (name.empty() || name.size() >= IFNAMSIZ ||
      name.find_first_of(std::string_view("%/: \t\n\0", 7)) != std::string::npos) {
    throw std::runtime_error(fmt::format(
        "interface name \"{}\" must have 1 to {} characters, without white space, %, / or :", name,
        IFNAMSIZ - 1));
  }
  ifreq request = {};
  name.copy(request.ifr_name, name.size());
  return request;
}

ifreq run_interface_request(unsigned long command, ifreq request) {
  const std::string operation = fmt::format("interface {}: ioctl {:#x}", request.ifr_name, command);
  const common::FileDescriptor socket =
      common::check_descriptor(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), operation);
  common::check_system_call(::ioctl(socket.get(), command, &request), operation);
  return request;
}

}  // namespace overlay::io
