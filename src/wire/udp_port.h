// The UDP ports that this process uses for the formats.
#pragma once

#include <atomic>

#include "wire/format.h"

namespace overlay::wire {

/// The fleet's: see schema::Host::vxlan_port.
inline std::atomic<uint16_t> vxlan_port = kKernelFormatInfo.udp_port;

/// The port of VXLAN packets, and of the kernel's VXLAN devices.
inline uint16_t get_vxlan_port() { return vxlan_port.load(std::memory_order_relaxed); }

/// An uplink keeps its sockets, so it must be created again after a change.
inline void set_vxlan_port(uint16_t port) { vxlan_port.store(port, std::memory_order_relaxed); }

/// Returns the port that a stored `port` stands for, in which 0 is the default.
constexpr uint16_t resolve_vxlan_port(uint32_t port) {
  return port != 0 ? port : kKernelFormatInfo.udp_port;
}

/// False for every format of a later generation.
constexpr bool is_kernel_format(Format format) { return kGeneration == 0 && format == kVxlan; }

inline uint16_t get_udp_port(Format format) {
  const std::array<uint16_t, 2> ports = {kFormatInfo[format].udp_port, get_vxlan_port()};
  return ports[is_kernel_format(format) ? 1 : 0];
}

}  // namespace overlay::wire
