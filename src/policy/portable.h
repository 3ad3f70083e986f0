// Support for the headers of this directory that overlayd and the classifier both compile.
#pragma once

#include <cstdint>

#include "wire/bytes.h"

/// The kernel rejects the type information of a BPF function with a reference parameter.
#define OVERLAY_POLICY_STEP [[gnu::always_inline]] inline

/// Linux 6.1 rejects a loop whose back edge the compiler has made a fall-through, so the classifier
/// gets every loop unrolled.
#ifdef __bpf__
#define OVERLAY_POLICY_UNROLL _Pragma("unroll")
#define OVERLAY_POLICY_UNROLL_FOR_BPF _Pragma("unroll")
#else
#define OVERLAY_POLICY_UNROLL_FOR_BPF
#define OVERLAY_POLICY_UNROLL _Pragma("GCC unroll 8")
#endif

namespace overlay::policy {

/// Returns `value & mask`, in a form from which the BPF verifier can derive the bound.
OVERLAY_POLICY_STEP uint64_t mask_index(uint64_t value, uint64_t mask) {
#ifdef __bpf__
  asm volatile("" : "+r"(value));
#endif
  return value & mask;
}

/// Returns all ones if `value` is 0, and otherwise 0. It compiles to no branch.
OVERLAY_POLICY_STEP uint64_t get_zero_mask(uint64_t value) {
#ifdef __bpf__
  // BPF has no conditional move, so clang must not recognize the comparison.
  uint64_t sign = value | -value;
  asm volatile("" : "+r"(sign));
  return (sign >> 63) - 1;
#else
  return -static_cast<uint64_t>(value == 0);
#endif
}

/// Returns `first` if `mask` is all ones, and `second` if it is 0.
OVERLAY_POLICY_STEP constexpr uint64_t select_by_mask(uint64_t mask, uint64_t first,
                                                      uint64_t second) {
  return second ^ ((first ^ second) & mask);
}

/// wire::load_big_endian(), which for BPF would load single bytes.
template <typename Integer>
OVERLAY_POLICY_STEP Integer load_field(const uint8_t* source) {
#ifdef __bpf__
  return wire::swap_big_endian(*reinterpret_cast<const volatile Integer*>(source));
#else
  return wire::load_big_endian<Integer>(source);
#endif
}

/// `word` is not 0.
OVERLAY_POLICY_STEP uint32_t find_lowest_bit(uint64_t word) {
#ifdef __bpf__
  // Clang 14 crashes on the other form, and would turn this into it.
  uint64_t lower_bits = ~word & (word - 1);
  asm volatile("" : "+r"(lower_bits));
  return __builtin_popcountll(lower_bits);
#else
  return __builtin_ctzll(word);
#endif
}

/// Reads a word that another thread, process or CPU can write.
OVERLAY_POLICY_STEP uint64_t load_word(const uint64_t& word) {
#ifdef __bpf__
  return *static_cast<const volatile uint64_t*>(&word);
#else
  return __atomic_load_n(&word, __ATOMIC_ACQUIRE);
#endif
}

OVERLAY_POLICY_STEP void store_word(uint64_t& word, uint64_t value) {
#ifdef __bpf__
  *static_cast<volatile uint64_t*>(&word) = value;
#else
  __atomic_store_n(&word, value, __ATOMIC_RELEASE);
#endif
}

/// Returns false unless `word` was `expected`. It is a full barrier.
OVERLAY_POLICY_STEP bool replace_word(uint64_t& word, uint64_t expected, uint64_t value) {
  return __sync_val_compare_and_swap(&word, expected, value) == expected;
}

/// Of a slot that many write and one reads. It keeps its first value until that is read.
enum SlotState : uint64_t { kSlotEmpty, kSlotBeingWritten, kSlotReady };

}  // namespace overlay::policy
