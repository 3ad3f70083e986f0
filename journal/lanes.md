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
