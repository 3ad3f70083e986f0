// BPF helpers and map definitions for C++. libbpf's bpf_helpers.h compiles only as C.
#pragma once

#include <linux/bpf.h>

#include <cstdint>
#include <type_traits>

namespace overlay::io::bpf {

/// The kernel replaces a call to the address `kNumber` with a call to that helper.
template <int kNumber, typename Result = long, typename... Arguments>
Result call_helper(Arguments... arguments) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<Result (*)(Arguments...)>(kNumber)(arguments...);
}

/// libbpf reads the parameters from the BTF types of these members.
template <int kType, typename Key, typename Value, int kCapacity, int kFlags>
struct Map {
  int (*type)[kType];
  int (*max_entries)[kCapacity];
  int (*map_flags)[kFlags];
  int (*key_size)[sizeof(Key)];
  int (*value_size)[sizeof(Value)];
};

template <int kType, typename Key, typename Value, int kCapacity, int kFlags>
Value* find_value(Map<kType, Key, Value, kCapacity, kFlags>& map, std::type_identity_t<Key> key) {
  return call_helper<BPF_FUNC_map_lookup_elem, Value*>(&map, &key);
}

template <int kType, typename Key, typename Value, int kCapacity, int kFlags>
void set_value(Map<kType, Key, Value, kCapacity, kFlags>& map, std::type_identity_t<Key> key,
               std::type_identity_t<Value> value) {
  call_helper<BPF_FUNC_map_update_elem>(&map, &key, &value, uint64_t{BPF_ANY});
}

/// Returns false if `key` has a value already.
template <int kType, typename Key, typename Value, int kCapacity, int kFlags>
bool insert_value(Map<kType, Key, Value, kCapacity, kFlags>& map, std::type_identity_t<Key> key,
                  std::type_identity_t<Value> value) {
  return call_helper<BPF_FUNC_map_update_elem>(&map, &key, &value, uint64_t{BPF_NOEXIST}) == 0;
}

inline uint64_t get_time_ns() { return call_helper<BPF_FUNC_ktime_get_ns, uint64_t>(); }

/// Fills `output` with zeros if the packet is too short.
inline long load_bytes(const __sk_buff* skb, uint32_t offset, void* output, uint32_t size) {
  return call_helper<BPF_FUNC_skb_load_bytes>(skb, offset, output, size);
}

}  // namespace overlay::io::bpf
