# Accounting for every frame without a log

## Problem

The largest run sends 450 million frames from up to 40 machines. Each must get a fate, and a lost one
needs its send time and size, or no excuse can be narrow. A log of 16 bytes at the sender, the fabric
and the receiver would be 21 GB.

## Options

| Option | Result |
|---|---|
| Counts and a hash per channel | Tiny, but cannot say which frame is missing or when it was sent. |
| Gap lists with the neighbors' timestamps | A channel with one frame per second gives a window of seconds, and the size of a lost frame is unknown. |
| A send log in memory, queried with the receivers' gaps | Exact, but needs a second round between all machines. |
| Frames as a pure function of their number, and sets of numbers | Chosen. One bit per frame in memory, run lengths on disk, one round. |

The due time, size, flow and payload of frame *n* come from the seed. A sender adds only how late it
was in each 10 ms of the schedule. A moved VM needs no sequence state, because the schedule says where
it continues.

The same function removed the per-flow state. 50 million flows would cost 200 MB and a cache miss per
frame. A frame that is in order within its channel is in order within its flow, and for any other the
receiver recomputes the flows of the later frames that it has.

The fabric keeps the same sets per (channel, path, format, tags, outcome). Loss under a lossy path is
then excused frame by frame, and a time window is needed only for frames that never reached the wire.
It records a time only for frames older than 100 ms. Those are the held frames, which a restarted host
could otherwise drop in the wrong format under the excuse of its own outage.

Latency is the one per-frame record: 2 bytes, for at most 16 million frames. Receivers do not know when
a pair switches, so they cannot keep only the interesting ones.

## Wrong guesses

- The recorder attributed a later fragment through a cache of first fragments. The fabric drops at the
  source and delivers after the path's delay, so the dropped second fragment comes first, possibly on
  another machine: 87 false violations in one run. The checker now solves the IP identification for
  the sequence number.
- A pending assignment has no confirmed stage in the status, and a host can pass two stages between
  polls. Barriers are therefore checked exactly only against hosts whose confirmed epoch did not move,
  which includes every absent host.
- The backward barrier flagged a VXLAN-only host that returns at `contracted`, and the forward barrier a
  host that had not joined yet. Both are allowed by design.
- ICMP signals to a stalled guest are frames for that guest, and are lost with the others.
- The 2 s limit on a too-big signal was applied to every frame. It is the requirement for frames that a
  fallen MTU dropped. A frame that waited 3.4 s for a move and a probe, at 400 ms round trips and 30%
  control loss, and was then refused, falls under the 5 s hold limit instead.
- With `omit_tags_to_fit`, a fallen MTU drops a tagged frame whose late signal names the larger, untagged
  MTU. The frame "fits" that MTU, but the fabric's record shows that it was too big when it was sent.
- A crash reached back only 250 ms, but a sender that resumes after a partition holds its frames for
  longer, and loses them if it is killed then. Excusing the whole 5 s hold time would have hidden a real
  bug, in which a restarted host held everything for stock peers until its next crash. The excuse now
  reaches back to a recovery at most 1 s earlier, and only while no later frame of the channel crossed.
  Recorded control-packet loss counts as such a recovery: at 30% loss, 8 frames had waited 265 ms for an
  MTU measurement when their host was killed.
  A filter once added 2 s to that. It now does so only while the other format may still be fenced.
- Two excuses were too wide. Any outage of a move's old host excused
  frames for 6 s, including 15,000 that never went near it. A port filter excused a whole lease, so a
  sender that never noticed would have passed.

## Misjudgments

Four failures of the independent check were the checker's. Each was reproduced in a unit test first.

| Failure | Cause | Correction |
|---|---|---|
| 44 false signals on 96 hosts | A path's MTU was recorded with each packet's outcome: drops by the source's thread, deliveries by the destination's. A low MTU that only a dropped packet met never ended. | The routing thread records the MTU of every packet. Recording every probe instead would cost a span for each of the fleet's paths. |
| 2 false signals after an adoption | A sparse channel had VXLAN frames on both sides, and the sender's stage was constant. But the receiver was switched for 0.5 s. In a two-host reproduction, a dense stream on the same lane crossed in Geneve meanwhile. | Neighbors fix the format only if the receiver did not enter or leave `legacy`. |
| 125 fragmented packets in a power loss | Times were looked up by destination. The entry of a dropped later fragment split the run of held frames around it, so they fell back to their send time. | Times are kept per track. The failure did not recur in one repeat of that run, so only the unit test shows this cause. |
| 15 frames of a deleted network | They waited 1 s in a paused sender and crossed after their VMs were gone. It recurred with the same seed. | They count as without a VM, if a fault held them and they crossed within 1 s of its end. |

Two more came from `move-paused-peer.toml` and `move-controller-outage.toml`. A detach that timed out on a paused
host sent the ring's frames again on the new host, and the old one sent them when it resumed: 60 duplicates of
the lab's own making. And the checker assumed that an old host relays for 6 s, although only a controller ends a move.

## Overload

A first version let a receive overflow explain only the frames that reached that host within one reading of
the kernel's counter. `fast-moves.toml` on one core then still failed with 16,329 other lost frames, since an
overloaded host loses frames in other places too. An overflow now voids all loss. That hides nothing: the exit
status is non-zero and the report lists the frames. An overflow around the host's own fault or handover voids
nothing, because the burst is then the product's.

## Barriers after a restore

The controller's status cannot judge a restore, because the defect is a wrong status. Carrying the last
confirmation over the restore would still trust it for the other hosts. The disks need no controller:
the barriers imply that no two of them are more than one stage apart above `switched`. Reads are not
simultaneous, so one disk must show the same epoch before and after the other's read. With 4c09e8f reverted,
`restore-barriers.toml` passed the old checker and fails this one on three hosts.

## Delay

A limit on latency outside faults would leave every held frame after a recovery unjudged. Counting from the
end of the last fault judges those too. The figure includes the scheduling delays of the lab, so the default
limit is the 5 s hold and not a speed goal. At seed 1, on a shared 32-core machine, 23 scenarios gave 15 to 831 ms.

## ECN

The first version of the checker failed the product twice. The guest's reassembler kept the last fragment's
codepoint while the wire record had the first one's; now both take every fragment. And the checker expected on
one VM the mark of the broadcast copy for a moving neighbor. With ECT(1) propagation removed from the product,
`vlan-ecn.toml` reports 648 frames.

## What the scenarios found

| Scenario | Violation | Cause in the product |
|---|---|---|
| `mtu` | 4 `silent_too_big` | The MTU rose again before the sender confirmed its large frames. |
| `tenants` | 2 `unexplained_loss` | Broadcasts were not relayed to a moving VM. |
| `move-faults` | 1,499 `reordered` | A VM's egress flush ignored its frames in another move's queue. |
| `move-outages`, `random-tenants` | 2 to 5,800 `unexplained_loss` | A move skipped hosts without a controller connection, even for the 40 ms after a handover. |
| `restart-races` | 31 `false_too_big` | A receiver's restart reset its digests, so delivered frames looked lost. |
| `random-tenants` | 2 `false_too_big` | Two lost probes renewed an MTU that had risen. |
| `random-tenants`, 3 workers | 249 `reordered` | A flush drained another worker's lanes than those that had relayed. |
| `random-tenants` | 85 `silent_too_big` | A VM left its host before the late signals were due. |
| `mixed-faults` | 3,750 `unexplained_loss` | Without a controller, a restarted host sent nothing to stock peers. |
| Three with 3 workers | 1 `reordered` each | A restarting host's `SO_REUSEPORT` group steered by hash until it was complete. |
| `mixed-faults` | 3,722 `unexplained_loss` | A lane that was still on Geneve at a hand-back waited for a marker from a stock host. |
| `random-adoption`, 5 of 47 seeds | 1 to 3 `silent_too_big` | A sparse lane's large frames were dropped by an MTU that rose again, around a receiver's restart or a hand-back. |
| `random-adoption`, 2 of 24 seeds | 1 or 2 `false_too_big` | Delivered frames were reported as suspected losses around the receiver's hand-back. |
| `random-adoption`, 5 of 40 seeds | 1 to 861 `reordered` | An owner change moves a flow to another worker of the receiver. The kernel's ICMP echo does not show that the old worker has read its backlog. |
| `thousand-local` | 426 `unexplained_loss` | Bursts of markers and lease requests to 999 peers overflowed the uplink's queue. |

## Generator speed

One generator against a polling two-port switch, on a shared 32-vCPU EPYC VM, single runs:

| Case | Interrupts | Polling and prefetch |
|---|---|---|
| 1,000 VMs, 250,000 frames/s, size mix | 0.89 core | 0.54 at 100 µs, 0.38 at 500 µs |
| 1,000 VMs, saturated | 0.56 M frames/s | 1.05 M frames/s |

Polling and prefetching were measured only together. With two VMs and 64-byte frames, 38% of the time
was in `memcmp`: comparing a 2-byte payload loads a whole vector, which fetches the cold cache line after
the frame. A byte loop for short payloads raised 4.0 to 7.3 M frames/s.
