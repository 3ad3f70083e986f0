# Packing several frames into one datagram

## Problem

On a kernel uplink the cost is per datagram, about 4 µs to send and receive one. Packing small
frames for one peer would share it. The feature is worth a new negotiated format only if it wins at
wide fan-out, without adding delay or weakening a promise.

## Measurement

`bench-packing` sends 64-byte frames of 50,000 Zipf-distributed flows over loopback and receives
them. It packs only frames that are already in one batch, so none waits, and it charges nothing for
packing or unpacking, so its gains are upper bounds. CPU nanoseconds per frame, median of three runs
on the idle machine of docs/performance.md, with frames per datagram in parentheses:

| Peers | Batch | Separate | `UDP_SEGMENT` (what overlayd does) | Packed by peer and lane | Packed by peer |
|---|---|---|---|---|---|
| 1 | 8 | 4,479 | 4,187 | 3,814 (1.27) | 688 (8.0) |
| 1 | 64 | 4,202 | 2,054 | 1,195 (4.13) | 284 (16.0) |
| 1 | 256 | 3,823 | 1,382 | 336 (13.3) | 190 (19.7) |
| 400 | 8 | 4,557 | 4,349 | 4,345 (1.04) | 3,748 (1.05) |
| 400 | 64 | 4,030 | 3,855 | 3,252 (1.21) | 2,963 (1.28) |
| 400 | 256 | 3,665 | 3,066 | 2,719 (1.42) | 2,109 (1.74) |

Runs differed by up to 25%. The last column also uses one socket instead of 16, which explains its
gain at 1.05 frames per datagram.

## Decision

Not built. At overlayd's batch size of 64, packing by lane gains 1.7x over `UDP_SEGMENT` with one
peer and 1.2x with 400. It gains only where frames queue: at Miravel's average of 7,500 frames/s per
host, batches are small unless a guest sends a burst.

Packing by peer is 7x with one peer but 1.3x with 400, and it moves flows off their lanes, so they
would lose their order or share one path. Either form also makes one lost or oversize datagram take
several frames with it, and stock receivers and capture tools could not read it.
