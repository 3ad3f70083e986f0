// The driver's side of a split virtqueue (virtio 1.1, section 2.6), with one descriptor per buffer.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "common/cpu_hints.h"

namespace overlay::virtio {

class Virtqueue {
 public:
  struct Descriptor {
    uint64_t address;
    uint32_t length;
    uint16_t flags;
    uint16_t next;
  };
  struct UsedElement {
    uint32_t descriptor_index;
    uint32_t length;
  };
  static constexpr uint16_t kDeviceWritable = 2;

  /// Bytes that the three areas of a queue of `size` entries occupy.
  static constexpr size_t get_memory_size(uint32_t size) {
    return get_used_offset(size) + align(sizeof(RingHeader) + size * sizeof(UsedElement) + 2);
  }

  Virtqueue() = default;
  /// `memory` is zeroed, `size` is a power of two, and both rings start at `first_index`.
  Virtqueue(uint8_t* memory, uint32_t size, uint16_t first_index)
      : descriptors_(reinterpret_cast<Descriptor*>(memory)),
        available_(reinterpret_cast<RingHeader*>(memory + size * sizeof(Descriptor))),
        used_(reinterpret_cast<RingHeader*>(memory + get_used_offset(size))),
        mask_(size - 1),
        next_available_(first_index),
        next_used_(first_index) {
    available_->index = first_index;
    used_->index = first_index;
  }

  uint32_t get_size() const { return mask_ + 1; }
  Descriptor& get_descriptor(uint32_t index) { return descriptors_[index & mask_]; }
  const void* get_descriptor_area() const { return descriptors_; }
  const void* get_available_area() const { return available_; }
  const void* get_used_area() const { return used_; }

  /// The position of the next push_available().
  uint16_t get_next_available() const { return next_available_; }
  uint16_t get_available_entry(uint16_t position) const {
    return reinterpret_cast<uint16_t*>(available_ + 1)[position & mask_];
  }
  void push_available(uint16_t descriptor_index) {
    // An unchanged entry is not written, so its cache line stays shared with the device.
    uint16_t& entry = reinterpret_cast<uint16_t*>(available_ + 1)[next_available_++ & mask_];
    if (entry != descriptor_index) {
      entry = descriptor_index;
    }
  }
  /// Makes pushed entries visible. Returns true if the device asks for a notification.
  bool publish_available() {
    std::atomic_ref(available_->index).store(next_available_, std::memory_order_seq_cst);
    return (std::atomic_ref(used_->flags).load(std::memory_order_seq_cst) & kNoNotification) == 0;
  }

  uint16_t load_used_index() const {
    return std::atomic_ref(used_->index).load(std::memory_order_seq_cst);
  }
  uint16_t count_used() const { return load_used_index() - next_used_; }
  UsedElement pop_used() { return reinterpret_cast<UsedElement*>(used_ + 1)[next_used_++ & mask_]; }

  UsedElement peek_used(uint16_t offset) const {
    return reinterpret_cast<UsedElement*>(used_ + 1)[(next_used_ + offset) & mask_];
  }

  /// Each requests the cache lines that the next push, or the next pop, will touch.
  void prefetch_available() const {
    common::prefetch_for_write(available_);
    common::prefetch_for_write(
        &reinterpret_cast<uint16_t*>(available_ + 1)[next_available_ & mask_]);
  }
  void prefetch_used() const {
    __builtin_prefetch(used_);
    __builtin_prefetch(&reinterpret_cast<UsedElement*>(used_ + 1)[next_used_ & mask_]);
  }

  void set_interrupts_enabled(bool is_enabled) {
    std::atomic_ref(available_->flags).store(is_enabled ? 0 : kNoNotification);
  }

 private:
  struct RingHeader {
    uint16_t flags;
    uint16_t index;
  };
  static constexpr uint16_t kNoNotification = 1;

  static constexpr size_t align(size_t size) { return (size + 127) & ~size_t{127}; }
  static constexpr size_t get_used_offset(uint32_t size) {
    return align(size * (sizeof(Descriptor) + sizeof(uint16_t)) + sizeof(RingHeader) + 2);
  }

  Descriptor* descriptors_ = nullptr;
  RingHeader* available_ = nullptr;
  RingHeader* used_ = nullptr;
  uint32_t mask_ = 0;
  uint16_t next_available_ = 0;
  uint16_t next_used_ = 0;
};

}  // namespace overlay::virtio
