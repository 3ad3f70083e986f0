// The maps of a loaded BPF program. Every function throws std::runtime_error.
#pragma once

#include <bpf/bpf.h>

#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/system_error.h"

namespace overlay::bridge {

/// Returns an invalid descriptor if the program uses no such map.
common::FileDescriptor find_map(int program, std::string_view name);
common::FileDescriptor open_map(int program, std::string_view name);
/// The number that the kernel has given `map`, which no other map has.
uint32_t get_map_id(int map);

/// Maps the first `size` bytes of an array.
std::shared_ptr<void> map_array(int program, std::string_view name, size_t size);

template <typename Key, typename Value>
class HashMap {
 public:
  HashMap(int program, std::string_view name) : map_(open_map(program, name)) {}

  std::map<Key, Value> list_entries() const {
    std::map<Key, Value> entries;
    // A batch must have room for a whole bucket.
    constexpr uint32_t kBatchSize = 256;
    std::vector<Key> keys(kBatchSize);
    std::vector<Value> values(kBatchSize);
    uint32_t next_bucket = 0;
    for (int result = 0; result == 0;) {
      uint32_t count = kBatchSize;
      result = bpf_map_lookup_batch(map_.get(), &next_bucket, &next_bucket, keys.data(),
                                    values.data(), &count, nullptr);
      if (result != -ENOENT) {
        common::check_system_call(result, "read a map of the classifier");
      }
      for (uint32_t index = 0; index < count; ++index) {
        entries[keys[index]] = values[index];
      }
    }
    return entries;
  }
  std::optional<Value> find_entry(const Key& key) const {
    Value value{};
    return bpf_map_lookup_elem(map_.get(), &key, &value) == 0 ? std::optional(value) : std::nullopt;
  }
  /// Writes only a changed value. Linux replaces the element, and can reuse the old one for another
  /// key while a program on another CPU still reads it.
  void set_entry(const Key& key, const Value& value) {
    if (find_entry(key) == value) {
      return;
    }
    common::check_system_call(bpf_map_update_elem(map_.get(), &key, &value, BPF_ANY),
                              "configure the classifier");
  }
  /// Writes in any case. Returns false if the map is full.
  bool try_set_entry(const Key& key, const Value& value) {
    return bpf_map_update_elem(map_.get(), &key, &value, BPF_ANY) == 0;
  }
  void remove_entry(const Key& key) { bpf_map_delete_elem(map_.get(), &key); }

 private:
  common::FileDescriptor map_;
};

}  // namespace overlay::bridge
