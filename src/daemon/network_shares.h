#pragma once

#include <cstddef>
#include <cstdint>
#include <unordered_map>

namespace overlay::daemon {

/// Divides a queue among networks: each may use as much as is still free. One network alone gets
/// `max_share`, and however many flood, room remains for one that uses little.
class NetworkShares {
 public:
  explicit NetworkShares(size_t max_share) : capacity_(2 * max_share) {}

  bool has_room(uint32_t vni, size_t size) const {
    const auto entry = sizes_.find(vni);
    return (entry != sizes_.end() ? entry->second : 0) + total_size_ + 2 * size <= capacity_;
  }

  void add_entry(uint32_t vni, size_t size) {
    sizes_[vni] += size;
    total_size_ += size;
  }

  void remove_entry(uint32_t vni, size_t size) {
    total_size_ -= size;
    if ((sizes_[vni] -= size) == 0) {
      sizes_.erase(vni);
    }
  }

 private:
  size_t capacity_;
  size_t total_size_ = 0;
  std::unordered_map<uint32_t, size_t> sizes_;
};

}  // namespace overlay::daemon
