// The types of the bridge layer that every part of overlay-adopt uses.
#pragma once

#include "bridge/steering.h"
#include "bridge/stock_host.h"

namespace overlay::adopt {

using bridge::FdbEntry;
using bridge::Link;
using bridge::Netlink;
using bridge::Steering;
using bridge::StockNetwork;

}  // namespace overlay::adopt
