#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "common/prefetch.h"
#include "protocol/transport/path_id.h"
#include "wire/copy.h"
#include "wire/frame_sample.h"

namespace overlay::protocol {

/// The headers of the frame that a path has delivered last.
struct HeaderSlot {
  /// The slot is valid only while the path has this count, and `frame_size` is not 0.
  uint32_t count;
  uint32_t frame_size : 30;
  /// A classifier may have delivered later frames.
  uint32_t is_offloaded : 1;
  /// A classifier has delivered several frames as one packet, and these are the packet's headers.
  uint32_t is_aggregate : 1;
  /// See paths::LastFrame.
  uint32_t repeat_count;
  std::array<uint8_t, wire::kRecordedHeadersSize> headers;

  wire::Bytes get_headers() const {
    return wire::Bytes(headers).first(std::min<size_t>(frame_size, headers.size()));
  }
  bool has_headers_of(wire::Bytes frame) const {
    return frame.size() == frame_size &&
           std::memcmp(headers.data(), frame.data(), get_headers().size()) == 0;
  }
  /// False only if has_headers_of() is.
  [[gnu::always_inline]] bool may_have_headers_of(wire::Bytes frame) const {
    // An IPv4 frame nearly always differs from the one before it in these bytes, whose comparison
    // needs no call. Its size often does not, so a test of that would be mispredicted.
    constexpr size_t kFirstOffset = 16;
    constexpr size_t kEndOffset = 48;
    uint64_t difference = frame.size() ^ frame_size;
    if (frame.size() >= kEndOffset) [[likely]] {
#pragma GCC unroll 4
      for (size_t offset = kFirstOffset; offset < kEndOffset; offset += sizeof(uint64_t)) {
        difference |= wire::load_big_endian<uint64_t>(&headers[offset]) ^
                      wire::load_big_endian<uint64_t>(&frame[offset]);
      }
    }
    return difference == 0;
  }
  /// A process that is killed during this call leaves a slot with its earlier `count`.
  [[gnu::always_inline]] void set_frame(wire::Bytes frame_headers, size_t size,
                                        uint32_t new_repeat_count, uint32_t new_count) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    wire::copy_bytes(headers.data(), frame_headers);
    frame_size = size;
    is_aggregate = 0;
    repeat_count = new_repeat_count;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    count = new_count;
  }
};

/// The slots of the paths from one worker of a peer. Most peers use one path, so a slot is
/// allocated on first use, in memory that survives a crash if the owner has some.
class LastHeaders {
 public:
  HeaderSlot* find_slot(PathId path) const { return slots_[path]; }

  HeaderSlot& get_slot(PathId path) {
    return slots_[path] != nullptr ? *slots_[path] : add_slot(path);
  }
  void prefetch_slot_pointer(PathId path) const { common::prefetch_line(&slots_[path]); }

  /// `slot` must outlive this object. It replaces the path's present one, whose content is lost.
  void set_slot(PathId path, HeaderSlot* slot) { slots_[path] = slot; }

 private:
  [[gnu::noinline]] HeaderSlot& add_slot(PathId path) {
    return *(slots_[path] = own_slots_.emplace_back(std::make_unique<HeaderSlot>()).get());
  }

  std::array<HeaderSlot*, kPathCount> slots_ = {};
  std::vector<std::unique_ptr<HeaderSlot>> own_slots_;
};

}  // namespace overlay::protocol
