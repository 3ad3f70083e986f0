# Offloads and queue pairs for vhost-user ports

## Problem

A Linux guest on a vhost-user port got 0.19 to 0.26 of kernel VXLAN's TCP rate per core (`vhost-tcp`). Without offloads it sends and receives
one frame at a time, so batches were short and `UDP_SEGMENT` had little to merge. The goal was 0.5.

All figures are from a 32-vCPU EPYC VM at a load average of 80 to 150. A cache line took 40 to 220 ns between two CPUs, changing from run to
run, so ratios between 0.85 and 1.15 are unresolved.

## Where a large packet is split

| Option | Gain | Cost |
|---|---|---|
| The port splits it into an arena, and the batch carries the segments | The result below | One copy within the L2 cache |
| The pipeline takes the packet as one unit, with the payload in guest memory | At most the per-frame work: 11% of the sender's profile and 7% of the receiver's, without the copy for the sent ring | A second path through holding, rules, limits, counts, repair, captures and too-big signals |

We built only the first. The checksum has to read every byte anyway, and that read takes the cache misses, so the copy itself is cheap. The
guest cannot change a copy between the rules' verdict and the wire. The kernel still sees large units: in `vhost-tcp` the guest's packets
averaged 57 KB, the UDP datagrams 46 KB, and the packets for the receiving guest 30 KB. A full packet of 45 segments cannot be one datagram,
because at most 42 encapsulated ones fit 65,507 bytes. The kernel is now half of both workers' profiles.

The coalescer verifies every segment. An outer UDP checksum does not show that the sending guest's checksum was right.

## A batch that ends within a packet

A packet can have thousands of segments, and a crash may lose only one batch of 64. The TAP port keeps its position in the process and exports
it in a handover. That would not survive a crash or a live migration. Ending batches only between packets would need batches of any size.

The position is in the size field of the packet's own used element, which the guest does not read before it is published. It is logged for
a migration. The record of a finished packet is cleared only after the consumed index has passed it. In the other order, a crash between the
two stores would repeat the packet's first segments.

## Order across a change of the queue count

**To the guest.** A split ring does not tell how far the driver has read, and Linux refills only after about 32 buffers. But it writes
`used_event` whenever it has emptied a ring, with or without `EVENT_IDX`. The port waits for that. Moving a hash bucket only after an idle time
was rejected: a timeout would decide order, and a disabled queue must be left at once.

**From the guest.** A barrier at `SET_VRING_ENABLE` is not enough, because Linux tells its stack of the new count only after the device has
answered. It also transmits on a disabled queue until then, so the port reads such a queue, although the specification says to discard its frames.
Linux scales a hash or a CPU number to the count, so all flows move in one direction. Reading the queues in that direction, after sampling
them in the other, needs no barrier. A guest that moves a flow with pending frames against that direction reorders it, as on a NIC.

The first version failed the QEMU test once in about 25 runs, with 7 segments out of order at the client. The first guess was the new segmenter,
but 1.3 million random segments had correct checksums. QEMU 7.2 does not wait for `SET_VRING_ENABLE`, so a late worker could read a round in the
previous direction before it read the request. A unit test reproduces that, although the failed run left no trace that proves it was the cause.
A round with frames on several queues now first polls the connection.

Each queue of a port could have had its own worker. But a port's limits, moves and lanes belong to one worker, so that was not attempted.

## When the features are offered

QEMU fails a migration to a backend that lacks a feature of the guest, and refuses to reconnect to one. Release 0.4.0 closes a handed-over session with
unknown features.

| Option | Problem |
|---|---|
| Always | A VM that boots on an upgraded host can neither migrate to the others nor survive a rollback |
| A key in each host's configuration | A new fleet is slow by default, and hosts can disagree |
| A field of each VM | Every existing VM needs an edit |
| The controller allows it once no managed host lacks the capability | Chosen. The last upgrade ends the time in which a rollback is possible |

The permission first travelled in the assignment. The mock hosts' check that an epoch has one assignment refused that, so it is a field of the
controller's message, and only the host's saved assignment has it.

QEMU passes `CTRL_GUEST_OFFLOADS` to no vhost-user backend. A Linux guest that attaches an XDP program believes that coalescing is off, and drops
coalesced packets. The rings show that only through the headroom that one driver version leaves, so the manual sets `ctrl_guest_offloads=off`.

## Each change's gain

`vhost-tcp`, in million frames per second per core, alternating with kernel VXLAN:

| State | overlayd | Kernel | Ratio |
|---|---|---|---|
| Before, one run | 0.37 | 1.43 | 0.26 |
| Offloads with the TAP port's segmenter and coalescer, two runs | 0.60, 0.73 | 2.20, 1.65 | 0.35 |
| With the sent ring in chunks, two runs | 0.77, 0.56 | 1.17, 1.41 | 0.51 |
| With the changes below and the pipeline's passes, five runs | 1.12 (1.01-1.28) | 1.74 (1.57-1.79) | 0.64 |

Alternating with the first state, the last one had 2.8 times the rate per core and 3.9 times the throughput. `tcp-stream`, with TAP ports, had 1.24 times
the rate. `vhost-tcp-af-xdp` stays at 0.18, because that uplink gives the kernel one frame at a time.

A loop that timed only the port's calls, with the driver on another CPU, gave these nanoseconds per frame. Each pair is from alternating runs.

| Change | Segmenting | Coalescing | A small frame's checksum |
|---|---|---|---|
| Sums of the common header fields, computed once | 115 to 102 | | |
| Headers compared under a mask, instead of rewritten and compared | | 138 to 128, unresolved | |
| Guest buffers prefetched two segments ahead | 102 to 89 | 128 to 111 | |
| The AVX2 checksum | 110 to 95 | Unresolved | No change |
| A frame in one descriptor bypasses the chain walk | | | 54 to 32 |

The offloads did not slow the cases without them: 1.21, 0.99 and 0.97 times the previous commit in `vhost-64`, `vhost-size-mix` and `vhost-1400`.
Negotiated offloads cost a small frame 2 ns from the guest and 4 ns toward it.

## What did not help

- **Loading the whole virtio-net header in the fast loop** cost 2.7 ns a frame. The loop reads two bytes, and the rest only if they are not zero.
- **`busy_poll_us = 0`** gave 1.09 times the rate per core in `vhost-tcp`, which is unresolved. We had guessed that polling was the largest cost.
- **Prefetching the used index for writing** gave 1.09 in `vhost-64` and 0.85 in `vhost-400-peers`, and the same share of the profile.
- **The virtqueues of small frames.** Reading, reserving and publishing are 15% of `vhost-64`, about 19 ns a frame for two rings, including their cache
  misses. In `vhost-1400` they are about 5%, and the copies 42%. We changed nothing there.
- **The UDP uplink.** Its own functions are about 1% each in `udp-1-peer` and `udp-400-peers`, and the kernel is 75 to 78%. We changed nothing there.

## Not done

- Frames of many flows for four receive queues cost 51 ns each instead of 16, because each run of one queue reserves its buffers by itself. Reserving
  on all queues first, and giving back what exceeds the common prefix, would remove most of that.
- `EVENT_IDX` would save real guests interrupts and kicks. The record of the consumed index would have to move to the used elements first.
