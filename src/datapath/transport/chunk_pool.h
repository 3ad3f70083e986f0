#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace overlay::datapath {

/// Blocks of a few fixed sizes. The block that was freed last is reused first, because it is the
/// most likely to be cached.
class ChunkPool {
 public:
  static constexpr uint8_t kClassCount = 5;
  static constexpr size_t get_size(uint8_t size_class) { return size_t{256} << 2 * size_class; }
  /// The smallest class with at least `size` bytes, or else the largest.
  static uint8_t select_class(size_t size);

  /// Free blocks return to the heap before the pool grows beyond `max_byte_count`.
  explicit ChunkPool(size_t max_byte_count) : max_byte_count_(max_byte_count) {}
  ChunkPool(const ChunkPool&) = delete;
  ChunkPool& operator=(const ChunkPool&) = delete;
  ~ChunkPool() { release_free_blocks(); }

  void* allocate_block(uint8_t size_class);
  void free_block(void* block, uint8_t size_class) { free_blocks_[size_class].push_back(block); }
  /// Touches `byte_count` bytes of free blocks, divided among the classes.
  void prefault_blocks(size_t byte_count);

 private:
  void release_free_blocks();

  size_t max_byte_count_;
  /// Of the used and the free blocks.
  size_t byte_count_ = 0;
  std::array<std::vector<void*>, kClassCount> free_blocks_;
};

}  // namespace overlay::datapath
