// BPF helpers and map definitions for C++. libbpf's bpf_helpers.h compiles only as C.
#pragma once

#include <linux/bpf.h>

#include <cstdint>
#include <type_traits>

namespace overlay::bridge::bpf {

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

inline int redirect_packet(uint32_t ifindex, uint64_t flags) {
  return call_helper<BPF_FUNC_redirect, int>(ifindex, flags);
}

inline long send_clone(__sk_buff* skb, uint32_t ifindex) {
  return call_helper<BPF_FUNC_clone_redirect>(skb, ifindex, uint64_t{0});
}

/// Fills `output` with zeros if the packet is too short.
inline long load_bytes(const __sk_buff* skb, uint32_t offset, void* output, uint32_t size) {
  return call_helper<BPF_FUNC_skb_load_bytes>(skb, offset, output, size);
}

inline long store_bytes(__sk_buff* skb, uint32_t offset, const void* input, uint32_t size,
                        uint64_t flags) {
  return call_helper<BPF_FUNC_skb_store_bytes>(skb, offset, input, size, flags);
}

inline long replace_l4_checksum(__sk_buff* skb, uint32_t offset, uint64_t old_value,
                                uint64_t new_value, uint64_t flags) {
  return call_helper<BPF_FUNC_l4_csum_replace>(skb, offset, old_value, new_value, flags);
}

inline long push_vlan(__sk_buff* skb, uint32_t protocol, uint32_t tag) {
  return call_helper<BPF_FUNC_skb_vlan_push>(skb, protocol, tag);
}

inline long pop_vlan(__sk_buff* skb) { return call_helper<BPF_FUNC_skb_vlan_pop>(skb); }

}  // namespace overlay::bridge::bpf
