# The userspace pipeline's time per frame

## Problem

With counts and one ring of sent packets, a vhost-user host forwarded 3.4 M frames/s per core at 64 bytes and 1.3 M at 400 peers.
That was about 0.6 and 0.5 times VPP's rate, and the goals were 2.0 and 2.5. A profile at 64 bytes had 35% in the reports' walks over the list of sent packets.

All figures are from `bench/compare` on four CPUs of a 32-vCPU AMD EPYC virtual machine **at load average 20 to 220**, in million frames/s per core.
One build gave 7.8 to 14 at 64 bytes, depending on the neighbors of its core and the distance to the generator's. A ratio between 0.75 and 1.3 is therefore unresolved.
The processor's counters were not available, so stalls were found by the instruction on which `cpu-clock` samples pile up.

## Options

| Option | Verdict |
|---|---|
| A separate function for plain frames that goes from ring to ring, as in the model that reached 2.0 | Not built. It would repeat the checks of rules, moves, fences and limits. The profile of the chosen design suggests 10 to 15% for it |
| One log of sent packets for the worker, linked by path | Not built. A dead path's packets would have to move before the log wraps, and the log always streams through memory |
| **The existing steps, with their cache misses taken in passes over the batch, and chunks of packets for each path** | Chosen. Each check exists once |

## Steps

Each row is one profiled run of the build after that step. These runs did not alternate, so the profile's shares are better evidence than the rates.

| Step | 64 B | 1,400 B | 400 peers | In the profile |
|---|---|---|---|---|
| Start | 3.4 | 1.4 | 1.3 | |
| Packets in chunks with running counts, and no reference count or allocation for each | 4.8 | 1.8 | 1.6 | A report's walk fell from 35% to 2% |
| No stalled loads. Checksums in a loop over a mask. An early report at 1 MiB | 7.3 | 1.9 | 2.5 | Three instructions had had 34% of the samples at 64 B |
| Prefetches that the compiler keeps, and a VM index with one cache line for a lookup | 6.0 | 2.1 | 2.1 | At 400 peers, the misses in the path's log and header slot fell from 11% to under 2%. The machine was busier |
| A prefetch of the ring's next record. One port for a peer with a small share | 11.0 | 2.8 | 3.2 | Recording a sent frame fell from 26% to 10% at 64 B, and control messages from 33% to 21% at 400 peers |

These are three alternating runs of the last build with one change removed, divided by the worker's CPU time:

| Removed | Case | With it | Without it | Own gain |
|---|---|---|---|---|
| The prefetch passes over peers | 400 peers | 2.6, 4.5, 2.0 | 1.8, 2.1, 1.1 | 1.5 to 2.1 |
| One port for a small share | 400 peers | the same | 2.8, 2.0, 3.0 | Unresolved |
| The prefetch of a guest's next buffers | 400 peers | the same | 3.5, 2.3, 3.4 | Unresolved |
| The early report | 1,400 B | 2.3, 3.0, 3.4 | All three runs failed | 20 ms of copies exceed the store's 32 MiB |
| The early report | 64 B | 10.0, 8.8, 8.6 | 10.0, 8.4, 8.4 | None |
| AVX2 checksums | 64 B | the same | 9.6, 8.3, 8.5 | 1.01 to 1.06, unresolved |
| AVX2 checksums | 1,400 B | 2.3, 3.0, 3.4 | 2.7, 5.0, 3.5 | None: the loop waits for memory |
| The prefetch of a sent frame's body | 1,400 B | the same | 2.7, 2.8, 2.3 | Unresolved |
| The prefetch of a large next record | 1,400 B | the same | 3.4, 2.7, 1.9 | Unresolved |

A report at 256 KiB instead of 1 MiB gave 2.8, 2.5 and 3.6 at 1,400 bytes.

Against VPP, the result is 1.3 at 64 bytes, 0.85 at the size mix, 1.2 at 1,400 bytes and 1.9 at 400 peers. [The performance page](../docs/performance.md#forwarding-rate) has the runs.
An earlier series of nearly the same build gave 0.9, 1.4, 0.9 and 1.5.

The p99.9 delay at 70% of the peak rate was 6 to 10 ms in three runs with hugepages, and 1.4 and 2.1 ms in two later ones without. The cause of the long delays was not found.
It is not the worker's sleep: with `busy_poll_us` at one second, the later runs had 1.6 and 2.1 ms.

## What the compiler did

- **GCC 12 removes the call of a function that only prefetches**, because it finds no effect in it. The prefetch of the VM index had never run, and the first version of the new passes did not either.
  `common::prefetch_line()` adds an empty `asm volatile`. Count the prefetch instructions in the binary after any such change.
- **A load that is wider than the store before it waits until all earlier stores are in the cache.** Here those stores go to a ring or to another core's lines, so each such load cost a whole miss.
  The sources were structs that were built on the stack and then copied, bit fields, and spills of 8-bit and 32-bit values that GCC reloads wider.
- Packing `SentPacket` into 48 bytes with bit fields therefore made it slower: 24% of all samples were on two instructions. An index in place of a pointer gave the same size.
- Inlining everything into the batch's loop was the wrong guess. It raised the number of spills. The functions for one frame are now out of line.

## One port for a small share

A peer used 15 source ports from 1,000 frames/s on. With 400 such peers a worker had 6,000 paths, each with a log, a header slot and two hashes in every report.
Many peers on one port each already cover the underlay's paths, so a peer now also needs 1/32 of its worker's frames. Such a small peer loses the spare port, whose test shortens a change of path.
It still leaves a dead path within 200 ms.

Fewer exchanges would save most of the remaining 21%. They were not reduced: a dead path would be found later, and at over about 1,000 frames for each exchange the copies exceed 32 MiB.

## Memory

With the tables of 5,000 hosts, `overlayd` had 51 MB of private memory, and each further worker added about 30 MB. A `Peer` had 3,712 bytes and a `Vm` 320.

| Option | Verdict |
|---|---|
| One table for all workers | Not built. A `Vm` holds a worker's peer, port and learned locations, so every lookup would need a second table, and every update a barrier |
| **A `Peer` on first use, and a `Placement` without the fields of a move** | Chosen: 20.6 MB, and 4.2 MB for each further worker |

Only managed hosts benefit. An unmanaged host's `Peer` has to open its gate before the first frame, and a take-over or hand-back of this host, or a broadcast on a network that spans the fleet,
creates all of them. None is destroyed while its host is listed, because that would reset its counts without a new incarnation.

## Changes measured within one run

Separate runs cannot resolve less than 25% on a loaded machine. For these rows, a temporary build switched each change on or off at random every 4 or 5 ms,
and a regression over about 1,000 intervals gave its effect on the frames per CPU second. The standard error is 0.5%, and 1% at 400 peers.
The machine was a 32-vCPU Xeon virtual machine at a load average of 60 to 80, so the sibling hardware threads were probably busy, and an idle machine may weigh cache misses more.

| Change, gain in % | 64 B | Mix | 1,400 B | 400 peers | Kept |
|---|---|---|---|---|---|
| A chunk links its large packets, so that freeing it reads no small one | 0.0 | 6.8 | 0.0 | -0.2 | Yes |
| Short frames are written first, and a long one is summed just before its copy: to the uplink | 0.2 | 2.1 | 1.6 | -0.5 | Yes |
| The same order to a guest | 0.8 | 0.3 | 0.5 | 0.6 | Yes, it is the same function |
| One destination lookup for a run of received frames | 2.4 | 1.1 | 1.7 | 0.7 | Yes |
| A shorter flow hash for plain IPv4 | 1.3 | 1.8 | 1.1 | 2.0 | Yes |
| A separate receive loop for plain frames | 0.9 | 1.4 | 0.7 | 2.1 | No: it repeats the checks |
| `Peer::send()` with its own copy of the plain case | -0.9 | 0.1 | -0.7 | 0.1 | No |
| Non-temporal stores for the kept copy, with SSE2; with AVX2 | | -1.2; 0.5 | -3.8; 3.1 | | No |
| The kept copies in huge pages | 0.8 | 1.5 | 1.2 | 1.0 | No: at least 2 MiB for each worker |
| Chunks for 64 packets instead of 16 | -0.8 | -2.8 | 0.4 | 1.7 | No |
| Prefetch the uplink's buffers during the lookups | -0.5 | -3.2 | -3.6 | | No |
| Prefetch the frames' heads within the next loop, instead of in a burst: written; read | -0.2; -0.1 | -1.1; -0.9 | 0.6; 1.0 | -1.0; -0.2 | No |
| Prefetch into L2 only: the next record; a received Geneve body; a received VXLAN body | | -0.3; -0.1; -1.1 | 0.0; 1.2; -0.1 | | No |
| One loop that copies a frame for a guest and prefetches a later one | | 0.4 | 0.6 | | No |
| `rep movsb` without a prefetch, to a guest | | -0.2 | -12.2 | | No |
| A receipt without a stalled load | | 0.3 | 1.1 | | No |
| No `run_protocol()` for an obsolete timeout | | | | -0.9 | No. The estimate had been 10 |
| At least 4 ms between early reports | 0.1 | -1.0 | 3.9 | | No, see below |

The method is biased for a change that postpones work, because the next interval pays for it. An early report at 8 MiB seemed to gain 4 to 10% with intervals of 4 ms.
The last row has intervals of 16 ms, and its remaining gain may be the same bias. Later reports also leave less of the 32 MiB for an outage.

Removing a promise's work shows the most that any design could gain there:

| Removed, gain in % | 64 B | Mix | 1,400 B | 400 peers |
|---|---|---|---|---|
| The kept copy beyond 128 bytes | | 4.7 | 13.0 | |
| The verification of Geneve checksums | 3.4 | 5.9 | 4.5 | |
| Receipts | | 2.5 | 2.7 | |
| The fence after publishing a ring | 0.8 | 0.2 | 0.5 | 1.2 |

We had guessed that long frames wait for memory in bursts that could overlap the lookups. No order of the prefetches gained more than 1%.
About 30 instructions for each pair of frames cost 1 to 2% at 64 bytes, wherever they are, and no function has more than 13% of the samples.

In `vhost-tcp`, with an error of 1.2%, one contiguous buffer for `sendmmsg()` gained 0.1%, and non-temporal stores lost 4.4%. Reading at most about 256 KiB from the socket gained 2.3 and 3.2%.
That was not kept, because a short read hides a backlog from the worker's scheduler. The kernel's copies and wakeups are 28% of the workers' samples. The work for each segment that
one object through the pipeline would save is about 12%, so that was again not built.

With the whole heap in huge pages (`glibc.malloc.hugetlb=1`), 400 peers gained 8% in the median of six alternating pairs of runs. It would cost the memory goals, and was not adopted.

On an AMD EPYC machine with a busy hypervisor, three runs of the kept changes were slower than 292ff587 in the median, except at 400 peers. At a similar distance from the generator,
the size mix and 1,400 bytes were about equal, but 64 bytes had 4.3 to 5.2 in nine runs against 5.5 and 6.2. A comparison with each change reverted exceeded its timeout and gave no result, so the cause is unknown.

## Next changes

| Change | Estimated gain |
|---|---|
| In `run_protocol()`, skip the lanes of a peer whose paths are healthy | Up to 8% at 400 peers, which is the share of `LaneTable` |
| Keep the frames for a port across several uplink batches. With 35 ports, each flush has about two frames and three fences | 10% at 400 peers |
| Verify a checksum while the frame is copied to its guest, and write one crash entry and one receipt for a run of large frames | 15% at 1,400 B. The copy limit was only 1.9 times VPP there, so the goal of 1.5 needs more |
| Read a peer's 16 lane counts from the classifier in one call, and leave its records in the shared ring until a count shows a loss | The worker has about 12% of the busy samples of `adopted-400-peers`, and these are a fifth of that |
