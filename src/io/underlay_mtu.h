#pragma once

#include "io/factory.h"

namespace overlay::io {

inline constexpr uint32_t kMinUnderlayMtu = 1200;
inline constexpr uint32_t kMaxUnderlayMtu = 9216;

/// The MTU of the uplink's device, at most kMaxUnderlayMtu. Of several devices it is the largest,
/// because path measurements find the smaller ones. Without a device, as for a vhost-user uplink,
/// it is 1,600. Throws std::runtime_error if it is below kMinUnderlayMtu.
uint32_t find_underlay_mtu(const UplinkConfig& config);

}  // namespace overlay::io
