// The fields of the outer IPv4 header that an adopted host takes from its VXLAN devices. They apply
// to every packet of this process, so that a probe fails wherever a frame would.
#pragma once

#include <atomic>
#include <cstdint>

#include "wire/headers.h"

namespace overlay::wire {

struct alignas(2) OuterSettings {
  /// 0: the system's default.
  uint8_t time_to_live = 0;
  /// Of the packets that belong to none of the DscpClasses.
  uint8_t dscp = 0;

  uint8_t get_time_to_live() const {
    return time_to_live != 0 ? time_to_live : Ipv4Header().time_to_live;
  }
  uint8_t apply_dscp(uint8_t traffic_class) const {
    return traffic_class >> 2 == 0 ? traffic_class | dscp << 2 : traffic_class;
  }
  bool operator==(const OuterSettings&) const = default;
};

inline std::atomic<OuterSettings> outer_settings;

inline OuterSettings get_outer_settings() { return outer_settings.load(std::memory_order_relaxed); }
inline void set_outer_settings(OuterSettings settings) {
  outer_settings.store(settings, std::memory_order_relaxed);
}

}  // namespace overlay::wire
