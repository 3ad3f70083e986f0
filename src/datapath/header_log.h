#pragma once

#include <array>
#include <functional>
#include <vector>

#include "datapath/counters.h"
#include "datapath/encapsulation.h"
#include "protocol/state_fields.h"
#include "wire/frame_digest.h"

namespace overlay::datapath {

/// What a late too-big signal needs to know about a frame.
struct HeaderRecord {
  static constexpr size_t kHeadersSize = wire::kDigestedSize;

  HeaderRecord* next;
  protocol::Time sent_at;
  /// The lane's digest after this frame.
  uint64_t digest;
  uint32_t vni;
  uint16_t outer_size;
  uint16_t frame_size;
  /// Outer and tunnel header bytes in the smallest form that this frame may take.
  uint16_t min_overhead;
  std::array<uint8_t, kHeadersSize> headers;

  uint64_t get_hash() const { return wire::hash_large_frame(headers.data(), outer_size); }
};

/// Fixed storage for all header logs of a worker. Pages are touched only as they are first used.
class HeaderRecordPool {
 public:
  static constexpr size_t kCapacity = 32768;

  HeaderRecordPool() { records_.reserve(kCapacity); }

  /// Null if every record is in use.
  HeaderRecord* allocate() {
    if (used_count_ == kCapacity) {
      return nullptr;
    }
    ++used_count_;
    if (free_list_ == nullptr) {
      return &records_.emplace_back();
    }
    HeaderRecord* record = std::exchange(free_list_, free_list_->next);
    for (size_t offset = 0; offset < sizeof(HeaderRecord); offset += 64) {
      __builtin_prefetch(
          reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(free_list_) + offset), 1);
    }
    return record;
  }

  /// Frees the `count` linked records from `first` to `last`.
  void free(HeaderRecord* first, HeaderRecord* last, size_t count) {
    last->next = std::exchange(free_list_, first);
    used_count_ -= count;
  }

  /// Past this point, confirmations are requested early.
  bool is_filling() const { return used_count_ > kCapacity / 8; }

 private:
  std::vector<HeaderRecord> records_;
  HeaderRecord* free_list_ = nullptr;
  size_t used_count_ = 0;
};

/// The headers of one lane's large frames, kept until their arrival is confirmed. If the path's MTU
/// has fallen silently, they yield the too-big signals.
///
/// The receiver sums wire::hash_large_frame() over the large frames that it gets and reports the
/// sum in its replies. A sum equal to ours after some frame confirms every frame up to that one,
/// without a probe. Other loss shifts the two sums apart, and a marker aligns them again.
class HeaderLog {
 public:
  bool empty() const { return head_ == nullptr; }
  protocol::Time get_oldest_time() const { return head_->sent_at; }

  /// Returns false if an older record had to be reused, or none was available.
  bool append(HeaderRecordPool& pool, const ValidatedFrame& frame, uint32_t vni, size_t outer_size,
              size_t min_overhead, protocol::Time now) {
    HeaderRecord* record = pool.allocate();
    const bool has_capacity = record != nullptr;
    if (!has_capacity) {
      if (empty()) {
        sent_digest_ += wire::hash_large_frame(frame.bytes.data(), outer_size);
        return false;
      }
      record = std::exchange(head_, head_->next);
    }
    record->sent_at = now;
    record->vni = vni;
    record->outer_size = outer_size;
    record->frame_size = frame.bytes.size();
    record->min_overhead = min_overhead;
    frame.copy_to(record->headers.data(), HeaderRecord::kHeadersSize);
    sent_digest_ += record->get_hash();
    record->digest = sent_digest_;
    link(record);
    return has_capacity;
  }

  /// Frees the records that `received_digest` confirms.
  void confirm(HeaderRecordPool& pool, uint64_t received_digest);
  /// Settles the records before a marker sent at `marker_time`, whose round measured `path_mtu`.
  /// Calls `on_too_big` for those that the path may have dropped for their size.
  void settle(HeaderRecordPool& pool, protocol::Time marker_time, uint64_t received_digest,
              uint64_t receiver_incarnation, size_t path_mtu,
              const std::function<void(const HeaderRecord&)>& on_too_big);
  /// Frees the records sent before `time`, without a signal.
  void discard_before(HeaderRecordPool& pool, protocol::Time time);

  /// Moves the records of `vni` to the management VNI, where no VM can get their signals.
  void forget_network(uint32_t vni);

  void save(state::Lane& saved) const;
  void restore(HeaderRecordPool& pool, const state::Lane& saved);

 private:
  void link(HeaderRecord* record) {
    record->next = nullptr;
    (empty() ? head_ : tail_->next) = record;
    tail_ = record;
  }

  HeaderRecord* head_ = nullptr;
  HeaderRecord* tail_ = nullptr;
  uint64_t sent_digest_ = 0;
  /// The receiver's digest less ours, when no frame is in flight.
  uint64_t digest_offset_ = 0;
  uint64_t receiver_incarnation_ = 0;
  /// False while `digest_offset_` may be wrong: a replayed marker can arrive behind later frames.
  bool is_aligned_ = true;
};

}  // namespace overlay::datapath
