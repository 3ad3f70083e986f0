#include "io/link.h"

#include <algorithm>

namespace overlay::io {

void add_counter(std::vector<DeviceCounter>& counters, std::string_view name, uint64_t value) {
  const auto entry = std::ranges::find(counters, name, &DeviceCounter::name);
  if (entry == counters.end()) {
    counters.push_back({name, value});
  } else {
    entry->value += value;
  }
}

}  // namespace overlay::io
