// A program that every verifier refuses.
#include <linux/bpf.h>

extern "C" [[gnu::section("tc")]] int reads_too_far(__sk_buff* skb) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return *reinterpret_cast<const int*>(static_cast<long>(skb->data));
}
