#include "io/vhost/virtqueue.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <cstring>

#include "io/vhost/interrupt.h"

namespace overlay::io::vhost {
namespace {

struct Rings {
  wire::MutableBytes descriptors;
  wire::MutableBytes available;
  wire::MutableBytes used;
};

size_t get_used_ring_size(size_t queue_size) {
  return sizeof(RingHeader) + queue_size * sizeof(UsedElement) + sizeof(uint16_t);
}

Rings locate_rings(const GuestMemory& memory, const QueueConfig& config) {
  if (!std::has_single_bit(config.size) || config.size > kMaxQueueSize) {
    throw ProtocolError(
        fmt::format("queue size {} is not a power of two up to {}", config.size, kMaxQueueSize));
  }
  const auto locate_ring = [&](uint64_t address, size_t size, size_t alignment) {
    uint8_t* data = memory.translate_frontend_address(address, size);
    if (data == nullptr || reinterpret_cast<uintptr_t>(data) % alignment != 0) {
      throw ProtocolError(
          fmt::format("the ring at {:#x} is misaligned or outside the guest's memory", address));
    }
    return wire::MutableBytes(data, size);
  };
  return {
      locate_ring(config.descriptor_address, config.size * sizeof(Descriptor), 16),
      locate_ring(config.available_address,
                  sizeof(RingHeader) + (config.size + 1) * sizeof(uint16_t), 2),
      locate_ring(config.used_address, get_used_ring_size(config.size), 4),
  };
}

/// Orders a store to a ring before a load from another, against the guest's matching barrier.
void order_store_before_load() {
#ifdef __SANITIZE_THREAD__
  __sync_synchronize();
#else
  std::atomic_thread_fence(std::memory_order_seq_cst);
#endif
}

}  // namespace

Virtqueue::Virtqueue(const GuestMemory& memory, const QueueConfig& config, uint64_t features,
                     QueueCounters& counters)
    : memory_(memory),
      counters_(counters),
      index_mask_(config.size - 1),
      skipped_count_(config.skipped_count),
      net_header_size_((features & (kFeatureVersion1 | kFeatureMergeableBuffers)) != 0
                           ? kNetHeaderSize
                           : kLegacyNetHeaderSize),
      is_logging_((features & kFeatureLogAll) != 0),
      call_descriptor_(config.call.get()),
      log_address_(is_logging_ ? config.log_address : std::nullopt) {
  const Rings rings = locate_rings(memory, config);
  descriptors_ = reinterpret_cast<const Descriptor*>(rings.descriptors.data());
  available_header_ = reinterpret_cast<const RingHeader*>(rings.available.data());
  available_ = reinterpret_cast<const uint16_t*>(available_header_ + 1);
  used_header_ = reinterpret_cast<RingHeader*>(rings.used.data());
  used_ = reinterpret_cast<UsedElement*>(used_header_ + 1);
  available_index_ = next_index_ = used_index_ = load_once(used_header_->index) + skipped_count_;
  store_used_flags(kSuppressNotifications);
}

void Virtqueue::apply_base_index(const GuestMemory& memory, QueueConfig& config) {
  if (!std::exchange(config.is_base_pending, false)) {
    return;
  }
  const Rings rings = locate_rings(memory, config);
  const auto load_index = [](wire::MutableBytes ring) {
    return load_once(reinterpret_cast<const RingHeader*>(ring.data())->index);
  };
  const uint16_t used_index = load_index(rings.used);
  const uint16_t skipped_count = config.base_index - used_index;
  // A front end that reconnects may not know the position. DPDK's then sends 0, and an index
  // outside the available buffers would repeat frames or read stale descriptors.
  const bool is_valid =
      skipped_count <= static_cast<uint16_t>(load_index(rings.available) - used_index) &&
      (config.base_index != 0 || skipped_count == config.skipped_count);
  config.skipped_count = is_valid ? skipped_count : 0;
}

void Virtqueue::prefault_rings(const GuestMemory& memory, const QueueConfig& config) {
  const Rings rings = locate_rings(memory, config);
  for (const wire::MutableBytes ring : {rings.descriptors, rings.available, rings.used}) {
    const size_t padding = reinterpret_cast<uintptr_t>(ring.data()) % ::getpagesize();
    ::madvise(ring.data() - padding, padding + ring.size(), MADV_POPULATE_WRITE);
  }
}

bool Virtqueue::has_had_buffer(const GuestMemory& memory, const QueueConfig& config) {
  const Rings rings = locate_rings(memory, config);
  // The index alone is also 0 after a wrap.
  return load_once(reinterpret_cast<const RingHeader*>(rings.available.data())->index) != 0 ||
         load_once(reinterpret_cast<const UsedElement*>(rings.used.data() + sizeof(RingHeader))
                       ->written_size) != 0;
}

uint64_t Virtqueue::infer_features(const GuestMemory& memory, const QueueConfig& receive_config) {
  constexpr uint64_t kLegacyRingAlignment = 4096;
  constexpr uint32_t kUntaggedFrameSize = 1514;
  constexpr uint32_t kTaggedFrameSize = 1518;
  const Rings rings = locate_rings(memory, receive_config);
  // A legacy driver must use this alignment, and a modern one may.
  const bool may_be_legacy = receive_config.used_address % kLegacyRingAlignment == 0;
  const size_t mask = receive_config.size - 1;
  const auto* header = reinterpret_cast<const RingHeader*>(rings.available.data());
  const uint16_t head = load_once(
      reinterpret_cast<const uint16_t*>(header + 1)[(load_once(header->index) - 1) & mask]);
  const Descriptor latest_buffer =
      load_descriptor(reinterpret_cast<const Descriptor*>(rings.descriptors.data())[head & mask]);
  uint32_t size = latest_buffer.size;
  const bool is_indirect = (latest_buffer.flags & kDescriptorIndirect) != 0;
  if (const uint8_t* table = memory.find_range(latest_buffer.address)
                                 .translate_buffer(latest_buffer.address, sizeof(Descriptor));
      is_indirect && table != nullptr) {
    std::memcpy(&size, table + offsetof(Descriptor, size), sizeof(size));
  }
  const auto is_for_one_frame = [size](uint32_t header_size) {
    return size == header_size || size == header_size + kUntaggedFrameSize ||
           size == header_size + kTaggedFrameSize;
  };
  // A driver without features must give the short header a descriptor of its own.
  if (may_be_legacy && (size == 0 || is_for_one_frame(kLegacyNetHeaderSize))) {
    return 0;
  }
  const bool can_merge = !is_indirect && (latest_buffer.flags & kDescriptorNext) == 0 &&
                         !is_for_one_frame(kNetHeaderSize);
  return kFeatureVersion1 | (can_merge ? kFeatureMergeableBuffers : 0);
}

bool Virtqueue::enable_kicks() {
  set_used_flags(0);
  order_store_before_load();
  const uint16_t known_index = available_index_;
  refresh_available_index();
  return available_index_ == known_index;
}

void Virtqueue::send_interrupt() {
  if (call_descriptor_ >= 0) {
    ++counters_.interrupts;
    signal_interrupt(call_descriptor_);
  }
}

void Virtqueue::refresh_available_index() {
  if (is_corrupt_) [[unlikely]] {
    return;
  }
  available_index_ = __atomic_load_n(&available_header_->index, __ATOMIC_ACQUIRE);
  if (static_cast<uint16_t>(available_index_ - next_index_) > index_mask_ + 1) [[unlikely]] {
    mark_corrupt();
  }
}

void Virtqueue::mark_corrupt() {
  ++counters_.corrupt_rings;
  is_corrupt_ = true;
  available_index_ = next_index_;
}

void Virtqueue::store_used_flags(uint16_t flags) {
  used_flags_ = flags;
  store_once(used_header_->flags, flags);
  log_used_ring();
}

void Virtqueue::log_used_ring() const {
  if (log_address_) [[unlikely]] {
    memory_.log_write(*log_address_, get_used_ring_size(index_mask_ + 1));
  }
}

void Virtqueue::publish_used() {
  if (used_index_ == next_index_) {
    return;
  }
  used_index_ = next_index_;
  __atomic_store_n(&used_header_->index, used_index_ - skipped_count_, __ATOMIC_RELEASE);
  log_used_ring();
  order_store_before_load();
  if ((load_once(available_header_->flags) & kSuppressNotifications) == 0) {
    send_interrupt();
  }
}

bool Virtqueue::append_buffer(uint64_t address, uint32_t size) {
  // A buffer can continue in an adjacent region.
  for (size_t region_count = 0; size != 0 && region_count < kMaxRegionCount; ++region_count) {
    cached_range_ = memory_.find_range(address);
    if (cached_range_.size == 0) {
      return false;
    }
    const uint64_t offset = address - cached_range_.guest_address;
    const uint32_t extent_size = std::min<uint64_t>(size, cached_range_.size - offset);
    extents_.push_back({cached_range_.data + offset, extent_size, address});
    address += extent_size;
    size -= extent_size;
  }
  return size == 0;
}

bool Virtqueue::append_chain(uint16_t head, uint16_t direction, size_t& descriptor_budget) {
  const uint8_t* indirect_table = nullptr;
  size_t table_size = index_mask_ + 1;
  for (size_t index = head; index < table_size && descriptor_budget > 0;) {
    Descriptor descriptor;
    if (indirect_table == nullptr) {
      descriptor = load_descriptor(descriptors_[index]);
    } else {
      // An indirect table need not be aligned. The barrier stops the compiler from loading again.
      std::memcpy(&descriptor, indirect_table + index * sizeof(Descriptor), sizeof(Descriptor));
      asm volatile("" : "+m"(descriptor));
    }
    if ((descriptor.flags & kDescriptorIndirect) != 0) {
      if (indirect_table != nullptr) {
        return false;
      }
      indirect_table = memory_.find_range(descriptor.address)
                           .translate_buffer(descriptor.address, descriptor.size);
      table_size = indirect_table == nullptr ? 0 : descriptor.size / sizeof(Descriptor);
      index = 0;
      continue;
    }
    --descriptor_budget;
    if ((descriptor.flags & kDescriptorWrite) != direction ||
        !append_buffer(descriptor.address, descriptor.size)) {
      return false;
    }
    if ((descriptor.flags & kDescriptorNext) == 0) {
      return true;
    }
    index = descriptor.next;
  }
  return false;
}

}  // namespace overlay::io::vhost
