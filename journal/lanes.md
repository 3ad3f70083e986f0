# Lanes: order and size per path

## Problem

Changing the destination port changes the ECMP path, so a format switch reorders flows. A host has
50,000 flows and keeps no state for them.

## The flow hash leaves out the ports

Fragments and whole packets of one flow must share a lane, and a later fragment has no ports. Hashing
ports only for TCP or only with DF set still splits a flow that mixes both kinds. So the hash covers the
addresses alone. The cost is that one pair of addresses uses one underlay path. The gain, besides order,
is that most pairs of hosts use few of their 16 lanes, so there are fewer paths to probe.

## Arrival order across formats

A paused receiver has a backlog on both ports. "Silent for 2 s" proves that a path is empty, but not that
its frames were delivered.

| Option | Verdict |
|---|---|
| Merge by socket timestamps | Wall-clock time, and a cost for every packet. |
| One socket for both ports (`sk_lookup`, raw socket) | Needs privileges, and a raw socket loses GRO. |
| Answer lease requests only after reading every socket empty | Chosen. |

Silence then counts only once a request sent 2 s after the last frame has been answered. An idle pair
needs that request anyway, so the proof is free, and the receive path needs no ordering logic.

## A filtered port or a slow one

A sender cannot tell a filtered port from a delay jump within a few round trips, and fencing a slow
path discards frames. So the receiver decides: the sender repeats its request on all 16 lanes, and the
receiver refuses the fence if any arrived. A wrong fence needs all 16 lanes slow while the other format is
fast. With half of the paths slow that is 2^-16. With three of four slow it is 1%, which we accept and
document. The alternative, waiting 2 s for silence, makes every filtered port a 2 s outage.

## Late too-big signals without a probe per path

A probe per path per 1.5 s would confirm large frames, but a host in a 400-host network has 6,400 paths.
On paper that was up to 40% of Miravel's 7,500 frames/s per host. Instead the receiver sums the count and
bytes of large frames per lane, and lease replies carry the sums. A count alone is not enough, because a
duplicated small frame could hide a dropped large one. A probe is sent only when the sums differ, and the
difference also says how many of the newest frames were dropped, so frames that did arrive get no signal.

That first digest left a hole, which the lab found: a lone large frame was dropped, the MTU rose again
within the 1.2 s confirmation delay, the probe passed, and the frame got no signal (4 frames in one run).
A shorter delay only narrows the hole, and 50 ms would cost about 10% in control packets. Signalling every
unconfirmed frame would name up to 512 delivered ones for each loss. The digest is now a sum of hashes of
each frame's first 128 bytes, so the difference identifies exactly which run of frames was lost. Those that
fit the path again get an event marked as suspected.

## Broadcasts to a moving VM

At first both hosts of a move got each broadcast and delivered it if the guest was there. The lab lost
one: it reached the old host after the guest had left, and the new host before it had arrived. Relaying the
host-wide copy needs per-sender cutover state on both hosts, and breaks when two VMs move at once. Instead
each VM on the two hosts gets a copy addressed to it, which then needs nothing beyond the unicast rules.

## One slow path

Every frame that the fast path does not admit goes through the lane's hold queue, even one that is only
too big or due to renew the lease. It costs a copy, and in exchange a single function decides the fate of
a frame and order cannot be broken by a special case.

## Sharing the hold pool

A fixed share per port fails when one VM talks to a dead peer and a healthy one: the dead peer's frames
fill the share, and the one-round-trip holds for the healthy peer are dropped. So there is one pool, and
overflow evicts the oldest frames of the VM that holds the most.

The first eviction scanned every held frame and freed 1 MiB, on the guess that a full pool is rare enough
not to matter. But it stays full for as long as a busy peer is down. With `switch-delay.toml` at six times
its rate, a restarted host took 1.1 s to catch up and 87,461 frames were lost outside the fault. Each frame
is now also linked into a list per VM, so an eviction touches only the frames that it drops.

That cut the catch-up to 0.3 s, but 3 of 4 runs at 4 to 5.6 times the rate still lost 2,011 to 49,790
frames. A restarted host gets all its peers' held frames at once, and its own lease replies queue behind
them while its guests keep sending. With 16 times the capacity for the first 2 s, the same seeds lose none.
Raising the capacity for good would only enlarge the backlog that peers keep for a dead host.

## Bounding the loss to a filter

The promise check saw a busy pair send into a filtered port for 1.4 s. Detection took two retransmission
timeouts, and each had a floor of four times the host's mean round trip, up to 1 s (see leases.md).

| Option | Verdict |
|---|---|
| Remove the floor | Brings back the collapse at 1,000 hosts. Not built |
| Hold frames once a request is late | Loses nothing, but one lost heartbeat or a paused peer stops a healthy flow and fills the hold pool. Not built |
| A floor from the median or minimum over peers | In the failing scenario all of a host's peers had been slow. Not built |
| A peer's own latest sample limits the floor | Chosen. Not enough alone, because that sample can be slow too: the simulation fails with `--disable cross-check` |
| Ask once in the other format after 50 ms, whatever the timeout | Chosen. Under overload a new pair sends two requests where it sent one, and no more. Only a lease that is carrying frames repeats it |

The floor still governs retransmissions, so the feedback that caused the collapse stays broken. A unit test
counts the two requests. The 1,000-host overload was not run again.

The new checker failed 263 of 3,000 seeds before the change (245 late fallbacks, 18 late resumptions), with
`--faults stage,filter,busy-filter,delay,kill,pause,partition`. The first fix left 2. It and later runs found:

| Cause | Fix |
|---|---|
| A sweep with under 14 answers, from slow lanes or loss, was never repeated, so a restarted sender waited 2 s for silence | Repeat it and add up the answers. The 14th must be followed by as much silence again as it took |
| A fence request always asked for the same reply path, and so did my first repeated sweep | Alternate, like other requests |
| A marker sent before the pair had a sample kept the floor's timeout | Compute the timeout when it is needed |
| A lease that could not be renewed had no heartbeat, and requests in the other format reset the frame count | Test it every 500 ms too; count per format in use |
| With a two-way filter, the first request in the working format asked for its reply in the filtered one | Prefer the request's own format when the usual one is in doubt or 3 s old |
| My wait before a fence suspended all requests, for 3 s after a pause | Keep sweeping while it runs |
| A port that had been slow was fenced once the other became fast | Wait for its own round trip. Its latest sample was a wrong guess: pauses inflate it, and 13 of 12,000 seeds resumed late. The smaller of the last two works |
| With a round trip over 500 ms, each late reply prompted a renewal, so retransmissions never died out: about 20 requests/s | Count the 500 ms from the last request. The checker's bound grew by a round trip |
| A format that had refused a lease and was then filtered was never swept | Sweep it like any other |
| **A reordering (P3), 1 seed in 24,000:** the receiver crashed after a fence, and its successor delivered a straggler | Below |

The first row is the likely cause of the 0.9 s in `random-faults.toml`, which delays one path of four and drops
20% of packets. Two unit tests reproduce it; the original run's records were not examined.

No sender can repair a forgotten fence: the newer frames were delivered before the crash. So the receiver
records the fence's end in the runtime directory before it grants it, and the start gate waits. Restoring
each fence would avoid the wait, but needs a record per peer, written by the workers. With a fault aimed at
this, 248 of 1,000 seeds reorder without the record.

These changes to the new checker and faults followed failing seeds:

| Change | Reason |
|---|---|
| The bound on waiting includes the pair's round trips of the last 3 s | Giving up a path should wait for those |
| After an outage it includes the host-wide backoff, up to 2 s | A pair with no recent sample cannot tell an outage from overload. Frames only wait. This is what remains of other peers' influence |
| A receiver's restart within 3 s counts as an outage | Its first reply restarts the detection |
| At most two busy flows start within 9 s | Ten at once overflowed the hold pool |

Seen in these runs and left open, each about once in 50,000 seeds:

- A frame waited 1.7 or 2.4 s for an MTU search at a round trip of 100 to 130 ms, which the simulation's 1.5 s bound
  does not excuse. One search was restarted by a handover, and the other met 10% control loss.

Two more were fixed. A suspected event for a fenced frame that was still in flight was true, so the checker now judges
those events last. And an adopted host's newer frames could pass its kernel's frames in another worker of a paused
receiver. After a take-over, a lease is now granted only once every worker has read its backlog. An aimed fault
did not reproduce it until workers resumed at different times and the stock host's source port followed the flow; then
28 of 10,000 seeds failed without the wait, and none with it.

## Releasing a backlog

After a 1.7 s outage, two hosts sent each other their whole backlogs and lost 4,187 frames to full AF_XDP rings.

| Release | Result |
|---|---|
| One batch more than arrived, then read the uplink | Still outran a slower receiver (19,059 lost). At 2.24 M frames/s a restarted host never left the slow path, and lost 240,000 frames |
| Four times what arrived, with a reply after 1,024 frames | No loss there, but a switch's own backlog could take a second round trip: p99.9 4.2 ms in one run |
| **1,024 frames and what arrived since, then a reply or 50 ms** | Kept. It raised a switch's p99 in three of three alternating runs (1.0-2.7 ms to 1.4-3.6 ms), so a backlog under 10 ms old does not wait |

With a first version of the windows, the scenario passed 3 of 4 runs with two fleets on four cores, and none of 6 with three. A receiver that
gets no CPU still overflows its ring of 4,096 packets.
