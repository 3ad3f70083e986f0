# The forwarding benchmark

## Problem

`bench/compare` must give overlayd and its peers the same work, with up to 400 remote hosts, check
every frame, count all CPU time, and not be limited by its generator. Current results are in
docs/performance.md. Figures here are M frames/s per core.

## Topology

| Option | Verdict |
|---|---|
| Real peers behind the fabric | 400 processes and the fabric would compete with the host under test and set the limit. |
| A generator that speaks the peer protocol | A second implementation of leases, markers and MTU probes to keep in step. |
| **A mirror** | It returns each packet with its addresses swapped and signs control messages again, so overlayd negotiates with its own reflection. It works unchanged for Open vSwitch and the kernel. |

The load is closed-loop with 1,024 frames in flight. It is loss-free unless the switch is at fault,
and takes one run. An open-loop search takes about ten runs per figure, and on a shared machine
measures the longest scheduling pause.

## Roofline

A 64-byte frame needs four to six cache lines that another core owns: the frame, its buffer, and its
share of descriptors and rings. One transfer takes 55 ns between cores that share a last-level cache
and 250 ns between others. With about 20 misses in flight that allows roughly 70 M frames/s in the
first case and 15 M in the second. A 1,400-byte frame needs 46 lines: 8 M and 1.7 M, and more where
the hardware prefetcher keeps further lines in flight. `bench-copy-limit` measures the real figure.

## Open vSwitch's settings

Quiet machine, three runs each, exact-match cache off unless stated. The chosen settings are bold.

| Setting | 64 B | 35 VMs, 400 peers | 1,400 B | afxdp, 400 peers |
|---|---|---|---|---|
| No further setting | **3.34, 2.61, 3.34** | 0.63, 0.70, 0.75 | **2.13, 1.59, 1.48** | 0.38, 0.35, 0.35 |
| `tx-flush-interval=50` | 3.08, 3.37, 3.23 | **0.74, 0.83, 0.70** | 1.52, 1.43, 1.59 | **0.37, 0.40, 0.39** |
| Exact-match cache on | 2.94, 2.80, 3.31 | 0.70, 0.58, 0.59 | | |
| `smc-enable=true` | 3.22, 3.15, 3.24 | 0.68, 0.51, 0.69 | | |
| 256 frames in flight | 3.29, 2.57, 3.38 | 0.77, 0.73, 0.76 | | |
| 4,096 frames in flight | 3.39, 3.21, 3.58 | 0.74, 0.67, 0.60 | | |

No setting moves it by more than the spread between runs. Debian builds it without the AVX-512
datapath, parser and actions, so those were not measured.

## Two engine changes, each against its parent

Quiet machine, eight alternating runs, without CPU placement: median (range).

| Commit | 64 B | 35 VMs, 400 peers |
|---|---|---|
| 7f55657, inlining and a one-multiplication hash | 9.0 (8.3-9.7) → 9.4 (7.7-11.7) | 4.9 (3.6-6.2) → 4.9 (3.7-6.5) |
| 0c1c58e, lookups in staged passes with prefetch | 9.1 (7.5-13.8) → 9.5 (7.5-10.3) | 4.7 (3.8-7.3) → 5.9 (4.9-7.7) |

Only the last cell suggests a gain, and its ranges overlap. On a loaded machine, where the tables
fall out of the cache, two rounds at 400 peers gave 1.8 → 3.4 → 5.9 and 1.0 → 1.7 → 3.4.

## A loaded machine gave better ratios than an idle one

| Ratio per core | Load average of about 100 | Idle, commit 1fda1647 |
|---|---|---|
| `vhost-tcp` to kernel VXLAN | 0.64 at 3ed9c438 | 0.52 |
| `rules-adopted-64` to no rules | 0.91 at d9ddc15e | 0.81 |
| `rules-adopted-64-iptables` to kernel VXLAN | 1.90 at d9ddc15e | 1.44 |
| `rules-vhost-64` to no rules | 0.64 at d9ddc15e | 0.55 |

The commits, kernels and run lengths differ too, so the cause is not known. The docs give the idle machine's figures.

## What went wrong

- **Runs of one binary differed by 2x, and by 8x with large frames.** The first guess was other
  load, but a quiet machine showed 2x too. The virtual machine shows one last-level cache, while its
  CPUs are spread over several and move. The generator now measures the latency to the switch's CPU,
  takes the nearest CPUs and reports the latency after the run. That narrows the spread without
  removing it.
- **The mirror made 1,400-byte frames look no faster than Open vSwitch** (1.3-1.7 against 1.5-2.1).
  The lane digests had started to cover frame contents, the swapped MAC addresses never matched, and
  overlayd searched for lost frames after every reply. The profile showed it. The mirror now reports
  digests of the original frames.
- **A worker that slept looked faster per core**: 12.3 for 9.3 M frames/s on 0.76 cores, against a
  peer that always polls. A worker is now charged at least its whole core.
- **Open vSwitch seemed to lose a window of frames on a loaded machine.** The first response was to
  repeat a peer's lossy run and list it in the report. On 2 cores it then happened every time, with
  negative losses, which pointed at the generator: while the switch was still starting, its
  rings filled, a phase sent nothing and so lost nothing, and the measurement began with old frames
  queued. The start now needs a clean phase in which frames return, and no run is repeated.
- **Concurrent runs took each other's hugepages**, because allocation is slow and both read the same
  count. The update is now under a lock.
