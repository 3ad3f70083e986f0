# A delay spike on some paths makes the receiver discard frames that the sender can no longer repeat

Status: fixed. Severity 1. Found by an independent model tester of the core.

**How it showed:** two of four paths became 350 ms slower under 500 Mbit/s, and 186 to 398 frames were lost. Release 0.2.0 lost none.

**Cause:** the sender had the path fenced after 110 ms, whether or not it could repeat what the fence discards. Its copies were a ring of 4 MiB for all peers.
A sender or receiver above 250,000 frames/s, a handover, and a fence reply that took 3 s had the same effect.

**Fix:**
- Each path keeps its copies until a reply acknowledges them. The largest queue is evicted at 32 MiB, but none whose fence is requested. A handover passes them on.
- A path that may hold a frame without a copy gets 2 s to answer. Its lanes wait in the extended hold memory, and continue on the path once half of that is used.
- The sender, not the receiver's load, decides whether frames are hashed. An overloaded sender still copies for peers below 1,000 frames/s.

**Wrong guess:** complete copies seemed to make a fence safe. At 100,000 frames/s and a hold capacity of 1 MiB, they overflowed the hold pool when they returned to it.
They now count against that memory before the request.

**Cost:** without copies, a dead path or a filtered port is left after 2 s instead of 200 ms. A copy is hashed at both ends; the effect on throughput was not measured.

**Not covered:** a crash loses the copies, so frames of the crashed process that are on a slow path can still be fenced.

**Tests:** `tests/datapath/resend_test.cc`, `tests/regression/core/slow-path-discards-frames.sh`.
