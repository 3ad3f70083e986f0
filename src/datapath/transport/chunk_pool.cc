#include "datapath/transport/chunk_pool.h"

#include <cstring>

#include "common/prefetch.h"

namespace overlay::datapath {

uint8_t ChunkPool::select_class(size_t size) {
  uint8_t size_class = 0;
  while (size_class + 1 < kClassCount && get_size(size_class) < size) {
    ++size_class;
  }
  return size_class;
}

void* ChunkPool::allocate_block(uint8_t size_class) {
  if (std::vector<void*>& blocks = free_blocks_[size_class]; !blocks.empty()) {
    void* block = blocks.back();
    blocks.pop_back();
    common::prefetch_range(blocks.empty() ? block : blocks.back(), get_size(0));
    return block;
  }
  if (byte_count_ + get_size(size_class) > max_byte_count_) {
    release_free_blocks();
  }
  byte_count_ += get_size(size_class);
  return ::operator new(get_size(size_class));
}

void ChunkPool::prefault_blocks(size_t byte_count) {
  for (uint8_t size_class = 0; size_class < kClassCount; ++size_class) {
    std::vector<void*> blocks(byte_count / kClassCount / get_size(size_class));
    for (void*& block : blocks) {
      block = std::memset(allocate_block(size_class), 0, get_size(size_class));
    }
    for (void* block : blocks) {
      free_block(block, size_class);
    }
  }
}

void ChunkPool::release_free_blocks() {
  for (uint8_t size_class = 0; size_class < kClassCount; ++size_class) {
    for (void* block : free_blocks_[size_class]) {
      ::operator delete(block);
      byte_count_ -= get_size(size_class);
    }
    free_blocks_[size_class].clear();
  }
}

}  // namespace overlay::datapath
