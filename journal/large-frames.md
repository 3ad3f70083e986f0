# Large frames, mixed formats and several workers

## Problem

Three goals were missed: 1,400-byte frames, a mixed fleet against all VXLAN, and four workers against
one. Current rates are in docs/performance.md.

## Method

As in [io-speed.md](io-speed.md): a scratch build switches between variants every 2 ms, and a figure
is one run's median ratio over 80 to 500 rounds. The machine was a shared 32-vCPU
EPYC (family 26) VM, with hugepages and mostly 180 to 270 ns between the switch and the generator.
With 1,400-byte frames a ratio is uncertain by about 3 points. The four workers had only 6 CPUs for
the generator's 12 tasks.

## Kept

| Change | Workload | Gain |
|---|---|---|
| `PREFETCHW` for output buffers and used elements | 64 B | +5, +10, +5, +2% |
| | Size mix | +8, +12% |
| | 1,400 B | +5, +7% |
| | 400 peers | -2, +6% |
| | 4 workers | +18, +16, +15%; +2, +6% together with the decoding change |
| Prefetch a frame's body while the batch's headers are processed, when sending | 1,400 B | +9, +7, +5, +3% |
| Prefetch header records 8 allocations ahead instead of 1 | 1,400 B | +6, +4, +9, +4% |
| Decode a batch one format at a time | 64 B, mixed | +3, +4, +4, -2% |
| | 400 peers | -1, 0% |
| Spin before sleeping on a port's lock | 4 workers | +15, +16, +17, +17, +24% |
| All that apply | 64 B | +7, +1% |
| | Size mix | +19, +14% |
| | 1,400 B | +13, +19, +7% |
| | 400 peers | 0, +14% |
| | 4 workers | +36, +34, +35, +19, +32% |

`bench-copy-limit` got the same prefetches, which raised it by 4% at 64 B, 5 and 12% on the size mix,
and 4 and 36% at 1,400 B.

## Tried and dropped

| Idea | Workload | Result |
|---|---|---|
| Prefetch the body early when receiving too | 1,400 B | +3, 0% |
| Hash an aligned copy on the stack, to help store forwarding | 1,400 B | +1, -3, +3, 0% |
| Walk the 16 lanes' logs in an interleaved loop before confirming | 1,400 B | +2, +2, +4, -1% |
| Prefetch 4 frames ahead of the copy instead of 2 | 1,400 B | -3, 0, +1% |
| `rep movsb` without prefetching the buffer | 1,400 B | -4, -6% |
| Prefetch a port's queue state before taking its lock | 4 workers | +2, +1% |
| Prefetch the rings' index lines before publishing | 4 workers | 0 to +1% |

## What went wrong

- **No write prefetch had ever been one.** Without `-mprfchw`, GCC emits `PREFETCHT0` for
  `__builtin_prefetch(address, 1)`. The line arrived shared, and the store then waited for ownership.
- **The digest looked expensive, but it was waiting.** Over half of XXH3's samples were at its first
  loads from the record. Large frames evict the records, and a linked free list can prefetch only one ahead.
- **The mirror was suspected of causing MTU measurements or audits.** It causes none that show: 5.14 M
  large frames took 19,622 control messages, against the 20,093 of one request and one reply per 512 frames,
  and no too-big, suspected or overflow counter moved.
- **The mixed fleet's 0.85 was probably core placement.** With the generator also switching every 2 ms,
  between one peer of each format and two VXLAN peers, the ratio was 0.99, 1.00 and 1.02 before these
  changes, and 1.04, 1.03 and 1.04 after. A ratio above 1 means that this method has a bias of a few
  points, whose cause is unknown.

## What remains

- Confirming a lane's records follows a linked list through evicted memory: 4% of the time at 1,400 B.
- Every worker writes to every guest's one receive queue, about 8 frames per lock. Removing that
  sharing needs multiqueue virtio-net.
- The benchmark's etcd, with its 20 ms heartbeat, and the controller add about 0.05 cores to overlayd's
  side.
