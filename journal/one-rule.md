# One rule for loss and delay

## Problem

The simulation and the lab each had a list of excuses. Each had been added after a failing
seed, and they disagreed:

- The lab excused any frame that overlapped a fault of its pair, so a 100 ms partition could lose frames
  that the product promises to hold for 5 s. Its only limit on delay was 5 s.
- The simulation read the product's drop counters and table revisions, excused reordering by a host
  that had missed a move, and checked no delay of a VM that had ever moved.

Neither could see a frame that waited 3 s for a paused bystander, which an independent recorder did.

## The rule

Loss is infinite delay. A frame has a clock that stops while a fault blocks its own way, and an
allowance. One function gives the time at which it is due. An arrival after that is P7. A missing frame
needs a crash of its holder, a whole timeout or a full queue before that time. `lab/rule` has it, and
each checker only describes its faults in six effects.

| Option | Why not |
|---|---|
| Subtract exactly the fault's time, as the design says | A sender learns of a heal by retransmitting, so every outage would fail. The recovery is a named constant instead |
| A flat 10 ms | A first frame needs a lease, a drain and a probe on its own path, which has round trips of up to 68 ms in the simulation |
| Add the recovery of each fault | A restart beside a filter then had 2 s, where the old lab gave 1 s. They overlap now |
| Parse the chunks in which a new host fetches a moved VM's frames | It would make the lab's recorder depend on the product's transfer code. A frame in an old host counts as also in the new one from the guest's arrival |

One excuse is new, and follows from re-steering: a frame that an injected delay held for 100 ms while
later packets passed it may meet a fence. The old lab excused no loss by delay.

The simulation still fails on three counters of drops that must never happen. They excuse nothing.

## Room for scheduling

| Option | Result |
|---|---|
| A constant | The shared test machine froze for 390 ms in a 10 s run, so a safe constant hides a stall of that length |
| The sum of the threads' run-queue time over a frame's transit | Not built: on two busy cores it is half of any stall, so a 3 s stall would pass |
| The maximum per 20 ms of any forwarding thread's run-queue time, times 6 | Chosen. It is the kernel's figure, and a sleeping, stopped or busy thread adds nothing |

Wrong guess: that the run queue shows every stall. The first run of `evacuate.toml` had a 100 ms stall of
all flows with at most 2 ms in any run queue, on a virtual machine with 4% of stolen time. The monitor now
reads each CPU's stolen time, and the fabric reports its own long iterations. The cause of that one stall
was not established.

## What it finds in release 0.2.0

Simulation, seeds 1 to 10,000 with all faults, at 9e92006 (0.2.0's lanes and moves; `black-hole` and
`slow-port` are new faults). The old checker passed 100,000 seeds.

| Violation | Seeds | Notes |
|---|---|---|
| P3 reordered | 149 | 148 had a port slower than the packet lifetime |
| P7 dead path in use | 74 | A black hole is never left |
| P6 lost | 72 | 52 had a black hole, and 17 others a move |
| P6 lost in a move | 34 | |
| P7 uncontained delay | 31 | 30 had a black hole |
| P7 uncontained delay in a move | 29 | |
| P5 late signal, P5 false suspicion, P1 late resumption | 4, 1, 1 | |

Four of these 395 were the checker's own errors, fixed in b6d527e: a signal that waits for a stalled
guest is lost in a crash of its host (589, 8086, 8372), and a receiver's crash destroys the proof of
delivery (425).

| `--faults`, 500 seeds each | Failed | Examples |
|---|---|---|
| `stage,slow-port` | 167 | 2, 17 |
| `stage,black-hole` | 183 | 4, 5, 9 |
| `move,pause` | 7 | 60, 273 |
| `move,partition` | 24 | 8, 53 |
| `move,kill` | 18 | 50, 62 |
| `move,controller-loss` | 21 | 98, 101 |
| `move` alone, and 12 sets without moves | 0 | |

Lab, 0.2.0's programs, seed 1, on a loaded machine. Of 23 shipped scenarios 17 passed and one was void.

| Scenario | Found |
|---|---|
| `move-paused-peer.toml` | 2,341 frames late, by up to 2.8 s |
| `move-swaps.toml` | 5,976 late, by 2.6 s |
| `move-controller-outage.toml` | 4,393 late; 27 sent to an old host after its move should have ended |
| `filters-and-moves.toml` | 402 late, by 0.9 s |
| `random-tenants.toml` | 6,159 tenant packets in a host's own stack, from a TAP port |

`mixed-releases.toml` keeps broadcasts away from its TAP port, because that last defect is in every
0.2.0 host.

## Corrections

An independent review ran 14 inputs through the old and the new checker. The first version of the rule
was more lenient in seven ways. Each now has a test.

| The rule let pass | Now |
|---|---|
| A missing signal while the receiving guest stalled | Only the sender's guest is on a signal's way |
| A 3.9 s partition as a whole timeout, with its recovery added | The fault itself must last until the timeout |
| Five 10 ms partitions of other hosts as a move's timeout | It needs one outage of the old host, its links or the host that has the frame |
| Any stall during an upgrade command, and 1 s between different builds | 250 ms and 100 ms |
| Every frame on a path that was 100 ms slow | Only beside a second fault, because a sender repeats fenced frames. With no such excuse for a fault just before the frame, 9 of 5,000 seeds fail, each within 3 s of a restart, a pause or a handover |
| A full queue, because of another tenant or another host's ARP | The VM must have a fair share of the queue |
| 2 s of room for scheduling | A run that needs over 1 s is void |

Running it against the new lanes and moves showed errors in the other direction:

- "A later frame of the channel has left, so this one has" stopped being true with the 5-tuple hash. It
  reported false losses in 7 scenarios. Only the same flow counts now.
- An old host that answered slowly left the way after 6 s, while its move went on.
- The room for scheduling had six waits whatever the number of round trips. `demo.toml` failed once on a
  machine whose threads waited 45 to 80% of the time, by 232 ms, during MTU searches at a fleet-wide
  switch. The room is now tripled beside a small MTU, as the round trips are, for 3 s after a change. That the searches caused
  that delay is inferred, and was not traced.

Tighter recovery times were tried on 2,000 seeds at 8e5f9fb, where 10 failed with 1 s:

| Limit | Failing seeds | In the lab |
|---|---|---|
| 500 ms after an outage | 13 | |
| 250 ms after an outage | 20 | |
| 250 ms beside a dead path | 10 | 854 frames of `endurance.toml` are late, against 5 |

So the product's recovery is measured at up to about 1 s, and the goals of 50 and 200 ms are not enforced.

Once recovery no longer counted toward a timeout, 8 of 10,000 seeds lost held frames after outages of only
4.2 to 4.8 s: the 5 s hold ran out while the pair was still recovering. The product now holds frames for
6 s, and none of 10,000 seeds loses one.

## State at 631e020

Single runs on a loaded 32-vCPU machine.

| Run | Result |
|---|---|
| `endurance.toml`, 20 hosts, seeds 2 and 3 | Passed. The slowest frames beside the dead path took 1.05 and 0.99 s, so there is no margin. Seeds 1 to 3 failed P7 with the first version of the new lanes |
| `demo`, `evacuate`, `dead-paths`, `upgrade` and `faults` on two cores | Passed, using at most 38 ms of room |
| The reproductions of F21, F22 and F28, seed 1, and of F27, seed 3092 | Passed |

An earlier run of `endurance.toml` with 100 hosts and 400,000 frames/s on the same machine lost 3,094 frames
in a 3 s stall of hosts that shared a fabric thread and a generator. Whether the lab or the product stalled
was not established, and the run was not repeated.
