#pragma once

#include <linux/if_xdp.h>

#include "io/mapping.h"

namespace overlay::io::xdp {

/// A single-producer, single-consumer ring that an AF_XDP socket shares with the kernel.
template <typename Entry, uint32_t kSize>
class Ring {
 public:
  Ring(int socket, const xdp_ring_offset& offsets, uint64_t page_offset)
      : mapping_(map_shared_file(socket, offsets.desc + kSize * sizeof(Entry), page_offset)),
        producer_(reinterpret_cast<uint32_t*>(mapping_.get() + offsets.producer)),
        consumer_(reinterpret_cast<uint32_t*>(mapping_.get() + offsets.consumer)),
        flags_(reinterpret_cast<uint32_t*>(mapping_.get() + offsets.flags)),
        entries_(reinterpret_cast<Entry*>(mapping_.get() + offsets.desc)) {}

  uint32_t load_producer() const { return __atomic_load_n(producer_, __ATOMIC_ACQUIRE); }
  uint32_t load_consumer() const { return __atomic_load_n(consumer_, __ATOMIC_ACQUIRE); }
  void store_producer(uint32_t index) { __atomic_store_n(producer_, index, __ATOMIC_RELEASE); }
  void store_consumer(uint32_t index) { __atomic_store_n(consumer_, index, __ATOMIC_RELEASE); }
  bool is_empty() const { return load_producer() == load_consumer(); }
  bool needs_wakeup() const {
    return (__atomic_load_n(flags_, __ATOMIC_RELAXED) & XDP_RING_NEED_WAKEUP) != 0;
  }
  Entry& operator[](uint32_t index) { return entries_[index % kSize]; }

 private:
  Mapping mapping_;
  uint32_t* producer_;
  uint32_t* consumer_;
  uint32_t* flags_;
  Entry* entries_;
};

}  // namespace overlay::io::xdp
