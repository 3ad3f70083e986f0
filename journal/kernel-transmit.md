# Sending adopted guests' frames from the kernel

**Problem.** Every frame of an adopted guest crossed a relay, `overlayd` and a socket. A tc program can encapsulate it, but some frames still need `overlayd`,
and a flow must keep its order whenever it changes sides.

All figures are from Linux 7.3 on a 32-vCPU AMD EPYC virtual machine at load average 40 to 140, with veth links. Counts are exact, and times are rough.

## What a punt blocks

| Option | Result |
|---|---|
| The lane, with a count of outstanding frames and an annotation in each (the prototype) | Not built. A lane is shared by tenants, so one tenant's fragments would put the others on the slow path. A frame that the relay drops leaves the count above 0, which needs a reset with a grace period |
| The guest's port | Not built. One destination on the slow path would take all others with it |
| **The route: one source VM and one destination VM** | Chosen |

The classifier punts a clone while it holds a count in the route's bucket, and increments the route's word. The worker reads that word, checks that the bucket's count
is 0, finds the relay empty, and resets the word with a compare-and-swap. No frame is counted, so a relay's drops and a restart need no repair. This requires that the clone is in the relay when
the helper returns, so new relays have no qdisc. Linux drops packets while it replaces a qdisc, so those of release 0.4.0 keep theirs.

Routes are made on demand, after the worker has forwarded a frame on its simple path. The classifier then needs no copy of the tables, and every rare case is a missing route.

At first a lane was still revoked whenever the worker held a frame, so one guest's oversize frames punted its neighbors' flows. Now the route stays blocked instead.

## A guest that keeps its relay from running empty

A steady stream never leaves the relay empty if its interval is shorter than the worker's time for one batch, even far below the worker's capacity. Dropping frames until
the relay is empty ends that, but loses frames within capacity. So the classifier first busy-waits behind each punt, for up to about 100 us, which slows the guest's own thread.

One TAP guest wrote 1,000,000 frames of 64 bytes as fast as it could, with a fragment after every 50,000. The worker had another CPU. Three alternating runs:

| | Sent by the classifier | Lost |
|---|---|---|
| Drops only | 67%, 52%, 26% | 76, 359, 25,368 |
| **Wait, then drops** | 98.6%, 98.4%, 98.8% | 0, 0, 0 |

The wait has no effect if the guest's packets are sent from the worker's own CPU, as a veth guest's TCP does when an acknowledgement arrives. The drops therefore remain as later steps.
A first version slowed the guest after one window of 256 frames, which the backlog of any pause of the worker filled. It now takes two.

Not built: holding the guest's acknowledgements, or returning whole aggregates to the kernel. Either could remove the remaining loss of a window of TCP segments.

## Copies

A dead path is fenced at once only if its frames can be sent again. The first version copied single frames only, and the worker switched a lane's copies by its rate.
Nearly every TCP connection sends aggregates, so one at 2 MB/s stalled for **2.07 s**, and a UDP aggregate was lost. The classifier now copies aggregates too, and the worker segments
them: **0.14 s**. The classifier decides for each packet, because a burst would overwrite the ring before the worker could react.

That test then failed in 11 of 20 runs. If the last delivered packet was a UDP aggregate, the receiver could name no frame. It now records the last datagram's payload: 0 of 20.

The worker spends about 0.4 us on each record of a 64-byte frame, mostly on cache misses. That was 10% of all samples in `adopted-400-peers`. Omitting the records of small frames would
save it, but a dead path would then lose them, so they stay. Lanes above 20 MB/s still wait 2 s.

## Speed

`BPF_PROG_TEST_RUN` of the bypass, which includes its own timer and excludes the redirect. The figures are the best of four alternating runs, in ns. The worst were up to 30% higher.

| | UDP, 64 B | TCP, 64 B | UDP, 1,400 B |
|---|---|---|---|
| VXLAN, unmanaged peer | 518 | 496 | 508 |
| With the three changes below | 431 | 415 | 436 |
| Geneve with two tags and records | 554 | 529 | 565 |
| With the three changes below | 465 | 438 | 464 |

The bypass now runs before the port's other checks, builds its headers in a per-CPU map, and writes them with one call instead of two. Their gains were not measured apart:
the third does not fit the stack without the second. The profile is flat. Two hash lookups take 2% each, and UDP pays about 20 ns for the test that tells a guest's own tunnel packets.
Direct packet writes were not tried, because the verifier then unclones every packet of the program, also those of other roles.

## Failures

- The program first returned `TC_ACT_STOLEN` after the clone. tcx treats that as "continue", so the VXLAN device sent every frame a second time.
- The wait first used `bpf_loop()`, whose callback needs BTF. Linux 6.1 rejected this object's. It is now a bounded loop at the program's end, where its exits add no states.
- A struct that was left uninitialized on an early return made the compiler spill an undefined register, which the verifier refuses.
