# One mechanism for what arrived

## Problem

Four logs told a sender which frames had arrived: copies with two hashes each, a digest of large frames with receipts, a search for small frames whose hashes add up to a
missing sum, and the numbers of `loss_repair`. A large frame was hashed three times on each host. A classifier cannot hash a frame, and TSO and GRO change its bytes, so no managed peer could use
the kernel.

## Options

| Option | Verdict |
|---|---|
| A packet number in each header | VXLAN has only reserved bits, and TSO replicates the header. Not built |
| The outer IP identification as the number | A UDP socket can neither set nor read it. Not built |
| Counts alone | They tell how many frames are missing, not which. After one earlier loss, a fence would repeat a delivered frame. Not built |
| Counts, and a hash of each frame's first 128 bytes at the receiver | It needs less memory, but a classifier and a worker would have to agree on a hash in the per-frame path. Not built |
| **Counts, and the last frame's bytes, hashed only for a report** | Chosen |

The sender looks at the frame that the count points to. If that matches, nothing is lost, and it has hashed one frame. Only a mismatch makes it search the ring.

Counts cannot say which frames a brief MTU dip has dropped, and the existing tests require exactly those. So receipts stay, as 16 verbatim bytes of each frame over 576 bytes. They are read only when a count
lacks frames, which replaced both searches for sums. Where there are none, the newest frames above the MTU get the signals.

The speed of the userspace path was not measured before and after.

## Equal frames

The digest had told equal frames apart for free. Three rules replace it, each for an existing test:

- Frames that differ only behind byte 128 (`resend-skips-equal-prefix`). The receiver hashes a frame's body if its headers equal those of the frame before it. Real traffic has none such.
- A lost frame before a run of equal ones moves the count onto the wrong one. The receiver therefore counts the run. The first version was a flag "the ring has been uniform since it was last empty",
  which never became true again under a steady stream, and gave up all 30 frames of `EqualFramesArriveExactlyOnce`.
- A stream with a period. The first version took the newest equal frame for delivered, and lost 1,536 frames with a period of 256. The count is now trusted unless an equal frame follows within 32.
  A frame can therefore be repeated if exactly as many are lost before a fence as lie between two equal frames that are further apart.

## The kernel's side

A classifier's packets enter the same ring, from its records. Frames whose records are lost become one entry without bytes.

A marker can overtake a frame inside either kernel, and a count that lacks a frame cannot tell that from a loss. The study's answer was a fence, but a move drains paths that keep sending. Such a path is instead
drained only up to 110 ms before the marker. That is the one place where a timeout stands in for a proof, and the protocol's assumptions list it. A grace period at the sender would be exact and take 16 to 33 ms,
but it does not cover the receiver's queues.

CPUs and GRO also reorder frames of different flows. A loss and one such swap together leave the count as expected. On a path that has shown either within 2 s, a fence therefore gives up the first millisecond of frames.

## Failures

- An evicted frame was added to the expected count, as its hash had been to the digest. A wrong digest matches nothing, but a wrong count points to another frame. After an outage of over 6.5 s, 13 of 8,000 simulation
  seeds repeated a frame or gave a false event. An eviction now makes the count unknown, and a count that has not moved is checked against the last frame too.
- A marker freed the frames that it did not find, although a stream followed them. They now stay in the ring until a later frame is acknowledged.
- A restarted sender took its peer for release 0.4.0 until the first lease reply, and so signalled three delivered frames.

## What release 0.4.0 still needs

As a sender it needs the hashes and digests, which the receiver computes from its first request on. As a receiver it reports them, and `compat/frame_hashes` finds them in the ring. Its receipts are no longer read.

## Found on the fast path

- Frames without a lease are in no count, so each adoption made its senders wait the whole 110 ms. They now get 1 ms. In `cutover.toml`, the longest delay without a fault fell from 134 to 17 ms, in one run each.
- After the receiver's restart the count is unknown, and a late original was taken for the path's last frame. `restart-after-detour-repeats-frames-without-repair` repeated 3 frames. The delay of that frame now counts as evidence without a count too.
- A restarted receiver distrusted the classifier's record and its own crash log, because neither alone has the last frame. It now takes the later one, if the classifier has kept its counts.
  In a test of ten restarts, three lost frames instead of nine. Those ended before the sender had paused.
- A request can overtake frames that GRO holds. A reply that lacks only frames of the last 20 ms therefore prompts another request, and no pause.

## Simulation seeds that failed

With counts, 11 of the 50,000 seeds from 85000000 failed. [Simulation failures](simulation-failures.md) has their causes.

## Two races in owner changes

Both failed one whole test run on a nearly idle machine.

- About one take-over in 100 made a sender wait 110 ms. The receiver forgot every VXLAN path's last frame when its tables called it managed, which is some time after the owner change.
  A frame with a lease from that interval could then never be found in a report. The receiver now forgets only the frames from before the change.
  The first guess was another fault with the same symptom: the classifier's counts restart at zero after a hand-back, and the worker took that for a new frame without headers. Fixing only that left 2 stalls in 132 take-overs, and fixing both left none in another 132.
- A hand-back without `overlayd` waited for the last packets while the classifier was still sending, and reordered one frame. It now removes the next hops first. No deterministic test shows this race.
