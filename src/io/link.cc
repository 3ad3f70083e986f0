#include "io/link.h"

#include <algorithm>

#include "io/copy.h"

namespace overlay::io {

size_t Link::send_frames(std::span<const wire::Bytes> frames) {
  std::array<uint32_t, datapath::kBatchSize> sizes;
  std::array<uint8_t*, datapath::kBatchSize> buffers;
  size_t sent_count = 0;
  while (sent_count < frames.size()) {
    const wire::Bytes* batch = &frames[sent_count];
    const size_t batch_size = std::min(frames.size() - sent_count, sizes.size());
    for (size_t index = 0; index < batch_size; ++index) {
      sizes[index] = batch[index].size();
    }
    const size_t count = reserve_frames(std::span(sizes).first(batch_size), buffers.data());
    if (count == 0) {
      break;
    }
    for (size_t index = 0; index < count; ++index) {
      copy_bytes(buffers[index], batch[index]);
    }
    commit_frames();
    sent_count += count;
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
