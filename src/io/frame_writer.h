// Writes batches of frames to a ring. `target` has reserve_frames() and commit_frames() as in Link.
#pragma once

#include <array>
#include <bit>
#include <span>
#include <utility>

#include "datapath/port.h"
#include "io/copy.h"

namespace overlay::io {

/// How many frames ahead of a copy the buffers are prefetched.
inline constexpr size_t kPrefetchDistance = 2;

/// For a frame up to this size, the prefetches of its reservation suffice.
inline constexpr size_t kMaxShortFrameSize = kFrameHeadSize + kCacheLineSize;

/// Calls `write_frame(index, buffer)` for a prefix of at most datapath::kBatchSize frames, commits
/// them and returns their count. `get_source(index)` returns the bulk of what it will copy. The
/// short frames of a reservation are written first, which makes the branches on their sizes
/// predictable.
size_t write_frames(auto& target, std::span<const uint32_t> frame_sizes, auto get_source,
                    auto write_frame) {
  static_assert(datapath::kBatchSize <= 64);
  std::array<uint8_t*, datapath::kBatchSize> buffers;
  size_t begin = 0;
  while (begin < frame_sizes.size()) {
    const size_t count = target.reserve_frames(frame_sizes.subspan(begin), &buffers[begin]);
    if (count == 0) {
      break;
    }
    uint64_t long_mask = 0;
    for (size_t index = begin + count; index-- > begin;) {
      long_mask = 2 * long_mask + (frame_sizes[index] > kMaxShortFrameSize ? 1 : 0);
    }
    uint64_t short_mask = ~long_mask & UINT64_MAX >> (64 - count);
    const auto take_index = [begin](uint64_t& mask) {
      return begin + std::countr_zero(std::exchange(mask, mask & (mask - 1)));
    };
    auto prefetch_long_frame = [&, mask = long_mask]() mutable {
      if (mask != 0) {
        const size_t index = take_index(mask);
        prefetch_frame_tail<Access::kWrite>(buffers[index], frame_sizes[index]);
        prefetch_frame_tail<Access::kRead>(get_source(index).data(), get_source(index).size());
      }
    };
    for (size_t distance = 0; distance < kPrefetchDistance; ++distance) {
      prefetch_long_frame();
    }
    while (short_mask != 0) {
      const size_t index = take_index(short_mask);
      write_frame(index, buffers[index]);
    }
    while (long_mask != 0) {
      prefetch_long_frame();
      const size_t index = take_index(long_mask);
      write_frame(index, buffers[index]);
    }
    target.commit_frames();
    begin += count;
  }
  return begin;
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
