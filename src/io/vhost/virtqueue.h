// The device's side of a split virtqueue. The guest can rewrite the rings at any moment, so each
// value is loaded once and then validated.
//
// Buffers are used in the order in which they became available. Between batches the used index is
// therefore the whole position of a queue, and a new process resumes from guest memory and the
// QueueConfig alone. All indexes here are those of the available ring.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "datapath/discard_counter.h"
#include "io/copy.h"
#include "io/vhost/guest_memory.h"

namespace overlay::io::vhost {

template <typename Value>
Value load_once(const Value& value) {
  return __atomic_load_n(&value, __ATOMIC_RELAXED);
}

template <typename Value>
void store_once(Value& destination, Value value) {
  __atomic_store_n(&destination, value, __ATOMIC_RELAXED);
}

/// What the front end has said about a queue.
struct QueueConfig {
  uint32_t size = 0;
  uint64_t descriptor_address = 0;
  uint64_t available_address = 0;
  uint64_t used_address = 0;
  /// The guest-physical address under which writes to the used ring are logged.
  std::optional<uint64_t> log_address;
  /// The next index of the available ring, while no Virtqueue exists.
  uint16_t base_index = 0;
  /// The front end has set `base_index`, and `skipped_count` does not reflect that yet.
  bool is_base_pending = false;
  /// The position's lead over the used index: buffers that another backend took and never returned.
  uint16_t skipped_count = 0;
  bool enabled = false;
  /// The front end does not kick, and `kick` is the backend's own eventfd.
  bool is_polled = false;
  /// A queue is started while it has a kick descriptor.
  common::FileDescriptor kick;
  common::FileDescriptor call;
};

struct QueueCounters {
  uint64_t consumed_buffers = 0;
  uint64_t invalid_buffers = 0;
  uint64_t oversize_frames = 0;
  uint64_t corrupt_rings = 0;
  uint64_t interrupts = 0;
  /// Of a receive queue.
  datapath::DiscardCounter discards;
};

class Virtqueue {
 public:
  /// A longer chain is served in a way that lets the worker serve other ports in between.
  static constexpr size_t kMaxShortChainLength = 128;

  /// Throws ProtocolError if a ring is misaligned or outside `memory`.
  Virtqueue(const GuestMemory& memory, const QueueConfig& config, uint64_t features,
            QueueCounters& counters);

  /// Derives `skipped_count` from a pending base index. Call it before the constructor.
  static void apply_base_index(const GuestMemory& memory, QueueConfig& config);

  /// Creates the page table entries of the rings without accessing them.
  static void prefault_rings(const GuestMemory& memory, const QueueConfig& config);

  /// False until the driver has made the queue's first buffer available.
  static bool has_had_buffer(const GuestMemory& memory, const QueueConfig& config);

  /// The features that decide the frame format, as far as the driver's receive queue shows them.
  /// 0 if it is consistent with a legacy driver that has negotiated none.
  static uint64_t infer_features(const GuestMemory& memory, const QueueConfig& receive_config);

  uint16_t get_position() const { return used_index_; }
  /// Requests kicks. Returns false if buffers have become available since the last look.
  bool enable_kicks();
  void disable_kicks() { set_used_flags(kSuppressNotifications); }
  void send_interrupt();
  /// Returns all buffers before `next_index_` to the guest.
  void publish_used();

 protected:
  /// A contiguous part of a descriptor chain.
  struct Extent {
    uint8_t* data;
    uint32_t size;
    uint64_t guest_address;
  };

  /// Walks through the bytes of consecutive extents.
  class ExtentCursor {
   public:
    explicit ExtentCursor(const Extent* first) : extent_(first) {}

    /// Calls `visit(part)` for each Extent of the next `size` bytes, which must exist.
    void advance(size_t size, auto visit) {
      while (size != 0) {
        for (; offset_ == extent_->size; offset_ = 0) {
          ++extent_;
        }
        const uint32_t part_size = std::min<size_t>(size, extent_->size - offset_);
        visit(Extent{extent_->data + offset_, part_size, extent_->guest_address + offset_});
        offset_ += part_size;
        size -= part_size;
      }
    }
    void skip_bytes(size_t size) {
      advance(size, [](const Extent&) {});
    }
    template <Access kAccess>
    void prefetch_bytes(size_t size) {
      advance(size, [](const Extent& part) {
        for (size_t offset = 0; offset < part.size; offset += kCacheLineSize) {
          prefetch_line<kAccess>(part.data + offset);
        }
      });
    }
    void read_bytes(uint8_t* output, size_t size) {
      advance(size, [&](const Extent& part) {
        output = copy_bytes(output, {part.data, part.size});
      });
    }

   private:
    const Extent* extent_;
    uint32_t offset_ = 0;
  };

  /// Reads the guest's index only if fewer than `requested_count` buffers are known to be there.
  size_t count_available(size_t requested_count) {
    if (static_cast<uint16_t>(available_index_ - next_index_) < requested_count) {
      refresh_available_index();
    }
    return std::min<size_t>(requested_count, static_cast<uint16_t>(available_index_ - next_index_));
  }

  uint16_t load_head(uint16_t index) const { return load_once(available_[index & index_mask_]); }

  static Descriptor load_descriptor(const Descriptor& source) {
    return {load_once(source.address), load_once(source.size), load_once(source.flags),
            load_once(source.next)};
  }

  /// Null unless one region contains the whole buffer.
  uint8_t* translate_buffer(uint64_t address, uint64_t size) {
    if (address - cached_range_.guest_address >= cached_range_.size) [[unlikely]] {
      cached_range_ = memory_.find_range(address);
    }
    return cached_range_.translate_buffer(address, size);
  }

  UsedElement& get_used_element(size_t index) const {
    return used_[(index - skipped_count_) & index_mask_];
  }
  void write_used_element(uint16_t index, uint32_t head, uint32_t written_size) {
    get_used_element(index) = {head, written_size};
  }

  /// The virtio specification limits a chain to the size of its queue.
  size_t get_max_chain_length() const {
    return std::max<size_t>(index_mask_ + 1, kMaxShortChainLength);
  }

  /// Loads the next `count` heads, and prefetches their descriptors and used elements. The guest's
  /// core owns these cache lines, so their transfers must overlap.
  void load_heads(size_t count, uint16_t* heads) const {
    constexpr size_t kHeadsPerLine = kCacheLineSize / sizeof(uint16_t);
    constexpr size_t kElementsPerLine = kCacheLineSize / sizeof(UsedElement);
    for (size_t offset = 0; offset < count + kHeadsPerLine - 1; offset += kHeadsPerLine) {
      __builtin_prefetch(&available_[(next_index_ + std::min(offset, count - 1)) & index_mask_]);
    }
    for (size_t offset = 0; offset < count + kElementsPerLine - 1; offset += kElementsPerLine) {
      common::prefetch_for_write(&get_used_element(next_index_ + std::min(offset, count - 1)));
    }
    const uint16_t* available = available_;
    const Descriptor* descriptors = descriptors_;
    const size_t first_index = next_index_;
    const size_t mask = index_mask_;
    for (size_t offset = 0; offset < count; ++offset) {
      const uint16_t head = load_once(available[(first_index + offset) & mask]);
      __builtin_prefetch(&descriptors[head & mask]);
      heads[offset] = head;
    }
  }

  /// Prefetches the start of the buffer, or of the indirect table, of each of `heads`.
  template <Access kAccess>
  void prefetch_buffer_heads(std::span<const uint16_t> heads) {
    for (const uint16_t head : heads) {
      if (const uint8_t* data =
              translate_buffer(load_once(descriptors_[head & index_mask_].address), 1)) {
        prefetch_line<kAccess>(data);
      }
    }
  }

  /// Appends the buffers of a descriptor chain to `extents_`, and charges `descriptor_budget`.
  /// `direction` is kDescriptorWrite or 0. Returns false if the chain is invalid or over budget.
  bool append_chain(uint16_t head, uint16_t direction, size_t& descriptor_budget);

  void log_used_ring() const;
  /// Ignores further buffers until the front end configures the queue again.
  void mark_corrupt();

  const GuestMemory& memory_;
  QueueCounters& counters_;
  const Descriptor* descriptors_;
  const RingHeader* available_header_;
  const uint16_t* available_;
  UsedElement* used_;
  /// The region of the latest buffer.
  AddressRange cached_range_;
  uint16_t index_mask_;
  uint16_t skipped_count_;
  uint16_t available_index_;
  uint16_t next_index_;
  uint16_t used_index_;
  uint32_t net_header_size_;
  bool is_logging_;
  bool is_corrupt_ = false;
  std::vector<Extent> extents_;

 private:
  void refresh_available_index();
  void set_used_flags(uint16_t flags) {
    if (flags != used_flags_) {
      store_used_flags(flags);
    }
  }
  void store_used_flags(uint16_t flags);
  bool append_buffer(uint64_t address, uint32_t size);

  RingHeader* used_header_;
  uint16_t used_flags_ = 0;
  int call_descriptor_;
  std::optional<uint64_t> log_address_;
};

}  // namespace overlay::io::vhost
