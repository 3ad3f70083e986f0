# One primitive for every change of path

It replaces the design of [lanes.md](lanes.md), whose last commit is 4fbdbdc. The first commit of this one is 8e5f9fb.

## Problem

A lane was a source port, and its only change of path was the format. Four things showed that this was too little.

| Seen on 0.2.0 | Cause |
|---|---|
| With 1 of 8 paths dead, 5 of 32 address pairs failed for good | The hash left out the ports, and nothing watched a single path |
| A 2.6 s delay on one port reordered frames: 167 of 500 seeds with `--faults stage,slow-port` | 2 s of silence counted as a proof |
| A restart with other workers reordered frames | The restart drain covered formats, not source ports |
| A filtered port needed sweeps, 14 witnesses, expiring fences and a start gate | A fence covered a whole format, so a wrong one was expensive |

## Dead or slow

The goal was to leave a dead path within 200 ms. `delay-jumps.toml` demands that 500 ms more on three of four paths loses
nothing. For the first 500 ms the two faults look the same.

| Option | Verdict |
|---|---|
| Wait for the slow marker | Misses the goal by the longest delay that one tolerates |
| Fence after 110 ms and accept the loss | What the design allowed. It would lose frames that 0.2.0 delivered. Not built |
| Hold at the receiver | It also waits, so it misses the goal |
| **Fence, and send again what the fence discards** | Chosen. A dead path and a filtered port then lose nothing either |

The sender must know exactly where the receiver's deliveries ended, because a duplicate is never excused. A count per path is wrong
after any loss. So the receiver keeps a 32-bit fingerprint and the time of each path's last frame. The sender resends what follows the
latest copy with that fingerprint, or else only what it sent after that time. Both err toward loss.

Copies and fingerprints would cost the fast path a copy and a hash per frame. A worker above 250,000 frames/s therefore keeps none.
Miravel's hosts average 7,500.

Wrong guesses:

- The time rule alone looked sufficient for a path that never delivered. Its margin for clock drift, 3% of 160 ms, lost the first 8
  frames of a pair. The receiver now says "no frame yet", and the sender relates that to its first cookie.
- A marker that is newer than a request seemed to outrank that request's fence report. It does not: fences wait for the backlog and
  markers do not (1 seed in 2,500). A report is now always believed, and an outdated one costs a marker.
- A lane left a dead path for any port that was not known to be bad. With sparse traffic it hopped over three dead ones in 1.2 s.
  The next path must now have answered since the last one fell silent.

## Finding a dead path within the budget

A marker per path every 40 ms is 800 packets/s per pair. Instead each lease reply lists every path's idle time, and only a path
whose last frame is missing gets a marker. One exchange every 40 ms with each of 37 peers would still be 25% of Miravel's rate, so
checks use only what a budget leaves: 50 exchanges/s or 2.8% of the frames. A host with many sparse peers notices its first dead path
within 500 ms, and then checks all its peers at once. The check behind a burst's last frame ignores the budget after 240 ms, because
no renewal follows it: in `endurance.toml` six frames had waited 1.2 s.

## Sixteen paths for every peer were too many

With the 5-tuple hash, even a peer that got 200 frames/s used all 16 paths, and each needed its own MTU probes and markers. Control
packets were 13.9% of the frames at 40 hosts and 20% at 1,000. The lanes of a peer now share one path until it gets 1,000 frames/s.
At 40 hosts (`short.toml --scale 0.04`) that gave 6.3%, and memory fell from 14.4 to 9.6 MB. One run at the end of the round, on a quieter
machine, gave 4.0%.

A lane now changes its port together with its format, so the lab recognises a format switch by the inner flow.

## Choosing the next path

A verdict of silence expires after 500 ms, so that an unused path needs no retest. Two simulation seeds showed the price. In 188 a
marker's late reply was ignored, and a lane hopped over three slow paths. In 9355 a lane cycled for 5 s over six dead paths that had
the larger MTU. A late reply now marks its path as slow, and a lane prefers any path that has not failed since its own did.

## Restarts

| Option | Cost |
|---|---|
| Drain all 32 paths of every worker at first contact | 64 packets per pair and worker, on paper 14% of a 60 s run at 1,000 hosts. Ports of a removed worker cannot be marked |
| Always fence the predecessor | 110 ms after every crash |
| **Record each lane's path, and fence only when the epoch changes** | A crash needs no proof at all. After a reboot or a change of workers, peers that had granted a lease cost 110 ms from the start and two round trips |

The receiver remembers the epochs that it has fenced for, because each worker of the sender asks, and a second fence would hit the
first worker's live paths.

## The switch's memory

42,000 frames/s of 1,400 bytes over a 190 ms delay need 11 to 22 MB for one hold, and the pool has 16 MiB. A holding lane now raises
the pool to 16 times that, and resumes on its old path at half of it. The lane also no longer waits for its large frames to be
settled: under 8% loss that never ended. Each path has its own header log for this, though the receiver still has one digest per port.
The shared digest first caused 10,678 false loss reports in one run: an audit skipped receipts, and trusted its offset afterward.

## MTU probes

0.2.0 took a size for too big after 36 losses, which congestion can supply. Probes of the limit and of one byte more now alternate,
and 20 of the smaller must arrive. One lost probe no longer withdraws a measurement, which is what made a 7 ms queue a 300 ms wait.
One budget of 25 MB/s was too tight: with three small MTUs on four paths, `size-faults.toml` waited 454 ms. Probes that a frame
waits for now get 62 MB/s, and all others 2 MB/s.

## The open findings of 0.2.0

The numbers are those of [promise-check.md](promise-check.md). F22 involves a move.

| Finding | Re-creation | Cause and state |
|---|---|---|
| F16 | At 1b7baa6 and today: deliver a large frame, restart its receiver before the next lease reply, and lower the MTU. The frame gets a signal | The receipts die with the receiver, so the sender cannot tell a delivered frame from a dropped one. P5 forbids silence, so it signals, with the true MTU. This is by design, and in the manual |
| F21 | Not seen again on 0.2.0 in two runs of `fence-crashes.toml` on AF_XDP, with outages of 10 ms and 2 s. Both pass today | Known from its first runs ([lanes.md](lanes.md#releasing-a-backlog)): a start waited 2 s for a forgotten fence, and the peer's backlog then overflowed the ring. Fences are now restored, so the wait is gone. A receiver that gets no CPU can still overflow: 0.2.0 on two loaded cores lost 188 frames so, in a void run |
| F26 | None. 18,000 seeds at 1b7baa6 with crashes and control loss, and without the checker's excuse, reported no delivered frame that fits | **Not established.** It was put down to F16's cause, which cannot be: 1,400 bytes fit an MTU of 1,534, so it was an event marked as suspected. The run's records are gone |
| F27 | Not seen in four more runs of its seed on 0.2.0, one of them on two loaded cores. It passes today | **Inferred, not shown** ([daemon-start.md](daemon-start.md)): the host was still sending its guests' backlog when it lost power again |
| F28 | At 1b7baa6, one frame of 1,530 bytes on a path with a small MTU. At a round trip of 0.6 s it gets its signal after 4.8 s, and from 0.8 s it ends as `drop_hold_timeout`. A full MTU needs 2.5 round trips and loses nothing | A lease and seven rounds of the MTU search outlasted the 5 s hold. The search now has five rounds, and the hold lasts 6 s |

The seeds that lost, duplicated or reordered frames are in [fences.md](fences.md).

The extra delay at a switch misses its goal of 0.5 ms at p99.9. A run at 10318cc gave 3.2 ms, and 1.9 ms without a switch. It was not profiled.

## A dead path toward a flooded host

`endurance.toml --seed 62` on four machines delayed 11 frames by up to 329 ms, all toward the flooded host as a path died. The run at 400 hosts had shown the same.
A receiver reported overload whenever it was 512 frames behind, and its peers then suspected no path. A flood in bursts keeps that backlog up
although nothing is lost. In a unit test, a quiet tenant's lanes were still on dead paths after 250 ms, with 248 of 1,400 frames missing.

| Option | Verdict |
|---|---|
| A higher frame count | The queues range from 256 frames to 32 MiB |
| No overload report | A full queue drops markers, and healthy paths would be fenced and their frames repeated into it |
| **Report it only if the uplink's drop counter has also risen** | Chosen. A lease reply waits for the backlog, so delay alone cannot make one path look worse than another |

A vhost-user driver reports no drops, so there a ring that is three quarters full counts. Seeds 62 to 64 then passed, but on noisier machines
with 184 to 355 ms of room for scheduling instead of 103, so the unit test is the evidence.
