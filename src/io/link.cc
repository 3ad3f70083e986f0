#include "io/link.h"

#include <algorithm>

namespace overlay::io {

size_t Link::send_frames(std::span<const wire::Bytes> frames) {
  std::array<uint32_t, datapath::kBatchSize> sizes;
  size_t sent_count = 0;
  while (sent_count < frames.size()) {
    const wire::Bytes* batch = &frames[sent_count];
    const size_t batch_size = std::min(frames.size() - sent_count, sizes.size());
    for (size_t index = 0; index < batch_size; ++index) {
      sizes[index] = batch[index].size();
    }
    const size_t count = write_frames(
        std::span(sizes).first(batch_size), [&](size_t index) { return batch[index]; },
        [&](size_t index, uint8_t* buffer) { copy_bytes(buffer, batch[index]); });
    sent_count += count;
    if (count < batch_size) {
      break;
    }
  }
  return sent_count;
}

void add_counter(std::vector<DeviceCounter>& counters, std::string_view name, uint64_t value) {
  const auto entry = std::ranges::find(counters, name, &DeviceCounter::name);
  if (entry == counters.end()) {
    counters.push_back({name, value});
  } else {
    entry->value += value;
  }
}

}  // namespace overlay::io
