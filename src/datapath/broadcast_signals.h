#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace overlay::datapath {

/// The limits that recent broadcasts were signalled with. Each peer refuses its own copy, at its
/// own time, and only a lower limit tells the guest anything new.
class BroadcastSignals {
 public:
  /// Returns true if the signal is needed. A `broadcast_id` of 0 stands for a unicast frame.
  bool add_signal(uint32_t broadcast_id, uint32_t max_frame_size, bool is_suspected) {
    if (broadcast_id == 0) {
      return true;
    }
    entries_.resize(kCapacity);
    Entry& entry = entries_[broadcast_id % kCapacity];
    if (entry.broadcast_id != broadcast_id) {
      entry = {.broadcast_id = broadcast_id};
    }
    uint16_t& limit = is_suspected ? entry.suspected_limit : entry.limit;
    if (max_frame_size >= limit) {
      return false;
    }
    limit = max_frame_size;
    return true;
  }

 private:
  /// More than the full-size frames in a hold pool of the default capacity.
  static constexpr size_t kCapacity = 16384;

  struct Entry {
    uint32_t broadcast_id = 0;
    uint16_t limit = UINT16_MAX;
    uint16_t suspected_limit = UINT16_MAX;
  };

  /// Empty until the first signal.
  std::vector<Entry> entries_;
};

}  // namespace overlay::datapath
