// Hints to the processor for which the compiler has no portable builtin.
#pragma once

namespace overlay::common {

/// Requests exclusive ownership of a cache line, so that a store needs no second round trip to the
/// core that last read it. On x86-64, __builtin_prefetch(address, 1) does so only with -mprfchw.
[[gnu::always_inline]] inline void prefetch_for_write(const void* address) {
#ifdef __x86_64__
  asm volatile("prefetchw (%0)" : : "r"(address));
#else
  __builtin_prefetch(address, 1);
#endif
}

/// Call in each iteration of a spin loop.
inline void pause_cpu() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

}  // namespace overlay::common
