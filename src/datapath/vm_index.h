#pragma once

#include <array>
#include <bit>
#include <utility>
#include <vector>

#include "common/prefetch.h"
#include "datapath/vm_key.h"
#include "wire/flow_hash.h"

namespace overlay::datapath {

/// Finds objects by their member `key`, a VmKey. A lookup reads one cache line of the index and
/// then the object, and a batch can take those two loads in separate passes. An entry costs 12 to
/// 24 bytes.
template <typename Entry>
class VmIndex {
 public:
  /// Only the inventory inserts keys, so a guest cannot force collisions.
  static uint64_t hash_key(VmKey key) {
    return std::rotl(wire::mix_bits(key.mac ^ uint64_t{key.vni} << 40), 32);
  }

  void prefetch_bucket(uint64_t hash) const { common::prefetch_line(&buckets_[hash & mask_]); }
  /// Nearly always the entry with that hash, if there is one. It does not read the entry.
  [[gnu::always_inline]] Entry* guess_entry(uint64_t hash) const {
    const Bucket& bucket = buckets_[hash & mask_];
    const uint64_t matches = bucket.match_tag(get_tag(hash));
    return matches != 0 ? bucket.entries[std::countr_zero(matches) / 8] : nullptr;
  }
  /// `guess` is the result of guess_entry() for `key`.
  [[gnu::always_inline]] Entry* confirm_entry(Entry* guess, VmKey key) const {
    return guess != nullptr && guess->key == key ? guess : find_entry(key);
  }
  [[gnu::noinline]] Entry* find_entry(VmKey key) const {
    const auto [index, slot] = find_slot(key);
    return slot != kSlotCount ? buckets_[index].entries[slot] : nullptr;
  }

  /// No other entry has its key.
  void insert_entry(Entry& entry) {
    reserve_entries(entry_count_ + 1);
    ++entry_count_;
    const uint64_t hash = hash_key(entry.key);
    size_t index = hash & mask_;
    for (; buckets_[index].match_tag(0) == 0; index = (index + 1) & mask_) {
      uint8_t& overflow_count = buckets_[index].bytes[kSlotCount];
      overflow_count += overflow_count != UINT8_MAX ? 1 : 0;
    }
    const size_t slot = std::countr_zero(buckets_[index].match_tag(0)) / 8;
    buckets_[index].bytes[slot] = get_tag(hash);
    buckets_[index].entries[slot] = &entry;
  }

  /// The index has `entry`.
  void erase_entry(const Entry& entry) {
    const auto [end_index, slot] = find_slot(entry.key);
    buckets_[end_index].bytes[slot] = 0;
    buckets_[end_index].entries[slot] = nullptr;
    --entry_count_;
    for (size_t index = hash_key(entry.key) & mask_; index != end_index;
         index = (index + 1) & mask_) {
      uint8_t& overflow_count = buckets_[index].bytes[kSlotCount];
      overflow_count -= overflow_count != UINT8_MAX ? 1 : 0;
    }
  }

  size_t get_entry_count() const { return entry_count_; }
  void reserve_entries(size_t count) {
    if (count <= kMaxMeanCount * buckets_.size()) {
      return;
    }
    const std::vector<Bucket> old_buckets =
        std::exchange(buckets_, std::vector<Bucket>(std::bit_ceil(count / kMaxMeanCount + 1)));
    mask_ = buckets_.size() - 1;
    entry_count_ = 0;
    for (const Bucket& bucket : old_buckets) {
      for (Entry* entry : bucket.entries) {
        if (entry != nullptr) {
          insert_entry(*entry);
        }
      }
    }
  }

 private:
  static constexpr size_t kSlotCount = 7;
  static constexpr size_t kMaxMeanCount = 5;

  struct alignas(64) Bucket {
    /// Each slot's tag, or 0 if it is free. The last byte counts the entries that have passed this
    /// bucket because it was full, and stays at its maximum once it has reached that.
    std::array<uint8_t, kSlotCount + 1> bytes = {};
    std::array<Entry*, kSlotCount> entries = {};

    /// The top bit of byte `n` is set if slot `n` has `tag`.
    uint64_t match_tag(uint8_t tag) const {
      constexpr uint64_t kLowBits = 0x7F7F7F7F7F7F7F7F;
      const uint64_t difference = __builtin_bswap64(wire::load_big_endian<uint64_t>(bytes.data())) ^
                                  tag * uint64_t{0x0101010101010101};
      return ~(((difference & kLowBits) + kLowBits) | difference | kLowBits) & (UINT64_MAX >> 8);
    }
  };

  static uint8_t get_tag(uint64_t hash) { return hash >> 24 | 1; }

  /// The bucket's index and the slot, which is kSlotCount if no entry has `key`.
  std::pair<size_t, size_t> find_slot(VmKey key) const {
    const uint64_t hash = hash_key(key);
    for (size_t distance = 0; distance <= mask_; ++distance) {
      const size_t index = (hash + distance) & mask_;
      const Bucket& bucket = buckets_[index];
      for (uint64_t matches = bucket.match_tag(get_tag(hash)); matches != 0;
           matches &= matches - 1) {
        if (const size_t slot = std::countr_zero(matches) / 8; bucket.entries[slot]->key == key) {
          return {index, slot};
        }
      }
      if (bucket.bytes[kSlotCount] == 0) {
        break;
      }
    }
    return {0, kSlotCount};
  }

  std::vector<Bucket> buckets_ = std::vector<Bucket>(1);
  size_t mask_ = 0;
  size_t entry_count_ = 0;
};

}  // namespace overlay::datapath
