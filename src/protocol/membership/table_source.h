#pragma once

#include <cstdint>

namespace overlay::protocol {

/// Where the tables of a starting host come from.
enum class TableSource : uint8_t {
  kController,
  /// A process of this boot saved them. At most the changes since its end are missing.
  kThisBoot,
  /// The disk may have been restored from a backup.
  kEarlierBoot,
};

}  // namespace overlay::protocol
