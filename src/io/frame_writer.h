// Writes batches of frames to a ring. `target` has reserve_frames() and commit_frames() as in Link.
#pragma once

#include <array>
#include <span>

#include "datapath/port.h"
#include "io/copy.h"

namespace overlay::io {

/// How many frames ahead of a copy the buffers are prefetched.
inline constexpr size_t kPrefetchDistance = 2;

/// Calls `write_frame(index, buffer)` for a prefix of at most datapath::kBatchSize frames, commits
/// them and returns their count. `get_source(index)` returns the bulk of what it will copy.
size_t write_frames(auto& target, std::span<const uint32_t> frame_sizes, auto get_source,
                    auto write_frame) {
  std::array<uint8_t*, datapath::kBatchSize> buffers;
  size_t index = 0;
  while (index < frame_sizes.size()) {
    const size_t end = index + target.reserve_frames(frame_sizes.subspan(index), &buffers[index]);
    if (end == index) {
      break;
    }
    for (size_t next = index; index < end; ++index) {
      for (; next < std::min(index + kPrefetchDistance + 1, end); ++next) {
        if (frame_sizes[next] > kFrameHeadSize) {
          prefetch_frame_tail<Access::kWrite>(buffers[next], frame_sizes[next]);
          prefetch_frame_tail<Access::kRead>(get_source(next).data(), get_source(next).size());
        }
      }
      write_frame(index, buffers[index]);
    }
    target.commit_frames();
  }
  return index;
}

/// Copies a prefix of `frames`, and returns its length.
size_t copy_frames(auto& target, std::span<const wire::Bytes> frames) {
  std::array<uint32_t, datapath::kBatchSize> sizes;
  size_t sent_count = 0;
  while (sent_count < frames.size()) {
    const wire::Bytes* batch = &frames[sent_count];
    const size_t batch_size = std::min(frames.size() - sent_count, sizes.size());
    for (size_t index = 0; index < batch_size; ++index) {
      sizes[index] = batch[index].size();
    }
    const size_t count = write_frames(
        target, std::span(sizes).first(batch_size), [&](size_t index) { return batch[index]; },
        [&](size_t index, uint8_t* buffer) { copy_bytes(buffer, batch[index]); });
    sent_count += count;
    if (count < batch_size) {
      break;
    }
  }
  return sent_count;
}

}  // namespace overlay::io
