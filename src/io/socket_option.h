#pragma once

#include <fmt/format.h>
#include <linux/filter.h>
#include <sys/socket.h>

#include <vector>

#include "common/system_error.h"

namespace overlay::io {

template <typename Value>
void set_socket_option(int socket, int level, int option, const Value& value) {
  if (::setsockopt(socket, level, option, &value, sizeof(value)) < 0) {
    const int error_number = errno;
    common::throw_system_error(fmt::format("set socket option {} at level {}", option, level),
                               error_number);
  }
}

/// `option` is SO_ATTACH_FILTER or SO_ATTACH_REUSEPORT_CBPF.
inline void attach_socket_filter(int socket, int option, std::vector<sock_filter> instructions) {
  const sock_fprog program = {static_cast<uint16_t>(instructions.size()), instructions.data()};
  set_socket_option(socket, SOL_SOCKET, option, program);
}

}  // namespace overlay::io
