#pragma once

#include "io/factory.h"

namespace overlay::io::ethernet {

/// Opens new links if `exported` is empty.
std::vector<std::unique_ptr<Uplink>> make_uplinks(const UplinkConfig& config,
                                                  std::vector<ExportedDevice> exported);

}  // namespace overlay::io::ethernet
