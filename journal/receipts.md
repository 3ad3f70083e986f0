# Which large frames were lost

[Counts](path-counts.md) have since replaced the digests and the pattern search.

## Problem

When a path's MTU falls silently, the frames already sent must still get their signals (P5). The
first design compared one digest per lane and searched for a loss pattern that a low MTU explains:
all frames above one size, for one stretch of time. The promise check showed where that fails.

| Case | Result before |
|---|---|
| The port is filtered before the path is measured | The headers were discarded: 20 frames without a signal in 5 runs |
| The MTU rises again, and the lane loses other frames too | No pattern matches: no signal |
| The MTU stays low, and the lane loses other frames too | Every unconfirmed oversize frame was signalled, 26 of them although delivered |
| 40% of control messages are lost | Signals took up to 3.3 s |

## Options

| Option | Verdict |
|---|---|
| Report every unconfirmed frame when no pattern matches | Most of them were delivered. With 5% random loss, every large frame would get an event |
| Confirm sooner | Shrinks the window without closing it, and costs control packets |
| More patterns, or solve the subset sum | Exact up to about 40 frames. A lane has up to 512 unconfirmed |
| Sequence numbers in the frames | VXLAN has no field for them |
| **The receiver keeps the hashes, and the sender reads them when no pattern matches** | Exact. It costs one 16-byte store per large frame, and at most 32 kB per busy peer |

The pattern search stays as the first step. It needs no further round trip, and it still works on a
lane so fast that its receipts are overwritten during a measurement.

A lane no longer discards its headers when it leaves a dead path. They wait until that path is proven
empty, and the next measurement on the new path settles them.

For the late signals, a round of a search now carries four copies of its marker. At 40% loss each way,
one marker is answered 36% of the time and one of four 83%. In the unit test, 50 of 50 signals come
within 2 s. A sparse lane is also confirmed after 0.9 s instead of 1.2 s, since a search at a round trip of
80 ms ended 2.03 s after the loss.

## What went wrong

- **Receipts alone missed losses just after a receiver's restart**, in 2 of 20,000 simulation seeds.
  The sender could not tell the old process's frames from the new one's. The reply now carries the
  receiver's uptime, and the receiver counts frames from before a sender's first request.
- **A lane waited up to 2 s more at a filtered port** for a measurement that could not finish (2 of
  30,000 seeds). It now leaves as soon as the format is unreachable and drained.
- **A probe vouched for frames that were sent after it.** Its acknowledgement was combined with the
  marker of a later retransmission, so a fallen MTU could be measured as unchanged.
- **A hand-back forgot unconfirmed frames**, because an unmanaged host is not asked anything. Peers now
  settle them first, and `hand-back` waits for that.
- **That settling then reported delivered frames as lost**, in 2 of 24 random adoption runs: the kernel
  had delivered them, and the `overlayd` that took over again had no receipts. A host now invalidates its
  digests while it is unmanaged, except in the first 500 ms of a hand-back.
- **The defect that looked worst was the checker's.** On 96 hosts, signals seemed to name an MTU above
  the path's. They continued for 22 s after the last MTU fault had ended, which gave it away: drops and
  deliveries were recorded by different fabric threads, and the second had never seen the path.
- The simulation had found the first two cases only three times in 100,000 seeds, and they had become
  stated limits. With a fault that combines an MTU dip and a filter, 30,000 seeds give 13,000 late
  signals and 48,000 suspected events, and those excuses are gone.

The changed timing also exposed an unrelated fault. The controller let an operator unmanage an absent
host at any stage. If its `overlayd` was only paused, it delivered its Geneve backlog after the VXLAN
frames that followed. That now needs `--force`, or `hand-back` finding no `overlayd` on the host.

## A million seeds later

107 seeds failed P5. A script that printed each failing frame's events and the faults around it gave four classes.

| Seeds | Cause | Change |
|---|---|---|
| 16 silent, as 789840 | The frame was dropped just after the receiver's start. The sender placed that start as late as its clocks allowed, and so took the frame for one that the old process may have delivered | It takes the earliest possible start. A needless event is harmless. A handover also keeps the uptime now |
| 26 false signals, as 797772 | A wider path had been slow. No lane preferred it, so nothing tested it again, and a handover renewed the verdict | A scan includes dead and slow paths, and no frame waits for those |
| 59 false suspicions, as 841783 | Mostly real losses at a fence. The checker had no copies for a frame that the rules deny, and so never found one missing | The checker applies the loss rule to such a frame's receivers |
| 5 late signals, as 423929 | The lane was blocked for a reason other than size | See [paths.md](paths.md) |

Some late frames (656218) had waited for the scans themselves. Each scan asked for one frame's size, so a queue of falling sizes paid
a round trip per frame, and a lane visited three MTUs in turn with a whole search on each. A scan now asks for one byte more than the
lane's MTU, the paths that pass it are searched together, and the lane takes the widest. With `--faults mtu,mtu-dip,stage` that costs
12% more control packets (3,000 seeds), where three routes have three different MTUs.

Later findings:

- Keeping the uptime across a handover gave 11 false suspicions in 400,000 seeds (29264). A restarted receiver had left a peer that
  had sent frames but no request out of its handover state, and with it the receipts.
- At a round trip of 1 s, a search outlasts the 6 s hold, and the frame vanished. Refusing it with the largest size that had passed
  gave 28 false signals in the next sweep (404060): after a long outage under loss, a search is often unfinished and too low at that
  moment. Such a frame now gets a suspected event and no ICMP.
- A slow path's rounds were spaced like retests, 500 ms apart, although signals waited for them (203257).
- A measurement can be suspended for seconds between two rounds. The round that repeated a lost limit then ended it without testing
  for a rise, which gave a false signal. And a frame waited 25 ms for 15 searches with outdated bounds (596145). Each round now
  tests what it is about to assert, and the waiting frame's size.
- A pair's first large frame waited for the lease and then for the probe, which was 2 s at the start of 1,000 overloaded hosts. Both
  now leave together. That first lost frames in 28 of 3,000 seeds with `worker-change`: the unanswered probe made its path silent, and
  the path was fenced before the earlier epoch's frames were due. A drained path is no longer fenced.

## What remains

If a host of the pair crashes between a loss and its measurement, the headers or the receipts are gone.
Frames above the measured MTU are still signalled after a receiver's crash, delivered or not.
