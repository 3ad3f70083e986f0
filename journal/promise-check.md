# The independent promise check

Each check was done by a model that wrote none of the product, the lab or its checkers.

## The check with adopted hosts

[docs/promise-check.md](../docs/promise-check.md) has the command and the judge's rule. The tester read the brief, the design and the manual, and neither src/ nor lab/.

**None of 27 runs passed.** They had over 41 M copies and 3,100 acknowledged edits, and shared four CPUs of a machine at a load average of 34 to 147.
No run had a frame on another network or at an adopted host's stack, a bypassed rule, a changed frame, a lost edit, a passed barrier or an unsaved stage.
Most had a few to a few thousand lost, repeated, reordered or late frames. The check has not run on an idle machine.

| Programs | Seeds |
|---|---|
| 292ff587 | 1 to 11. Seeds 1, 2 and 9 had no faults, and 6 to 8 no moves |
| e84ecec3, 5d140a54 | 12 to 16. Seed 12 had only vhost-user hosts. An RTNL stall of 16 s and one of 11 s ended 12 and 13 |
| 94acb750 | 17, 18, and 2 again to check the fixes |
| 60ff7932, 477a6583 | 7000 to 7003 and 7004 to 7007, by `run-seeds` |

### Findings

| | Promise | Finding | State |
|---|---|---|---|
| A | P3 | An unmanaged sender's frames to a VM that had just moved were reordered, above all at the end of the sender's hand-back | Fixed, e55f2591 and the hand-back's later read of the inventory. Seed 2 no longer shows it |
| B | P6 | A moved VM's first frames are lost at a host that is in its take-over or hand-back. At first up to 1,843 | Narrowed, e55f2591. **Open:** 2 to 9 frames of the first 10 to 30 ms (seeds 2 and 7001) |
| C | P6 | An unmanaged sender's broadcasts arrived twice if a partition separated a move's hosts during that sender's take-over | Fixed, e55f2591, with a unit test. Not seen since |
| D | P6 | After a partition of 0.9 to 2.2 s between managed hosts, the first 110 to 310 ms of some lanes are not sent again, on networks without `loss_repair` | [Two causes fixed](partition-losses.md). One later run lost one frame. Seeds 4, 6, 8, 10, 14 and 7000 |
| E | P6, P7 | In `rollback --hand-back` with unfinished moves, broadcasts repeat, and frames for a rebooted new host wait 1.7 s or are lost | **Open**, not traced. Seed 4 |
| F | P6 | A discovered migration became a cold move if the old port went before the arrival was recorded. 1.5 s of frames were lost | Changed, c5015559. No run has isolated it since |
| G | P7 | Frames for a moved adopted VM wait for the RTNL lock while its port's `txqueuelen` changes. A hand-back's held frames seem to do so too | **A limit.** The delays of 0.2 to 1.5 s matched the RTNL probe. Other programs held that lock |
| H | P6 | A migration to a host in its hand-back was cut off for 3.5 to 6 s | Changed, 71a686bf. No run has isolated it since |
| I | P3 | If a move's old or new host crashes, an unmanaged sender's frames to the VM are reordered | **Open.** Seeds 14, 7001 and 7004 |
| J | P6 | While a VM moves from an unmanaged host and the move stays open, that host's other guests get a managed sender's broadcasts twice | **Open.** Seed 16 |
| K | P6 | If the old host's `overlayd` crashes in a move and the old port goes before the restart, the next process repeats the broadcasts that the bridge has delivered | **Open.** Seed 17. By its author's reading, it clears the port's slot before it reads the kept relay |
| L | P6 | A move from or to an unmanaged host loses frames for longer than 1 s beyond the arrival. One arrival was recorded 17 s late, while the new host's take-over was running | **Open.** Seeds 7000, 7004 and 7005. The agents wait for the RTNL lock, so the machine may be the cause |
| M | P6 | 8 frames were lost at the guest's stop, in a move whose hosts were partitioned for 2.3 s. One broadcast between two moving VMs arrived twice | The loss is [fixed](partition-losses.md). The repeat is **open**, not traced. Seed 7005 |

Most runs also had late frames whose delay the probes cover. That is an overlap in time, and no proof of a cause, so they still fail.

Partitions of 0.2 to 0.53 s lost frames of vhost-user senders in seeds 12, 7005 and 7006. `limits.md` allows that for a host with many active peers.
The judge allows it only for adopted senders, because it never did for the others. In seed 12 the pair's other lanes were sent again, which resembles D.

### By hand

| Test | Programs | Result |
|---|---|---|
| Join tokens: expired, truncated, for another host, and revoked. With a paused replica, restarts, an `apply`, no etcd, a restore and deleted keys | 292ff587 | Only valid tokens admitted a host. A duplicate address exited 1, which has been corrected |
| Rules on vhost-user ports at `legacy` and `contracted`: TCP flags, port ranges, IPv6, VLANs, fragments, ICMP, audits, changed tags, a handover and a crash | e84ecec3 | All 110 verdicts were as documented |
| A loss, a repeat, a reordering, a leak, a changed frame, a bypassed rule and a lost edit, planted in the record of seed 2 | | The judge found each once, and nothing else that was new |

### Changes to the check after it had failed

The failed runs still count as failed. An [independent review](test-review-cutover.md) has since narrowed four of the excuses. The counts above are from before it.

| Change | After seed | Source |
|---|---|---|
| A bridge may flood a unicast frame to another guest of its network, under the rules | 3 | P2 names only the network |
| A partition under 0.6 s excuses an adopted sender's loss | 3 | `limits.md` |
| A delivered frame may get a signal just as the MTU toward an adopted host falls | 6 | A classifier keeps no receipts |
| An owner change that meets a partition may hold and pace frames | 7, 8 | `adoption-internals.md` |
| The new port of a move from or to an unmanaged host may repeat frames, also to their sender | 9, 7002 | Two kernel hosts did the same |
| A router's MTU toward an unmanaged host stays in use | 18 | `transport.md` |
| A pause begins once the process has stopped. One that waited for the RTNL lock never stopped, and the check hung | 7 | Inferred |
| An interrupted stage command is logged, and a failed handover fails the run without ending it | 12, 13 | The missing events showed as violations |
| A guest's stop has the recorder's time | 16 | The request had reached it 30 ms late |

Runs with only vhost-user hosts changed too: they have the third network, the edits and three members of etcd, so earlier seeds draw other faults.

### Wrong guesses

- Every move of an adopted VM lost its downtime. The check's guests held their TAP devices from outside the host's namespace, where `overlayd` does not look.
- D first looked like a stage change within a partition, because both first cases had one. The next three had none.

### What is promised, and how the record checks it

| Source | Promise | Checked as |
|---|---|---|
| Brief, P1 | No frame between live, connected hosts is dropped for its format, at any stage or after a crash | Every copy must arrive. No stage, rollback, filter or build excuses a loss. A mismatch shows as a loss, not by name |
| Brief, P2 | A frame reaches only its own network | Three networks with equal addresses, and a flood on a fourth. Any frame that the record does not know fails |
| P2 | A frame never reaches a host's own stack | A UDP socket on the guests' port in each host that starts on kernel VXLAN. It gets about 70,000 broadcasts a run while the host is unmanaged, which shows that it listens. **Not** on vhost-user hosts, and no ARP or IPv6 |
| Brief, P3 | A flow stays in order across a switch, a move and an owner change | Per flow and receiver, broadcasts too, over paths of 0.05 to 2 ms. Only a move from or to an unmanaged host excuses it |
| Brief, P4 | A confirmed stage is saved. No barrier is passed | Every state file about once a second, also while its host is down. **Not** unsynced writes, and both formats' acceptance after a restart only through P1 |
| Brief, P5 | An oversize frame gets a signal within 2 s, and one that fits gets none | IP sizes of 1,420 to 1,559 bytes with 0 to 15 tags. ICMP and the event streams. **Not** IPv6, fragmentation or the MSS |
| P6 | No loss, repeat or change in a switch, handover, adoption, hand-back or move, or without controllers | Each copy's count and checksum |
| P7 | Only its own way delays a frame, and anything else by 10 ms | **150 ms, not 10 ms.** Floods come only from vhost-user guests. **Not** fair shares or rate limits |
| P8 | What kernel VXLAN delivered, Overlay delivers | The same traffic before, during and after the adoption. **Only** learning devices with flood lists and UDP without offloads. **Not** `take-over`'s refusals, firewalls or congested links |
| `protocol.md` | A dead path or filtered port is left. What a longer outage takes is sent again | A single partition, dead path or filter between managed hosts excuses no loss |
| `rules.md` | A denied flow never passes a managed receiver, on either kind of port, from any sender, or within one bridge | A tag rule in two networks. In the stateful one: a closed port, the wrong direction, the wrong tags, replies without a request, and broadcasts |
| `rules.md` | An allowed flow and its replies pass. Connections survive a switch, a rollback, a handover, a crash and a move | Servers reply for about 12 s after the client's last frame. **Not** TCP, ICMP errors, audits or full tables |
| `rules.md`, `overlayctl.md` | `--wait` returns once the hosts apply a rule. Removing it ends its flows | One rule is added and removed about 25 times a run. Frames sent after the command must obey it |
| `overlayctl.md`, `controller.md` | An edit that exited 0 is never lost, a refused one has no effect, and one that exited 1 may have either | About 140 edits a run, as registers, against about 60 exports and a final one. **Not** restores of etcd, or concurrent operators of one key |
| `adoption.md`, `joining.md` | `take-over`, `hand-back`, adoption waves and `rollback --hand-back` complete, and can be repeated after a fault | Each is repeated until it succeeds. A failure needs a fault or a move |
| `adoption.md` | A fault of an unmanaged host's `overlayd` or of an agent does not affect traffic | It excuses nothing |
| `discovery.md`, `moves.md` | A libvirt migration between adopted hosts needs no call and loses nothing. The inventory follows it | Status files and hook calls as libvirt makes them, and the final export's hosts. The VMs are declared. **Not** created or deleted VMs, real QEMU, Proxmox or Incus |
| `overlayd.md` | Restarts and handovers complete, and no process exits | Timeouts of 20 s |
| `joining.md` | A revoked, expired or foreign token admits no host | Once, by hand: see below |
| Others | `finalize`, witnesses on restored disks, key rotation, evictions, exempt hosts, further addresses, DSCP, directed ARP, speed, scale, the package | **Not checked** |


## The check at 43c9600

The product's author repeated the existing check on three 8-core machines, on all uplinks, with 1 and 4 workers and outages of up to 8 s.
**9 of 10 runs passed, and none violated P1 to P7** in 9.6 M copies. Seeds 3201 to 3209 were new.

The first run of seed 3206 timed out (F40): the check never saw the end of a controller's pause, although the logs show that controller at work
afterward. It waited for each thread's run time to grow, and a short run was probably accounted as none. It now waits for each thread's timeslice count
(f376ee3), which a reviewer who did not write the change found at least as strict. Seeds 3206 to 3209 then passed.

## The check at 9ef279f

On three idle 8-core machines, seeds 3101 to 3105 passed, three of them on UDP with 4 workers. The rest of this section is about one loaded machine.

**10 of 12 fresh seeds passed, and 2 failed P7 (F37).** No run violated P1 to P6. They had 10.7 M copies, 303 moves, 120 crashes,
90 pauses and 134 handovers. Three ran at a time on a 32-core machine that a simulation sweep saturated, at a load average of 45 to 76.

| Uplink | Workers | Outages up to 2.5 s | Up to 8 s |
|---|---|---|---|
| UDP | 1 | 3000 passed | 3006 passed |
| UDP | 4 | **3001: 659 copies late, up to 307 ms** | **3007: 119 copies late, up to 239 ms** |
| AF_XDP | 1 | 3002 passed | 3008 passed |
| AF_XDP | 4 | 3003 passed | 3009 passed |
| vhost-user | 1 | 3004 passed | 3010 passed |
| vhost-user | 4 | 3005 passed | 3011 passed |

Before that, 53 fresh seeds ran one at a time through the same combinations, with 47 M copies. 41 passed.

| Commit | Seeds | Load average | Failed, with the late copies |
|---|---|---|---|
| d69d6b2 | 2000 to 2007 | 45 to 65 | F37: 2001 (21), 2003 (17), 2007 (587) |
| 05f000b | 2008 to 2014 | 53 to 91 | F37: 2009 (564) |
| 125a367 | 2015 to 2023 | 28 to 46 | F37: 2022 (4). F37 and F38: 2021 (264) |
| 20f704b | 2024 to 2030 | 49 to 72 | F37: 2024 (1), 2025 (542) |
| baee7ea | 2031 to 2042 | 40 to 88 | F37: 2031 (1), 2033 (206), 2039 (680) |
| da07794 | 2043 to 2048 | 13 to 41 | F39: 2045 (4,943, and 775 lost) |
| df5f64b | 2049 to 2052 | 15 to 53 | |

Two failed seeds were repeated to examine them, and both failed again: 1106 at d69d6b2 with F36, and 2021 at baee7ea with F37 (94).

| | Finding | State |
|---|---|---|
| F35 | Loss just after a pause on AF_XDP | The check's error: the process [had not run yet](restart-loss.md#frames-lost-just-after-a-pause-on-af_xdp) |
| F36 | Seed 1106. The new host was paused and rebooted from the arrival until 10.2 s. Frames resumed with the old host at 13.9 s, within the move's timeout of 4 s | The judge's error. The repeated run's record, with 16,911 late copies, passes the corrected judge |
| F37 | P7: delays of 150 to 317 ms. Of the fresh seeds with 4 workers, 7 of 11 on UDP had them, 4 of 11 on AF_XDP and none of 10 on vhost-user; with one worker, 2 of 33 | **Open**, and probably F33. The probes explain all but at most 130 ms of each delay, and none of the 14 runs at a load average under 39 had one. Only 3 of those were on UDP with 4 workers, so a share of the product is not excluded. The late copies of 3001 and 3007 were all sent during a flood |
| F38 | Seed 2021: `stage contracted --wait` timed out, and the aborted run showed 205 P4 and 12,382 P5 violations | The check's error. A host or the control plane was down for all 30 s, apart from gaps under 1 s, and P4 allows that stall. The violations came from the command's missing event |
| F39 | Seed 2045: a partition kept a move open for 5 s, and its new host then crashed. The next process forwarded none of the VM's frames while the old host was paused, and was then paused for 8.7 s itself | The judge's error, as in F36: P7 allows the wait. Its cause is inferred from the times. Before the crash the VM's frames had flowed, so a record of that progress could avoid it |

The check still covers neither adoption, the tags' values, nor faults while hosts run 0.2.0, and its P7 limit is 150 ms.

### Changes to the check after 8889b86

Each followed a failure, permits more in that case, and was read by a reviewer who did not write it. No limit, seed or workload changed.
The failed runs still count as failed.

| Change | For | What still fails |
|---|---|---|
| The new host's outages postpone the old host's retirement (7e9e4a9, 9ef279f) | F36, F39 | A wait for the old host 6 s after such an outage, after a third host's outage, or after one that began too late. The first version counted only outages in the first second |
| A pause ends when the kernel has run each thread again (b37cf02) | F35 | A ring that overflows later |
| A stage command is repeated after a timeout (b37cf02, da07794) | F38 | Any timeout that outages did not cover, with 1 s of recovery each. At the reviewer's request, one controller is no outage. The rule then excused one timeout each in 2033 and 2048 |

## The check after 3b7a178

All runs shared one 32-core machine with builds and simulation sweeps, two at a time. The judge was not
changed, and no failed seed was repeated. The promises and their checks are [as before](#promises).

| Commit | Seeds, on all uplinks with 1 and 4 workers | Load average | Passed | Failed |
|---|---|---|---|---|
| a2f0738 | 1000 to 1005 | 21 to 41 | 5 | 1: F35 |
| a2f0738 | 1006 to 1009, with hosts of 0.2.0 | 41 | 4 | |
| a2f0738 | 1100 to 1111, `--max-outage 8` | 31 to 44 | 11 | 1: F36 |

| | Finding | State |
|---|---|---|
| F35 | P6, seed 1001 on AF_XDP: 4 copies were lost that had been sent 1 to 6 ms after the end of their receiver's pause, in which its ring had overflowed | [Settled above](#the-check-at-9ef279f) |
| F36 | P7, seed 1106 on UDP: 17,117 copies were late. A move's new host was down from 3.2 to 10.0 s, and its old host paused from 5.5 to 13.9 s. The three routes examined resumed at 13.9 s | [Settled above](#the-check-at-9ef279f). The run still counts as failed |

Reading the check against the documents found two gaps. No single pause or partition outlasted the timeouts of
4 and 6 s, so "a timeout never affects order" was hardly tested; `--max-outage` now does that. And
`--previous-release` upgrades the hosts of 0.2.0 before the first fault, so it judges only their first second
of traffic and their handover. That gap remains.

| Change to an existing test or checker | As strict as before? |
|---|---|
| a2f0738: the sender order test's timeout applies to each batch | Yes for order and loss. The total time has no limit of 20 s any more, which nothing promises |
| c547afb: `UnleasedFramesThatAFenceDiscardsAreSentAgain` is split | Yes. The old scenario must deliver everything without a discard, and a new one still requires the discard and the retransmission |
| da07d45: the lab records when a track's highest sequence crossed | Yes. A recorded time replaces an estimate, and tests cover both directions of the old error |

## The check of 0.3.0

**Result.** No run had a frame that was reordered, duplicated, corrupted or on another network, a false
too-big signal, or a stage that was not saved. P7 failed on flooded hosts (F29 to F31). At 36c0dad,
**52 of 58 runs passed**, with 51 M copies. After the last product change, 6bc5afd, seeds 501 to 512 passed with one worker,
and seed 520 on three machines failed P7 with 5 late frames.

| Runs at 36c0dad, on 4-core machines | Passed | Failed |
|---|---|---|
| Seeds 1 to 24, one worker | 24 | |
| Seeds 101 to 123 (odd), 2 workers, all uplinks | 12 | |
| Seeds 102 to 124 (even), 31 and 34, 4 workers, all uplinks | 9 | 5: F33, F34 |
| Seeds 225 and 226, with hosts of 0.2.0 | 2 | |
| Seeds 355, 358, 361, 455, 458 and 461, each on three machines | 5 | 1: F33 |

### Open

| | State |
|---|---|
| F33 | Delays of 151 to 363 ms with no fault on the way: seeds 102, 104, 106, 112, 118 and 461. All but the last had 32 workers on 4 cores. Not traced |
| F34 | Seeds 112 and 118 lost 117 and 186 copies, each within a quarter of a second. Not traced |
| F29, remainder | One 198 ms stall at c4b747f, not traced. The seed passed once at 4e522d8, with no fix aimed at it. `Pipeline::read_uplink_backlog` still polls no port while it runs |
| F16, F26 | A signal for a delivered frame around a crash. This judge allows it, so it cannot close them |
| F21, F28 | Their reproductions [passed once](one-rule.md) on this release. F28's cause was never established |
| F27 | [Probably](daemon-start.md) a backlog in a host that lost power again |

### Promises

| Source | Promise | Checked as |
|---|---|---|
| P1, P6 | Every frame between live, connected hosts arrives once and intact | Each copy's checksum and count. Handovers, stages, moves, floods, delay and the control plane excuse no loss. A format mismatch shows as a loss |
| P2, `inventory.md` | A frame reaches only its network, and no VM that a tag rule denies | Two networks with equal addresses, and a flood on a third |
| P3, `moves.md` | A flow stays in order, also across a move | Per flow and receiver, broadcasts too, over paths of 0.05 to 2 ms. Nothing excuses it |
| P4 | A confirmed stage is saved, and no barrier is passed | Every host's state file about once a second, also while it is down |
| P5 | An oversize frame gets a signal within 2 s, and one that fits gets none | IP sizes of 1,420 to 1,559 bytes with 0 to 15 tags. ICMP and the event streams |
| P7, `fairness.md` | Only its own way delays a frame | **150 ms, not the promised 10 ms:** a Python recorder on shared cores cannot resolve less |
| `protocol.md` | A dead path or filtered port is left, also at `contracted` | No loss after its first 2 s |
| `overlayd.md`, `overlayctl.md` | Restarts, handovers, stage changes and moves complete, and no process exits | Timeouts of 20 s for a start and 30 s for a command |
| Mixed releases | A handover from 0.2.0 loses nothing | `--previous-release`, one run |

Not checked: a host's own stack, the tags' values, unsynced or restored disks, etcd restores, adoption,
`finalize`, cancelled moves, IPv6, fragments, rate limits, and more than 8 hosts.

### Telling the product's delay from the environment's

The record had only the recorder's own stalls, so F33 could not be assigned. Each machine now runs three
probes: a real-time thread on each CPU, the lab's monitor of run-queue waits, and a datagram every 4 ms to
every machine through the same fabric thread and link as the hosts' packets. A late frame is printed with
the share of its transit that each cause covered, and still fails the run. The summary also counts the
copies that took 34 ms more than the environment explains, which is nearer to P7 than the verdict's 150 ms.
As a control the fabric was stopped for 250 ms: frames of 260 ms showed 257 ms of underlay, and failed.

A reading against the design found two excuses that were too wide. Every pause excused loss on the two
Ethernet-level uplinks; now the TAP device's or the fabric's drop counter must rise. A paused host's full
queue also excused the frames that its own guests sent; now only those toward it, or of a moving VM.

### Method

[tests/promise_check](../tests/promise_check) stays in the repository this time, and
[the manual](../docs/testing.md#promise-check) has its rule. It starts the fleet itself, so that its fault
log has exact times. Its guests have their own vhost-user front end, which migrates as QEMU does: TAP
guests cannot move without loss. A run has about 870,000 copies, 30 moves and 50 other faults and commands.
One move in three meets a fault of its old host, its new host, a third host or a path between them.
The seed fixes the draws, but not the interleaving, so a failure need not repeat.

### Runs

| Commit | Machines | Runs | Outcome |
|---|---|---|---|
| 0.2.0 | Shared, loaded | Seed 2 | **Failed:** 471 copies lost, 18,800 late, some by over 4 s, 23 late signals. The same seed passed on fccdbc5 |
| fccdbc5, e311fb1 | Shared, loaded | 8, with all processes in one session | 6 failed. One showed F29. The others' delays could not be told from the machine's |
| e311fb1 | 8 cores for two runs | Seeds 1 to 24: 21.2 M copies, 736 moves, 257 crashes | 22 passed. Seeds 11 and 19 failed with F29 |
| e311fb1 | Shared, loaded | 8, one with `--machines` over loopback | 5 passed. Seed 19: F30. Seed 31: F31. Seed 34 on 4 workers: delays of up to 525 ms at a load average near 100, and 5 late frames lost to a crash; not traced |
| c4b747f | Shared, loaded | 11, on all uplinks and 1 to 4 workers | 8 passed. Seeds 19, 31 and 34 failed with F30, F31 and F29 |
| 4e522d8 | Shared | Seeds 11, 19, 31 and 34; and 115, 238 and 437 for 12 s, which filter Geneve at or on the way to `contracted` | All passed. The longest sampled delay without a fault on the way was 95 ms |

### Findings

| | Promise | Finding | Reproduction | Fate |
|---|---|---|---|---|
| F29 | P7, P5, P6 | A flooded host that took part in a move served no other tenant until the flood ended: 3.5 and 5.3 s. In one run a crash then lost 1,216 copies that had waited | `--seed 11`, `--seed 19` | Narrowed, 0e05771 |
| F30 | P7 | The handover of a flooded host paused forwarding for 118 to 133 ms instead of 1.3 ms, because it copied the queued flood | `--seed 19 --duration 12` | Fixed, e0023ef |
| F31 | P7, P6 | With 4 workers on the vhost-user uplink, other tenants' frames to a flooded host fell 1.1 s behind. A crash then lost 1,091 | `--seed 31 --workers 4 --uplink vhost-user` | Fixed, e0023ef |
| F32 | Manual | No page says which stages may coexist | | Added to `protocol.md` |

### Changes to this check after it had failed

No limit, seed or workload changed. The model that wrote the lab's checkers read the first two.

| Change | Why |
|---|---|
| `legacy` may coexist with `switched` | The first barrier was a guess (F32). Leases make that pair safe, and the model allows it |
| Each process has its own session | Linux divides a CPU between sessions first, so the flooded host starved the fabric. On the loaded machine the p99 delay of seeds 3 and 4 fell from 368 and 184 ms to 9 ms. `nice` had not helped |
| A filter at `contracted` excuses only its first 2 s | Stricter: the product now falls back there. Only the last three runs were judged so |

### Wrong guesses

- Dead paths lost almost no frame, which looked like a rule that matched nothing. The rules dropped
  hundreds of packets, and the senders sent them again. The fault log now has each rule's count.
- F29 looked like a pause with a flood, and F31 like a flood alone. Neither failed without the other faults.

## The checks of 0.1.0 and 0.2.0

This is history. The list above says what is still open.

### Result at a7e1e8a

P1 to P4 held in all 243 runs (1.1 billion frames): no frame was dropped for its format, crossed
networks, or was reordered, duplicated or corrupted. **P5 and P6 did not hold in every run:** one small
run lost frames (F27), and one recorder run saw signals for delivered frames (F16). F21, F22, F26 and F28
were seen at earlier commits and have no fix, so they are open too.

| Runs | Machines | Frames | Outcome |
|---|---|---|---|
| `thousand.toml`, seed 3301 | 78 | 359 M | No violation; 830,455 lost to the partition and the power loss |
| `costs.toml`, seed 6 | 78 | 399 M | No violation and no loss |
| `miravel.toml`, seed 3302 | 32 | 130 M | No violation; 595,364 lost to faults |
| `fleet-faults.toml`, 96 hosts, seeds 3303 to 3306, all three uplinks | 17 | 101 M | No violation. One run mixed 0.1.0 and 0.2.0 |
| 203 small runs: 27 earlier reproductions and 176 new seeds, all uplinks, 1-4 workers | 1 each | 56 M | 201 passed. One failed with F27. One ended early without a violation, because its partition met no packet |
| 18 small runs that mix 0.1.0 and 0.2.0 | 1 each | 13 M | All passed |
| 12 runs with the separate recorder, 416 faults and commands | 1 each | 11.8 M, and 26 M of background | No loss without a fault on its pair (279,590 with one). 359,047 signals, all with a true MTU; 6 were for delivered frames (F16). All 168 confirmed changes survived |
| 3 barrier runs | 1 each | 2.0 M | No host past its barrier in 464 reads. Two were started again, because their machines were released before they had ended |

The simulation also passed 8,000 new seeds. The machines were VMs with 4 cores (one with 8), whose speed
varies, and most small runs shared one with a second run. A failed run was repeated only on a later
commit or on 0.1.0, for comparison.

### Promises checked

| Source | Promise |
|---|---|
| P1 | No frame between live, connected hosts is dropped for its format. A filtered port is left within the bounds of `docs/protocol.md` |
| P2 | A frame reaches only its own network, also after a VNI is reused and after a reboot on a restored disk |
| P3 | A flow stays in order across switches, restarts, handovers, adoption, overlapping moves and a crash after a fence |
| P4 | A confirmed stage is on disk. No barrier is crossed unconfirmed, in either direction, also after a restore |
| P5 | An oversize frame gets a signal within 2 s, with an MTU that passes, also amid filters and other loss. A frame that fits or was delivered gets none |
| P6 | Every other frame is delivered once and intact. Only a fault on its own pair excuses a loss. Handovers, moves, adoption, delay and controller loss excuse nothing |
| Witnesses | A fleet starts from a total power loss with no controller. A host on an outdated disk waits |
| `overlayctl` | A change that exited 0 survives controller and etcd faults |
| `CHANGELOG.md` | 0.1.0 and 0.2.0 work together: hosts, controllers, etcd data, state files and handovers |

Speed goals, QEMU guests, the package, clock steps and hostile guests were not part of this check.

### Method

1. **New scenarios** for `overlay-lab`: about 45 combinations that no shipped scenario had. Ten that
   found something before 0.1.0 are in `scenarios/`. [reproductions/](reproductions) has four for open findings, and the
   findings below describe the others.
2. **A separate recorder.** Eight Linux guests in two networks with the same addresses each send 2,000
   numbered raw frames/s (unicast, broadcast, sizes across the limits), beside 30,000 frames/s of
   background. Each logs every send, arrival and ICMP signal, and the hosts' event streams are read. For
   50 s, independent threads kill, pause, power off and hand over hosts, erase disks, partition, filter,
   delay, lower MTUs, kill controllers and etcd, reverse stages, and add and remove networks. A separate
   script judges the logs against its own record of the faults. It found each of six errors planted in a
   log. It shares the lab's fabric and fault injection, does not move VMs or read tags, and is not in
   the repository.
3. **Barriers.** One host is blocked (full disk, partition or power loss), the fleet is commanded past
   the barrier, controllers and etcd fail, and etcd is restored. Every host's own status and state
   file are read after each fault.
4. **Two versions.** A wrapper starts each `overlayd` and controller as 0.1.0, as 0.2.0, or as the other
   one than at its last start. Restarts and handovers then cross versions in both directions, on the
   other version's state files and etcd data. The final runs had 524 handovers. Earlier mixed runs
   failed with F18 and F25, or with defects that 0.1.0 has alone. One lost 4 signals and was not traced.
   The fix for F10 needs a 0.2.0 controller and a disk that 0.2.0 saved.

### Findings

F1 to F17 are from the check of 0.1.0.

| | Promise | Finding | Fate |
|---|---|---|---|
| F1 | P6, P5 | An old host that hung during a move cut the VM off from live hosts for 11.7 s | Fixed, 59c253d |
| F2 | P6 | A move ended before a sender had saved it. After a crash with no controller, 8,878 frames were lost | Fixed, 04d90c1 |
| F3 | Checker | Any fault of a move's old host excused 6 s of loss, which hid most of F1 | Fixed, ed6013a |
| F4 | Checker | A port filter excused a whole lease | Fixed, ed6013a |
| F5 | P3 | With several workers, a move reordered frames for a stalled guest | Fixed, 8113bcd |
| F6 | P6, P5 | A partition between a move's two hosts lost 9,794 frames of third hosts | Fixed, 22c4784, and now also without controllers |
| F7 | P3 | A restarting receiver with several workers reordered frames on the UDP uplink | Fixed, 3a14e79 |
| F8 | P6 | Frames held for a dead old host were dropped at its withdrawal | Fixed, 8113bcd |
| F9 | P5 | A frame dropped for its size got no signal if its port was filtered before the measurement | Fixed, 3a706c4 |
| F10 | P2, P6 | On a rolled-back disk with no controller, a ping crossed tenants after a VNI and a TAP name were reused | Fixed, a117258, and after a reboot, d80fee9. It remains, documented, if every witness that answers is outdated too |
| F11 | Gap | The hand-back of a switched host stalled its traffic for 2.05 s | Fixed, 9669a17 |
| F12 | P4 | An etcd restore forgot an unconfirmed step down, and the fleet passed that barrier | Fixed, 4c09e8f |
| F13, F17 | Checker | Signals counted as false on 96 hosts, and just after an adoption | Fixed, 789eb0d |
| F14a | P6 | A move back to the old host counted as a cancellation and withdrew the host where the guest ran | Fixed, 23bd0f4 |
| F14b | P6 | With several workers, a moving guest's backlog was dropped instead of relayed | Fixed, 3cb100c |
| F15 | P1 | Soon after other peers were slow, a busy pair sent into a filtered port for 1.4 s | Fixed, 5b8c0f2 |
| F16 | P5 | Around a fall of the MTU, a delivered frame can also get a signal. Its MTU is true | Narrowed, 3a706c4. Then open just after the receiver's restart, documented: 27 frames in 3 of 36 recorder runs |
| F18 | P6 | Two VMs that talk swapped hosts over a path delayed by 300 or 600 ms. The new host dropped up to 10,085 direct frames as late. 0.1.0 lost none | Fixed, e43a93a |
| F19 | P6 | An old host and a sender were cut off from the controllers, and a third host from the old one. The withdrawal lost 10,800 frames on a healthy path, as in 0.1.0 | Fixed, e43a93a |
| F20 | P3, P6 | Simulated moves with lagging updates reordered in 2 of 8,000 seeds and lost a frame in one | Fixed, e43a93a. They and 8,000 more pass |
| F21 | P6 | A host waits 2 s at its start after a fence. Its peer's backlog of 12,000 frames/s then overflows its AF_XDP ring | Narrowed, f4bea5c. Then open, documented: the reproduction lost 4,187, 19,059 and at 1b7baa6 1,460 frames. Eight new seeds passed since |
| F22 | P6, P5 | The controllers die before a moving guest arrives, and the old host is dead or cut off. Senders drop the frames that they hold | Fixed, cf1424e: senders waited for a step that only a controller could take, and now none is needed. Before: 4 of 6 runs, up to 897 frames |
| F23 | P3 | An old host with two workers restarted 0.4 s into a move, and 264 frames were reordered | Fixed, 732c6d6 |
| F24 | P6 | Restarts around a move's end lost frames in 9 of 8,000 simulation seeds | Two fixed, 0adec8d. Seven are **excused**: the host restarted on a disk from before the move's end. Documented |
| F25 | Checker | In a swap, multicasts inside an old host paused for 4.5 s were not excused | Fixed, f30d424 |
| F26 | P5 | A delivered 1,400-byte frame got a signal with MTU 1,534. Its receiver was killed 0.26 s later, at 30% control loss | Then open: one frame at 1b7baa6, not traced |
| F27 | P6, P5 | `receiver-restarts.toml --seed 3092 --uplink af-xdp --workers 2`: a host that had just rebooted had not sent 1,840 frames after 0.25 to 0.4 s, when it lost power again | Then open: 1 run. Whether the product or the machine stalled is not established |
| F28 | P6, P5 | At a round trip of 1.2 s, two frames were lost inside their sender, probably behind an MTU search that outlasts the 5 s hold | Then open at 9374dc5. The 5 s limit is documented |

By my reading the checker still misjudges two cases, both seen at 1b7baa6. Three frames waited in a paused
sender while their network was deleted. And 15 multicasts were relayed back to their sender's host, which
was killed 0.1 s later.

### Changes to tests and checkers

Every change of what `lab/check`, `tests/simulation` or an existing test accepts was read against the design.

| Change since 0.1.0 | As strict as the design? |
|---|---|
| c0a1889, a4fd696, 4b67962, edc0ff0: barriers on the disks after a restore; limits on delay and on a fallback; VLAN and ECN | Stricter than before |
| 1a277eb, 2bc0f2b: the lab's deadline at a filter | Stricter than before. It allows 0.5 s for scheduling, and the simulation checks the documented bound |
| 260fb1f, d61b47c: an overloaded run is void | Yes. It still exits non-zero, only loss is voided, and not around a fault or a handover |
| 789eb0d, d576cfb: four misjudgments; an old host relays while no controller can end the move | Yes. Each needs a recorded fault or stage change |
| The lab excuses frames that a fault of 3.4 s held before a hop from or to an old host; f30d424 adds broadcasts in a swap | **Weaker in letter.** P6 forbids discarding late frames. It is documented, and needs a fault on that hop |
| Simulation "late after a move" | **No.** It hid F18. Since e43a93a the frame must be 3 s old, but a slow or lossy path without an outage still counts. At 36935c9, requiring an outage failed 5 more of 8,000 seeds |
| Simulation "missed move" and "missed retarget" | **No**, although narrower than the "stale tables" that they replace. They hid F19, which no longer qualifies. 6a41145 restored the excuse for a restart on a disk from before the move's end after failing seeds (F24) |
| Simulation 2fc931c, e43a93a, 938de1d: a pause extends the time in which a held frame may expire | Yes. Each followed a failing seed, but still needs the move and a fault on the frame's way |
| Simulation 3c9af1d, 1984bbc: a missing signal needs a crash or lost contact | Stricter than before. **Weaker than P5**, which has no exception. It is documented, but on a slow path any brief outage counts |
| bb956ae: a steady flow may cost four times as many lease exchanges | Yes. It follows the faster renewal. Control packets were 2.8 to 2.9% at 400 and 1,000 hosts, under the 5% goal |
| Handover tests: the commit moved behind the report of readiness; a witness gets table updates; the test of a backlog's release; testpmd's first burst | Yes. The assertions stay or follow the new mechanism, and several were added |

From before 0.1.0, the excuses for F9, F14b and a fault on any pair are gone, and the lab now checks
barriers after a restore. These remain weaker than the design:

- The lab accepts a signal for a delivered frame within 2 s of an MTU change (F16).
- `mixed-faults.toml` passes `path_delay_spread_us = 110000`. Adoption keeps P3 only if the operator states
  that spread, as documented.
- 08f82ba placed hosts round-robin after 12 M frames/s had lost frames, so that rate holds for this placement only.

### Wrong guesses

- F15 looked like a lease restored by a handover. A repeat showed the same loss before the handover.
- Frames lost during a pause looked like a violation. In the first nine runs that happened only on the two
  Ethernet-level uplinks, toward or from the paused host, which the design excuses.
- Low rates hide start-up races. F7 showed as 1 frame in 151,000, and as 268 at 15,000 frames/s a stream.
- Idle machines hide races. F14 showed in 3 of 53 runs with spare cores, and in 17 of 156 with two fleets
  on four cores.
- F22 looked like a failure of the drain without controllers. The scenario had killed them before the
  guest arrived. With the move announced first, 8 of 8 runs passed.
- Few failing simulation seeds did not mean that moves were safe: new excuses covered F19 and most of F18.
  Lab scenarios aimed at those excuses found both in their first runs.

## The last runs

These are the four configurations of `run-seeds`, with the programs and the judge of 6f4c9840. They ran at once, each on 8 CPUs of a machine that ran nothing else.
None showed a leak, a bypassed rule, a changed frame, an unexplained loss, a lost edit or an unsaved stage. The violations are untraced.

| Seed | Configuration | Copies | Verdict |
|---|---|---|---|
| 7100 | 5 kernel hosts | 1.8 M | Passed |
| 7101 | The same, with 2 workers and AF_XDP | 1.9 M | 45 broadcasts to a migrating VM were up to 4.8 s late |
| 7102 | 5 kernel hosts, outages of up to 8 s | 1.8 M | 262 broadcasts to a migrating VM were reordered, 225 frames were repeated, and 239 broadcasts were up to 8.3 s late |
| 7103 | Only vhost-user hosts | 1.0 M | 625 frames were up to 0.7 s late, most of them from one host within 0.6 s |
