#pragma once

#include <set>
#include <string>

#include "io/factory.h"

namespace overlay::io {

inline constexpr uint32_t kMinUnderlayMtu = 1200;
inline constexpr uint32_t kMaxUnderlayMtu = 9216;

/// The devices on which the uplink sends. Empty if it has none.
std::set<std::string> find_underlay_devices(const UplinkConfig& config);

/// The MTU of the device in `names`, at most kMaxUnderlayMtu. Of several devices it is the largest,
/// because path measurements find the smaller ones. Without a device, as for a vhost-user uplink,
/// it is 1,600. Throws std::runtime_error if it is below kMinUnderlayMtu.
uint32_t read_underlay_mtu(const std::set<std::string>& names);

}  // namespace overlay::io
