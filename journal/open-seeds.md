# Sweeps, and the seeds that lost or reordered a frame

Replay a seed at its commit with `overlay-simulation --seed N --trace`. Any product change shifts the schedules, so a seed
that starts to pass proves nothing. Each product fix since c102918 has a unit test that fails without it.
Earlier losses are in [fences.md](fences.md), late frames in [recovery.md](recovery.md), and moves in [moves.md](moves.md).

## Sweeps

| Commit | Seeds | Failed |
|---|---|---|
| 0.2.0, with fewer faults | 10,000 | 395 |
| 36c0dad | 1,000,020 | 506: 5 format mismatches, 74 late fallbacks, 3 reordered, 106 wrong signals, 7 duplicated, 96 lost, 215 late |
| A later one | 400,000 | 35 |
| d6e981e | 567,000 | 23 |
| 50ebeae, under a tighter rule | 606,000 | 41 |
| 3b7a178 | 100,000 | 4 late |
| 3b7a178, hand-back faults | 40,000 | 0 |
| 3b7a178, move faults: `--faults move,kill,pause,partition,delay,handover,power-loss,stage` | 40,000 | 4: 2 lost, 2 late |
| c547afb: default, hand-back and slow-port faults | 20,000, 30,000 and 20,000 | 0 |
| With the fixes for 6203178 and 6204473: default faults, and moves with reboots | 20,000 and 30,000 | 0 |
| An earlier version of 51ba82f, from 8,000,000 | 400,000 | 1 late: 8120428 |
| 51ba82f, from 10,000,000 | 200,000 | 3 late: 10027311, 10078771, 10173197 |
| 125a367, from 10,210,000 | 290,000 | 2: 10303047, 10429070 |
| e6b9b03, from 10,600,000 | 40,000 | 0 |
| e6b9b03: two sets of crash, pause and path faults | 15,000 each | 0 |
| 88ac4d1, from 11,000,000 | 150,000 | 1 late: 11136776 |
| df5f64b, from 11,600,000 | 100,000 | 0 |
| 9ef279f, from 50,000,000 | At least 389,000 | 2: 50146982 late, 50389786 lost |
| 61ca9fb, from 50,000,000 | At least 455,000 | 3 late: 50160930, 50349395, 50455126 |
| f728e7c, from 51,000,000 | At least 211,000 | 2 late: 51116752, 51211710. 2 wrong MTUs, which [that commit caused](long-round-trips.md) |
| 67e30d1, from 52,000,000, with 3,801 M delivered frames | 1,000,000 | 3 late: 52209497, 52433360, 52576359 |
| 43c9600, from 53,000,000 | 200,000 | 2 late: 53133535, 53197568 |
| 8cc34b9, from 15,000,000 | 50,000 | 2: 15026006 lost, 15045862 late |

## Every scenario on every uplink

Each scenario ran on the three uplinks with 1 and 4 workers, with a new seed each time. The 61 or 62 light ones ran seven at a time beside a sweep, at a load
average of about 50. `playground`, `costs`, `fleet-faults`, `miravel` and the two with 1,000 hosts were left out.

| Commit | Scenarios | Passed | The others |
|---|---|---|---|
| 6b8f497 | Light | 364 of 366 | `delay-jumps` [lost frames](long-round-trips.md). In `dead-paths`, seed 7211, one fault met no packet |
| f728e7c | 50 light ones, once each, with every `duration_s` 2.5 times as long | 50 of 50 | |
| 67e30d1 | Light | 371 of 372 | `demo`, seed 9280: the checker's error, below |
| 2273a8f | `broadcast-storm`, `endurance` and the two that overflow the hold | 24 of 24 | |
| 2273a8f | `floods` and `switch-delay`, whose rates are meant for the vhost-user uplink | 5 of 12 | On UDP and AF_XDP, six overflowed the fabric and were void. `switch-delay`, seed 7124 on AF_XDP with one worker, had 5,715 late frames beside a third host's crash or restart. The listed ones were 16 ms overdue. Not traced |

## Causes

| Seed | Cause | Fix |
|---|---|---|
| 42011 at b12a63a | A path with over 3 s of delay was fenced after the copy of its last delivered frame had expired | Copies are searched for 6 s. Repeating all copies when none matches would duplicate frames |
| 44739 at b12a63a | The epoch fence request of one boot fenced the next boot's paths | Its cookie must follow the last fence |
| 57965 at b12a63a | A peer's pause became the round trip, so a fence was due after the hold timeout | The wait is at most 2 s |
| 1003694 at c102918 | A build without Geneve counted as a proof that the Geneve paths were empty. A 3.7 s old frame arrived after the next handover | The sender fences them if it sent within 5.1 s |
| 1032843 at c102918 | A pair had no usable format for 6.5 s, except for 170 ms. The stage notice prompted a request only on the filtered port | It also asks in a format that answers |
| 1492768 at c102918 | A receiver rebooted and was paused for 5.4 s, while the sender changed its worker count. One worker then said that no earlier epoch had frames, which were in the other's socket | That reply waits until all workers have read their backlogs |
| 108805 at 2f3717b, with `--faults stage,adopt,unmanage,kill,power-loss,delay,controller-loss,handover` | A rebooted sender's idle lanes had moved to Geneve before its peer counted as stock, so they did not inherit their VXLAN ports, and left them undrained after the adoption | Every lane of every worker inherits its port, through a record entry |
| 2093890 at 0f6bc21 | A too-big reply for a stalled guest died with its host, which was paused before the stall ended | The checker was wrong. It now asks whether the guest was stalled when the host last ran |
| 2481414 at e8e2b7d | A host that had missed its hand-back discarded an unleased frame at an old fence, and the sender crashed before repeating it | It [holds the frame and asks the sender](fences.md#a-missed-hand-back) |
| 208078 near aa49b69 | An unmanaged host judged a fence's expiry by the time of reading. The seed was not replayed, but after a pause a unit test got 43 of 400 frames twice | A fence expires once the backlog from before its expiry is read |
| 6203178 at 3b7a178, with the move faults | Two handovers each restarted the 200 ms wait for a silent stock host, and a crash then destroyed the overdue frame | The gate's timeout is handed over |
| 6204473, likewise | A VM returned to a host, which rebooted before the tables had the arrival. It refused 20 frames under its earlier boot's grant | An attached guest counts as an arrival too |
| 6806232 at 789ffab, with `--share-kernel-port` and the hand-back faults | A rebooted sender had forgotten its fence at a silent unmanaged host, whose reply hid the discarded frame | The reply [names the first discarded frame](fences.md#a-fence-that-a-reboot-forgot) |
| 6216646 at 3b7a178, with the move faults; 10429070 at 125a367 | A new host rebooted before a controller had recorded the old host's retirement, and pulled from the silent host again | It [saves the retirement](moves.md#late-frames-beside-a-silent-old-host) |
| 515569 at 50ebeae | The rule took an outage that began before the move for a timeout | [It counts from the departure](moves.md#late-frames-beside-a-silent-old-host) |
| 20302112 at c38c662, with move and controller faults | An old host that missed a forced move got no notice once it was retired | See [moves.md](moves.md#an-old-host-that-missed-a-forced-move) |
| 8120428, 10027311 and 10078771 at 51ba82f; 9307794 at 99e8cb3 | A sender with lagging tables sent without a lease into a VXLAN filter | It [learns of the adoption from the peer](recovery.md#a-missed-adoption) |
| 10173197 at 51ba82f | Two pauses of the sender became the round trip | An exchange across [its own pause](recovery.md#the-senders-own-pause) is no sample |
| 10303047 at 125a367 | A delivered frame got a suspected too-big event. A lease request left after the marker that drained a dead path, but overtook it, so the reply's digest lacked the frame | Only a request sent after the marker's reply settles the path's large frames |
| 11136776 at 88ac4d1 | A rebooted host handed over before its first frame, so its epoch began only then, and a frame waited for the 110 ms before the epoch fence | A handover records the epoch |
| 50389786 at 9ef279f | Both ports had 2.8 s of delay. A handover reset the time of a path's failure, so its replacements were tested again | That time is handed over |
| 50146982 at 9ef279f | Beside a VXLAN filter and dead routes in both directions, each poll tried one useful route, and after 250 ms only every 100 ms | The first slow poll leaves from all 16 ports. With one working port, the longest stall fell from 680 to 380 ms |
| 50160930 at 61ca9fb | A receiver's handover outdated the cookie of an epoch fence request, and the frame waited for a retransmission timeout | The reply says that it refused, and the request is repeated at once |
| 50349395 at 61ca9fb | Geneve was 250 ms slower than VXLAN. The lane fenced its path to fall back, a late reply restored Geneve before it had left, and this repeated. Two wrong guesses: that the replacement was as slow, and that it had no lease | After a slow reply, the fallback lasts one more second. Such a pair still alternates between the formats |
| 50455126 at 61ca9fb | A move's frames waited in their route for a drain, which caused no polls, so the format that had recovered was tried once a second | A drain polls a peer that sends requests: 10 to 60 ms instead of 230 to 380. With only 1 route of 32 left, it still takes over 3 s |
| 51211710 at f728e7c, 52209497 at 67e30d1 | Beside a filter and a dead route, each pull began on the dead routes again. Only a lease reply teaches a working one, and only the worker that received the old host's requests polled | An unanswered pull polls the old host: under 400 ms instead of 2,320 with 1 route of 32 |
| `filters-and-sizes.toml --seed 5 --uplink af-xdp --workers 4` at a53a2db | The checker was wrong, and 8 of 25 runs failed | da07d45, after which 30 of 30 passed |
| `demo.toml --seed 9280 --uplink af-xdp --workers 4` | The checker was wrong. A frame of another channel had moved the lane to a port with the nominal MTU, where it refused an oversize frame. The checker considered only reduced ports as alternatives | It also accepts the nominal MTU if such a port delivered a frame of that host pair and format, with no MTU change in between. The same records now pass |

The first fix for 1003694 fenced every undrained path of a missing format. Inherited lanes count as used until the start, so an
idle pair's first frame after the last handover of a rollout waited 20 to 80 ms for a refused fence.

## Sixteen slow paths at an adoption

A fence cannot tell which frames the receiver's kernel has delivered. The sender therefore waited 2 s, unless the whole VXLAN port
was filtered. Sixteen slow paths look the same, and a unit test lost 5 of 405 frames.

| Option | Verdict |
|---|---|
| The classifier records the kernel's last frame of each path | No wait and no loss, but it needs 2 s of history before each take-over. Not built |
| The sender always waits | It only estimates the adoption's time, and does not know which paths have delivered since |
| **The receiver refuses the fence** for 2 s, unless the path has delivered since or its frames are that old | Chosen |

The price: a VXLAN filter at an adoption delays frames for up to 2.4 s, as it did in 8 of at most 15,000 directed seeds.
The simulated `overlayd` owns port 4789, so the default sweep does not run this code. `--share-kernel-port` does, and allows that wait.

## F21 and F26 of 0.2.0

**F26**, an event for a delivered frame that fits, is re-created in `Size.AHandoverDuringAnAudit…`. The frame is the first large one on its
port, and the receiver crashes before confirming it. The sender starts an audit, which lost control packets prolong, and then hands over. The state named the receiver's new
process but not the audit, so the successor compared the digests of two processes. Fixed in dbaa986. 1b7baa6 saves the same fields, but the run's
records are gone, so whether it had a handover is unknown. A frame sent just before a quick restart can still get a suspected event, because the sender
assumes the [earliest possible start](receipts.md).

**F21**: a start waited 2 s for fences that it had forgotten, and the peer's whole backlog then overflowed the AF_XDP ring. Fences are now in the
runtime record, and backlogs leave [in windows](lanes.md#releasing-a-backlog).
`reproductions/fence-crashes.toml` passed on AF_XDP with seeds 1 to 3.

## Open

| Case | What is known |
|---|---|
| 99827 at 50ebeae: a local frame waits 0.9 s | As 6216646, but the new host's disk was full for the 8 s before its reboot, so the retirement was not saved |
| 195228 at d6e981e, 1619825 at c102918, 118051 at d6e981e: late frames | See [recovery.md](recovery.md#still-open). No change was aimed at them, and no sweep since 51ba82f has shown them |
| 51116752 at f728e7c, 52433360 at 67e30d1: a large frame is 7 or 1 ms overdue | The first started MTU searches on 16 paths to each of three peers, and their probes queued for the worker's 62 MB/s. The second waited during 1.4 MB of probes |
| 52576359 at 67e30d1, 53133535 at 43c9600: a frame takes over 13 s | Every path of the only usable format has over 2.1 s of delay, which exceeds the longest wait before a fence. The fence takes the other port and overtakes the frame, which is then repeated on the same path, until the delay ends |
| 53197568 at 43c9600: a frame for a moved VM is 0.6 s overdue | A partition between the move's hosts had a gap of 65 ms, and the move ended 4 s after it. By inference, a reply in the gap restarted the timeout. The seed passes at 67e30d1 |
| 9335665, 12200938, 12222619, 13001285 and 15026006: a frame is lost | Its receiver or guest [stopped during a gap, and the host was then killed](bugs/paused-receiver-dies-with-gap.md) |
| 9300063: a frame is 0.6 s overdue | A sender that had held frames for over 6 s made no lease request for 2 s after the faults ended. The cause is not traced, and the seed no longer shows it |
| 8213485: a frame is 1 s overdue | The receiver was unmanaged, and restarted as a managed host. The VXLAN path answered no marker, and was [fenced only after 2 s](bugs/adoption-behind-filter-holds-frames.md) |
| 8204847: a frame is 2.5 ms overdue, and 8215390: a signal is 1.9 s overdue | The first waited 17 ms just after its receiver's stage notices. Its seed no longer shows that. The second had [a round trip of 600 ms and a dead route](bugs/recovery-exceeds-deadline.md) |

## After the quarantine and the paced backlog

Seeds 3,000,000 to 3,049,999 had 9 failures. Two false suspicions came from frames that waited behind a gap, and two delays from a refused fence request that waited 20 ms. Both causes are fixed.
Seed 3030133 is a [paused receiver that dies with a gap](bugs/paused-receiver-dies-with-gap.md). In 3043821, a backlog left at 32 frames a round trip, because its path was 151 ms slower than that of the requests.

Seeds 5,000,000 to 5,049,999 then had 3. None lost, repeated or reordered a frame, and none is traced to its end:

| Seed | Violation |
|---|---|
| 5018309 | A frame is 47 ms late after a handover and an adoption |
| 5021374 | A large frame that waited in its receiver gets a suspected too-big event |
| 5025633 | A frame is 305 ms late after a partition, a hand-back and an adoption |
