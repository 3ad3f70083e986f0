# The simulation and what it found

## Problem

The engine's promises depend on interleavings that a run of real processes rarely reaches: a grant
read after a pause, a restart ahead of one's own frames, two moves that cross. The engine was written
without being run, so the simulation was also its first test.

## Decisions

- **Account for each frame by where it is.** The checker knows whether a frame is in a guest, an
  engine, a socket or the underlay, so a fault excuses only the frames that it could touch. Time
  windows around faults would have hidden most of the bugs below.
- **A few kinds of fault per seed.** Each seed enables 10%, 20% or 50% of the kinds. Restricting the
  kinds further with `--faults` found bugs at about one seed in 1,000 that 100,000 mixed seeds missed,
  above all with `move`, `stall`, `pause` and `delay`.
- **Aim the faults.** With independent random faults, removing a safeguard was noticed in 2 of 1,000
  seeds (restart drain), 1 (arrival order), 1 (lease from request) and 2 (disk distrust). After aiming
  faults at one flow, timing some to follow a control message and adding two compound faults, the
  counts per 2,000 seeds were 29, 8, 9 and 504. The last comes from a direct check of the offer on the
  wire; the engine's fallbacks hide most other effects.
- **Counters may accuse, and excuse only together with a recorded fault.**

## Bugs

Seeds are not listed, because every change to the simulation or the engine renumbers them.

| Promise | Found by | Cause | Fix |
|---|---|---|---|
| P6 | `filter` | The cached offer named only a filtered format, so no other was ever asked | Ask all formats when none is left |
| CPU | `mtu` | A hold past its deadline kept returning that deadline | Ignore a past deadline |
| P5 | `move` | A too-big reply that followed its guest was denied by a tag rule or the source check | Also raise an event |
| P5, P2 | `move` | A 1,294-byte ICMPv6 reply was itself too big when relayed, which signalled the wrong VM | Quote at most 1,000 bytes |
| Delay | `other-build` | A single-format build waited 2 s to drain the format that it lacks | The start gate already covers it |
| P6 | `filter` | A filter lifted during a sweep let frames through that the fence then dropped | Hold frames during a sweep |
| P5 | `delay`, `mtu` | A slow MTU search outlasted the header log | Keep it while the search advances |
| P6 | `move`, `delay` | An overdue flush ignored frames that had just left the hold queue | Wait out each peer's last send |
| P5 | `pause`, `mtu` | Replies delayed by a pause made an old MTU look fresh | Date a measurement by its probes |
| P1 | `other-build`, `handover` | A host upgraded from the VXLAN-only build was still `legacy`, and `contracted` peers refused it | Grant by what the requester may send |
| Delay | `kill` | Two processes answered one nonce, and the old one's build disabled markers for 3 s | A lease outranks the reported build |
| P3 | `stale-disk`, `adopt` | An adopted peer's own VXLAN counted as evidence of a stock host | Lane ports are no evidence |
| P5 | `kill`, `partition` | False suspected events: a restarted receiver, a retransmitted marker, a frame dropped before it was digested, a replayed marker | Compare only aligned digests |
| P6, P3 | `move` | Broadcasts were lost or repeated across a move; later, one held for the new host arrived after the withdrawal, and a lagging old host relayed a settled sender's | Directed copies; flush earlier broadcasts; remember settled senders |
| P3 | `move` | With overlapping moves, one worker relayed what another's frames then passed | The relay flush |
| P3 | `move`, `stall` | Old and new frames waited in two workers' backlogs | See below |
| P5 | `move`, `stall` | A too-big reply waited for a stalled guest that then left, also across a handover | Keep its event with the backlog |
| P5 | `delay`, `mtu` | A slow format counted as dead, or a handover dropped it, with its header log | Give up only on a fence or silence; keep the format open |
| Delay | `delay` | One slow peer raised every peer's timeout to 2 s | Cap it at 1 s |
| P6 | `pause`, `move` | A host's own pause made its peers look silent | Discount the pause |
| P6 | Unit test | All 16 lanes of a format on slow paths were fenced as a filtered port | Require 14 lanes of the other format to answer |

Real processes found these, and the simulation had missed them:

| Cause | Why it was missed |
|---|---|
| An idle `overlayd` on a stock host answered on the Geneve port and cancelled the stock lease | The simulated stock host has no agent |
| A lane toward a host that became unmanaged missed its deadline and never resumed | No such fault, and the clock stood still within a call. Both are added |
| Two lost probes renewed a stale MTU; a fall during a search went unseen | The size checker's windows are wide under control loss |
| A move ended before its late signals, and the old host had lost the network | Every simulated host has every network |
| A live old host looked silent; frames held for a dead one were not rerouted | The outage excuses covered both |
| A handover restarted the detection of a filtered port | The simulation did not bound the loss to a filter. It does now, see lanes.md |
| A guest stalled for over 2 s got a moved VM's frames out of order | Stalls lasted at most 2 s. They now last 4 s |

### Backlogs on several workers

The first fix withheld markers while the guest had a backlog. It stalled unrelated MTU searches for
5 s when the guest was absent, and once limited to flush markers it still failed after 2 s, when
silence replaces the marker. Ordering all backlogs by time would make workers wait for each other
whenever a guest is slow. The workers now share one time per port, and publish it only after a flush
marker or once the backlog is 1.5 s old. Ordered frames cannot be relayed on two workers' lanes, so
they are dropped if that guest moves too. Ordering a whole backlog on any flush marker dropped frames in
ordinary moves; it now covers only the frames up to the last one that the marker is about.

## Where a check was relaxed

Each of these followed a failing seed and deserves a second reader. The conditions are in
docs/testing.md, and the product's limits in docs/protocol.md.

| Change | Reason |
|---|---|
| A signal's MTU and the frame's excess may come from different moments of the 2 s window | The MTU changed during the search |
| A late signal is judged by the size as sent | A frame sent with tags was dropped although it fits without them |
| No signal is required if the path is blocked or its format leaves the receiver's build before the deadline, or if the MTU rose again amid other loss | The cause cannot be measured |
| Stale tables excuse reordering and repeated broadcasts, from when the frame was taken | The host cannot know of the move |
| A timeout counts from the first or last read, from 2 s if the source has moved, and a stall adds to its host's pause | Relays and moves restart or shorten the wait |
| A pair is degraded above 100 ms of extra round trip, not per direction | 90 ms each way made an eight-round MTU search exceed the 1.5 s delay bound |
| A straggler is excused for 2 s after a delay ends | The path is FIFO, so it stays slow |
| Frames left behind by a stalled guest on several workers are excused | See above |
| A fresh port-unreachable about a once-stock peer's Geneve port is not forged toward a host that has not rejoined | It is the evidence itself |
| A VXLAN control message on the Geneve port is valid, and `drop_malformed` alone is no violation | A VXLAN-only build sends it to find stock hosts |
| The unit test that delays only the Geneve port expects counted drops, and a new one covers slow paths | That port cannot be told from a filtered one |

Two relaxations were withdrawn when the engine was fixed instead: broadcasts across a move, and most
brief MTU drops.

## Models

`stages.pml` has 174,618 states with two hosts. With three it passed 6 million states in 33 s without
finishing, so ctest uses two. Its first version could not fail without the epoch check, because a host
confirmed each assignment only once; repeated confirmations expose it.

## Runs of 100,000 seeds

| Commit | Failing seeds | Outcome |
|---|---|---|
| d0a01fa | 3 | Two paths were filtered before they could be measured, and one ICMP error was forged stock evidence. All three became stated limits |
| 76bae1c | 2 | One exceeded the delay bound with a legitimate MTU search. The other is open, see below |
| 0ffa776 | 0 | |
| e726ff6, from seed 9000000 | 6 | The checker is stricter and has more faults than above. See below |

## Open

No seed of the last run reordered, duplicated or misdelivered a frame, or missed a too-big signal. None of
its six failures has been diagnosed.

| Seeds | Violation |
|---|---|
| 9011248, 9034155, 9064904 | A frame is lost in a run with VM moves. [The known causes](move-control.md#open) may apply |
| 9069581, 9080715, 9092467 | Frames beside a filtered port wait 0.1 to 0.7 s longer than the bound |

The earlier open items were signals that a filter or an MTU dip hid ([receipts](receipts.md)), a checker fault
on several machines, and losses of moves on several workers ([moves](move-control.md)). Seed 87364 at 76bae1c was never
explained; receipts have since replaced the code that it ran.
