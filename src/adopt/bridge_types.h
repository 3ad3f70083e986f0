// The types of the bridge layer that every part of overlay-adopt uses.
#pragma once

#include "bridge/steering.h"
#include "bridge/vxlan_network.h"

namespace overlay::adopt {

using bridge::FdbEntry;
using bridge::Link;
using bridge::Netlink;
using bridge::Steering;
using bridge::VxlanNetwork;

}  // namespace overlay::adopt
