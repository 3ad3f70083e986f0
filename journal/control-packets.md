# Control packets of sparse pairs

## Problem

In `thousand-local.toml`, control packets were 119% of tenant packets, against a goal of 50%.

## What they are

`thousand-local.toml --scale 0.05 --set fleet.rack_size=2 --capture` has 50 hosts with the same 50 frames/s each. These are the packets of one run for each commit, on three shared CPUs.

| | 71819d3a | b9944d6b |
|---|---|---|
| Tenant packets | 64,705 | 63,684 |
| Lease requests and replies | 36,296 | 36,620 |
| Markers | 8,977 | 5,583 |
| Echoes of the path checks | 5,312 | 5,316 |
| MTU probes | 3,722 | 3,688 |
| Releases, notices and the rest | 5,558 | 5,557 |
| Control packets, of tenant packets | 92.5% | 89.1% |

An idle peer costs nothing outside the path checks' sample. The tenant packets came in 11,906 bursts, and the 18,500 lease requests had these causes:

| Cause | Requests |
|---|---|
| The check behind a burst, or a renewal that serves as one | 9,800 |
| A burst without a lease, which needs a check afterwards too | 2,000 |
| A stage notice | 2,500 |
| No frame since the last request: the other format after a notice, and the search for hosts without power | 4,200 |

## Decision

A lease reply that has counted all frames of a path now drains it, so a sparse pair leaves a path without a marker. That removed 38% of the markers, and spares such a pair a round trip in a switch,
a release or a move. Its effect on a rollback at 1,000 hosts was not measured. At 50 hosts, the rollback to `expanded` took 0.45 s before and after.
The one to `legacy` takes 3 to 4 s, and follows a rack's reboot, whose hosts wait 5.1 s for unknown lease holders.

The goal is not met, and cannot be with one exchange for each burst: that and the first leases are 43%, before any stage change. The exchange is what finds a dead path under a sparse flow within the 750 ms of P7.

| Not built | Estimated gain | Cost |
|---|---|---|
| The receiver reports without a request, and the reported frame's send time starts the next lease | 15 to 18 points | A new message and a new argument for leases. A worker would have to poll its classifier for first frames |
| No check at 40 ms for a pair with few frames, only the one at 240 ms | 4 points | Such a pair leaves a dead path 200 ms later |
| A pair without a frame for 500 ms switches only at its next one | 4 points | That frame waits for a lease and a probe, or leaves in the old format |
| After a notice, ask in the new format at once | 3 points | A fallback for builds without it |
