# The independent promise check

Done by someone who wrote none of the product, the lab or its checkers.

## Result at 23bd0f4

P2, P3 and P4 held in all 249 runs (721 M frames): no frame crossed networks, was reordered, duplicated
or corrupted. **P1, P5 and P6 did not hold in every run.** F9, F13, F14b, F15 and F16 are open.

| Runs | Machines | Frames | Outcome |
|---|---|---|---|
| `thousand.toml`, seed 701 | 78 | 354 M | No violation; 723,139 lost to the partition and the power loss |
| `miravel.toml`, seed 702 | 32 | 129 M | No violation; 562,943 lost to faults |
| `fleet-faults.toml`, 96 hosts, seeds 201 and 205 | 17 | 56 M | Both failed: 44 `false_too_big` (F13), nothing else |
| 68 small scenarios: 19 earlier reproductions and 49 new seeds | 1 each | 23 M | 57 passed, 11 failed (below) |
| 156 runs of rapid moves, two fleets on four cores | 1 each | 100 M | One worker: 54 of 54 passed. Three workers: 96 of 102 passed (below) |
| 18 runs with the separate recorder, 746 faults and commands | 1 each | 17.5 M, and 39 M of background | No loss without a fault on its pair (464,573 with one). 554,270 signals, all with a true MTU; 26 were for delivered frames (F16). All 380 confirmed changes survived |
| 3 barrier runs | 1 each | 1.8 M | No host past its barrier in 456 reads |

The machines were VMs with 4 cores (one with 8), whose speed varies. No failed run was repeated.

| Failed runs | Cause |
|---|---|
| 4 `filters-and-sizes`, 1 `handover-storm` | F9: 20 frames without a signal, and 2 signals after 3.3 s |
| 1 `filters-and-moves` | F15: 262 `format_mismatch` |
| 2 `move-paused-peer` | 19 frames were inside the old host during its 14 s pause, and were relayed after its withdrawal. A documented limit that the checker does not excuse |
| 1 with VNI reuse | 15 frames waited in a paused sender while their network was deleted. By my reading a misjudgment of the checker |
| 1 with rapid restarts | The fabric dropped 125 fragmented packets. Its only rules were power losses, so by my reading the checker misplaced the time of the drop |
| 1 with adoption | A take-over was refused because the scenario had just killed its controller. No violation, but the run ended early, so adoption under random faults was not checked at this commit |
| 1 `shared-host-moves` | F14b: 10 frames |
| 5 `fast-moves` | Overload. The fabric overflowed in two (206,465 frames lost, 10,089 signals missing or late), and an AF_XDP receive ring in three (1,258 lost). The lab calls these failed, not void |

## Promises checked

| Source | Promise |
|---|---|
| P1 | No frame between live, connected hosts is dropped for its format. A filtered port is left within 256 frames and a few round trips |
| P2 | A frame reaches only its own network, also after a VNI is reused |
| P3 | A flow stays in order across switches, restarts, handovers and moves |
| P4 | A confirmed stage is on disk. No barrier is crossed unconfirmed, in either direction, also after a restore |
| P5 | An oversize frame gets a signal within 2 s, with an MTU that passes. A frame that fits is not refused |
| P6 | Every other frame is delivered once and intact. Only a fault on its own pair excuses a loss. Handovers, moves, adoption and controller loss excuse nothing |
| `overlayctl` | A change that exited 0 survives controller and etcd faults |

Speed goals, QEMU guests, the package and hostile guests were not part of this check.

## Method

1. **New scenarios** for `overlay-lab`: 27 combinations that no shipped scenario had, with new seeds, on
   all three uplinks and 1-4 workers. Ten that found something are in `scenarios/promise-check/`.
   `fleet-faults.toml` needs several machines.
2. **A separate recorder.** Eight Linux guests in two networks with the same addresses each send 2,000
   numbered raw frames/s (unicast, broadcast, sizes across the limits), beside 30,000 frames/s of
   background. Each logs every send, arrival and ICMP signal, and the hosts' event streams are read. For 50 s, independent threads kill, pause,
   power off and hand over hosts, erase disks, partition, filter, delay, lower MTUs, kill controllers
   and etcd, reverse stages, and add and remove networks. A separate script judges the logs against
   its own record of the faults. It found each of six errors planted in a log. It shares the lab's
   fabric and fault injection, does not move VMs or read tags, and is not in the repository.
3. **Barriers.** One host is blocked (full disk, partition or power loss), the fleet is commanded past
   the barrier, controllers and etcd fail, and etcd is restored. Every host's own status and state
   file are read after each fault.
4. **Excused loss** was compared with the faults, group by group.

## Findings

| | Promise | Finding | Fate |
|---|---|---|---|
| F1 | P6, P5 | An old host that hung during a move cut the VM off from live hosts for 11.7 s | Fixed, 59c253d |
| F2 | P6 | A move ended before a sender had saved it. After a crash with no controller, 8,878 frames were lost | Fixed, 04d90c1 |
| F3 | Checker | Any fault of a move's old host excused 6 s of loss, which hid most of F1 | Fixed, ed6013a |
| F4 | Checker | A port filter excused a whole lease | Fixed, ed6013a |
| F5 | P3 | With several workers, a move reordered frames for a stalled guest | Fixed, 8113bcd |
| F6 | P6, P5 | A partition between a move's two hosts lost 9,794 frames of third hosts | Fixed, 22c4784. It remains, documented, while the controllers are down too |
| F7 | P3 | A restarting receiver with several workers reordered frames on the UDP uplink | Fixed, 3a14e79 |
| F8 | P6 | Frames held for a dead old host were dropped at its withdrawal | Fixed, 8113bcd |
| F9 | P5 | A frame dropped for its size gets no signal if its port is filtered before the measurement. At 40% control loss a signal took up to 3.3 s | **Open**, documented |
| F10 | P2, P6 | On a rolled-back disk with no controller, a ping crossed tenants after a VNI and a TAP name were reused | Fixed within one boot, a117258. **Open** after a reboot on a restored disk, documented |
| F11 | Gap | The hand-back of a switched host stalled its traffic for 2.05 s | Fixed, 9669a17: now 26 ms with a spread of 12 ms |
| F12 | P4 | An etcd restore forgot an unconfirmed step down, and the fleet passed that barrier | Fixed, 4c09e8f |
| F13 | P5 | A signal names MTU 1,486 while the path has carried 1,336 for over 2 s. It shows in `fleet-faults.toml` only | **Open**, cause unknown |
| F14a | P6 | A move back to the old host, before the arrival was reported, counted as a cancellation and withdrew the host where the guest ran | Fixed, 23bd0f4 |
| F14b | P6 | With several workers, a moving guest's backlog can be dropped instead of relayed, with no fault but a handover or a 150 ms pause | **Open**: 1 of 102 runs with three workers, 0 of 54 with one |
| F15 | P1 | Soon after other peers were slow, a busy pair sent into a filtered port for 1.4 s. The design says a few round trips | **Open**, documented |
| F16 | P5 | Around a fall of the MTU, a delivered frame can also get a signal. Its MTU is true | **Open**, harmless |
| F17 | P5 | Two signals counted as false just after an adopted host was switched | Seen once at a117258, not investigated |

## Changes to tests and checkers

Every change of what `lab/check` or `tests/simulation` accepts was read against the design.

| Change | As strict as the design? |
|---|---|
| 7064a26, b1e2353, 553a5b9, d0eba13: pending confirmations; a host that has not joined or returns without Geneve passes no barrier | Yes. The design allows each |
| 61b1263: no barrier check on a host's first unconfirmed sample after a restore | Weaker: the lab does not check barriers around a restore, and missed F12. Method 3 and a unit test cover it |
| 8b02ee6: packets that waited for a dead host's ring; signals to a stalled guest; 5fb4222: the probe of the Geneve port; 58375a3: faults matched at the time of the drop | Yes |
| 6f64ce2: the relay hop counts as a path; mismatch by the confirmed stage | Yes. The second only moves a violation to another count |
| 494d58a, 2637e72, 61b1263: a crash excuses frames held for up to 1 s (3 s under a filter) after a recovery | Yes for loss: the frames died in a crashed host of the pair, and no later frame had crossed. It does not bound the delay |
| 553a5b9, 51376e6, 599dbb5: late and suspected signals for frames that the fabric dropped for size | Yes. Each needs the fabric's record of the drop |
| 5 s for a frame that is held and then refused | Yes. The 2 s is for a fallen MTU |
| From the start: a signal for a delivered frame passes within 2 s of an MTU change | Weaker in letter, see F16 |
| ed6013a: narrower excuses | Stricter. It allows 1 s for a fallback, where the design says a few round trips |
| Simulation c275c35: broadcasts across a move, and any MTU that rose again, were excused | No. 2e32fe8 withdrew the first and narrowed the second |
| Simulation 2e32fe8, 5f4b88a, f613a32: no signal is needed if other loss hid the frame, the path was cut or the format left the build | **No.** P5 has no exception. Each followed a failing seed and became a documented limit (F9) |
| Simulation "stale tables": loss, reordering and repeated broadcasts after a move | **No.** P3 and P6 have no exception. The product fixes for F2 and F10 narrow it to a forced move or a reboot on a restored disk |
| Simulation 8113bcd: frames left behind by a stalled guest that moves | **No.** It trades F5's reordering for loss, and the same drop occurs without a stalled guest (F14b) |
| Simulation 5be48a1, 14559e1, 8113bcd: wider time windows for held frames and stragglers | Each still needs a recorded fault, but for a VM that has moved a fault on any pair counts, which is weaker |
| d23593c: the hand-back test split in two | Yes for the hand-back, and it adds an assertion. A kill right after a heal is left to the checker's unit test and the random scenarios. Pairs resumed 0.10-0.18 s after a 6 s cut (the retry timeout is at most 0.2 s); the 0.5 s of the failed run was not reproduced |
| 28e035c, ba6deb3, adccbee: waiting for SIGSTOP; holding a migration open; a kill on the first packet | Yes. The assertions stay, and the last adds a step |
| 59c253d, 22c4784: the controller's move tests | Yes. They follow the fixes for F1 and F6, and cover more cases |
| 7aa5b3a, 23bd0f4: the mirror for Open vSwitch uses nftables; a cancellation needs `--force` | Yes. The assertions stay, and the second adds one |
| ec7492a: `faults.toml` cuts h9 from all hosts | Yes, a larger fault |
| `mixed-faults.toml` passes `path_delay_spread_us = 110000` | **No**, but it is the documented condition: adoption keeps P3 only if the operator states the paths' delay spread |
| 08f82ba: hosts placed round-robin after 12 M frames/s lost frames | It changes the workload after a failure. The reason is plausible and `docs/scale.md` reports the failed runs, but their cause is not proven. 12 M holds for that placement only |

## Wrong guesses

- F15 looked like a lease restored by a handover. A repeat showed the same loss before the handover.
- Frames lost during a pause looked like a violation. In the first nine runs that happened only on the two
  Ethernet-level uplinks, toward or from the paused host, which the design excuses.
- Low rates hide start-up races. F7 showed as 1 frame in 151,000, and as 268 at 15,000 frames/s a stream.
- Idle machines hide races. F14 showed in 3 of 53 runs with spare cores, and in 17 of 156 with two fleets
  on four cores. It looked like a race between workers, until every traced loss proved to be a move back.
