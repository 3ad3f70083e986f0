# Speed of the ports and uplinks

All figures are from a 32-vCPU EPYC VM shared with other builds and tests (load average 23 to 100),
without hugepages and without hardware counters. Current rates are in docs/performance.md.

## Roofline

A 64-byte frame moves one or two cache lines in and one or two out, plus its share of two
descriptor tables and four rings, and another core owns each of these lines. So the limit is how
many transfers one core overlaps, not instructions. `bench-copy-limit`, which trusts its driver and
looks nothing up, against the first version of the devices with the engine (M frames/s per core,
three alternating runs):

| Workload | Copy loop | First version |
|---|---|---|
| 64 B | 15.9, 18.0, 27.2 | 7.9, 9.3, 13.4 |
| Size mix | 3.2, 6.9, 6.9 | 2.7, 3.7, 3.8 |
| 1,400 B | 3.5, 3.6, 4.1 | 2.0, 2.2, 3.0 |
| 35 VMs, 400 peers | 6.6, 7.0, 12.3 | 2.5, 2.7, 3.0 |

## Method

Alternating whole processes failed: one binary gave 4.4 to 9.2 M frames/s, which hides any gain
under 30%. Instead a scratch build put each change behind a global flag and one process switched
flags every 2 ms under `bench-generator`. A figure is the median ratio of 100 or 200 pairs of
slices, and each run is listed. A change that does nothing reads within about 2% at 64 B; with large
frames the runs disagree by 10 points or more.

## Kept

Each row is the rate with that one change undone. The prefetches for writing were
[compiled as reads](large-frames.md#what-went-wrong) in these runs.

| Change | 64 B | 35 VMs, 400 peers |
|---|---|---|
| Prefetch the head of every frame and buffer in the batch | -26% | -12% |
| Load all heads first, prefetching the rings and descriptors | -8% | -2% |
| Store used elements unconditionally, after a prefetch for writing | -6% | -4% |
| Map a port to its format without a branch | -2, -3, -3, -3% | |
| Prefetch the head without a loop | 0, -1, -1, -4% | 0, 0% |
| Copy a fixed 48 bytes of tunnel header | -1, -1, -2, -1% | |
| Read the virtio-net header and write it only if it differs | -2% | 0% |

For large frames, each row is the gain over prefetching only the head.

| Variant | Size mix | 1,400 B |
|---|---|---|
| **Prefetch the rest of source and buffer two frames ahead** | +7, +13, +5, +14% | +13, +40, +34, +33% |
| One frame ahead | -2, +25, 0, +6% | +18, +27, +35, +34% |
| Three frames ahead | +7, +22% | +25, +38% |
| Only the buffer, one ahead | +4, +7% | +6, +11% |
| Only the source, one ahead | +1, +2% | +6, +21% |
| Whole frames, for the whole batch at once | -6, +26% | -6, +9% |
| Prefetches interleaved in an SSE2 copy loop | -1, +6% | +15, +26% |
| Non-temporal stores | +11, +5% | +42, +45% |
| `rep movsb`, with the kept prefetch | +25, +27% | +20, +41% |

Non-temporal stores win at 1,400 B by making the guest read from DRAM, which moves the cost out of
our column without removing it. `rep movsb` won on the size mix in two runs, but it is specific to
the processor and glibc already chooses per model.

## Tried and dropped

| Idea | Result |
|---|---|
| Skip a used element that is unchanged, to keep its line shared | The first guess, and wrong: the load waits for a miss that a store would not |
| Prefetch the next batch's ring entries, or its buffers, after a batch | -3% to +2% |
| The same for the small per-port batches of 35 VMs, once the engine's misses were staged | -1% to +2% |
| Write the outer headers as five hand-packed words | +2 to +3% |
| A second, specialized parser for common outer headers | 0 to +3% |
| Omit the fence before reading the interrupt flag (incorrect; an upper bound) | 0 to +2% |

The two header variants would duplicate `wire/headers.h` for 3 to 5% together.

## What remains

- With 400 peers, 63% of the profile was in the engine's table lookups and about a quarter in
  `src/io`. The engine then staged its lookups in passes, which left about 45% in `src/io`.
- The Internet checksum of 1,400 bytes took 118 ns with 8-byte words and 38 ns with 16-byte vectors.
  It runs once per Geneve packet and per TCP segment on each side.
- On the UDP and AF_XDP uplinks the profile is flat and mostly in the kernel: no kernel symbol
  exceeds 11%, and no function of `src/io` 5%. Segmentation offload helps only where one batch has
  several packets for the same peer and lane.

## One TCP stream between TAP guests: a miss

The goal was the rate of kernel VXLAN. Five runs of `bench/compare` gave 0.52 to 0.80 of it per
core. The first guess was small batches. A bare event loop around the engine disproved it: the port
read 44.9 segments per batch and the uplink 43.1, and the guest received 54 KB packets. Limiting the
guest to 42 segments, so that each packet fits one `UDP_SEGMENT` message, changed nothing (6.1-6.3
against 6.3-6.4 Gbit/s).

Each segment cost the sender 0.35 µs of user time and 1.45 µs in the kernel, and the receiver 0.2
and 1.2 µs. Segmenting and coalescing were 6% of the profile; the rest is two kernel copies per
host, page allocation and wakeups. Kernel VXLAN on veth never segments or checksums at all. We found
no change inside `src/io` that closes the gap while the uplink is a UDP socket.
