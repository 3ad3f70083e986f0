# VM moves: routes instead of relays

## Problem

In the old design (last commit 3593251) the old host relayed frames, and the controller stepped every
host of the network through the move. So a move waited for hosts that had nothing to do with it, and for
the controller. Each stall that the promise check found had been answered with another timer.

## Decision

Each route switches by itself, and the new host pulls the old port's queue. [moves.md](../docs/moves.md)
has the rules.

| Choice | Alternative | Why |
|---|---|---|
| The new host pulls a reliable log | The old host relays frames on lanes | A relay needs marks, aliases, an order among workers, and a path MTU that fits twice |
| The new host cuts off late frames | The old host does | The old host may be the one that is dead |
| Grants for each lane | One for each route | One dead path would stall 15 healthy lanes |
| A second move waits for the first one's old host to be retired | Chains of old hosts | It removes a rule, and the wait is milliseconds without a fault |
| The old host withholds leases from hosts that missed the move | Their frames are lost | A paused sender then loses nothing |
| One copy of a broadcast for each VM until the move settles | Shared copies that carry epochs | It removes two rules, and costs only during a move |
| A move that 0.2.0 began finishes before a handover | Converting its state | The two protocols never run together |

## Figures

Three runs of each on an idle 32-core machine, with the five scenarios at once, `--seed 1`, one worker and
UDP uplinks. The new design is 998eb59. Times are `moved_vm_reachable_ms`.

| Scenario | Old | New |
|---|---|---|
| `reproductions/move-latency.toml`, 208 samples | p50 3 to 8 ms, p99 7 to 29 ms | p50 5 ms, p99 10 to 15 ms |
| `move-paused-bystander.toml`, worst | 3,076 to 3,088 ms | 3 to 5 ms |
| `move-dead-path.toml`, p99 of 128 flows | 1,591 to 1,647 ms | 127 to 130 ms |
| `move-dead-old-host.toml`, worst | 11.5 to 12.1 s, failed | 4.0 s, passed |
| `move-dead-bystander.toml` | Not finished in 40 s | Passed, no frame lost |

A move without a fault became 2 ms slower in two of the three runs. In `move-dead-old-host.toml` the
frames that die with the old host rose from about 800 to 1,535, at 1,000 frames/s in a downtime of 1.5 s:
senders now switch when the guest arrives, so all of the downtime's frames go to the old host.

| | Old | New |
|---|---|---|
| Timer constants | 18, of which 11 gave up frames | 6, of which 1 does |
| Lines in the files that only serve moves | 1,833 | 3,264 (protocol 952, wire 154, datapath 2,158) |

**The goal of fewer lines was missed.** The product grew by 1,359 lines in cf1424e. The model's rules are
short, but it has no workers, lanes, lost messages, handover or record, and the reliable log is 290 lines
that a relay did not need.

## What the model found

Before the code ran:

- A frame from a VM's earlier stay on a host passed for a new one after two returns. A location now
  remembers a return until it settles.
- A host forgot to withhold leases when the VM came back to it.
- A departed port took a shared broadcast that the VM also got on its new host.

## What only the simulation found

- A host that had not saved the arming lost it in a reboot. `vm move --wait` now waits for the disk.
- A delayed first pull took the log away from the session that had replaced it.
- Each restart or handover began the timeout again. The record now keeps the time that has passed.
- The new host's crash lost the chunks that it had acknowledged. The record now keeps its position.
- A frame that waited out the 4 s timeout then had only 1 s of the 5 s hold left.

## Wide networks

On overloaded links, one move in a network of 1,000 hosts cost the new host's machine 139,000 messages:
every route repeated its requests each 10 to 40 ms. The intervals now grow with the network. Two moves
among 150 hosts, one at a round trip of 300 ms, fell from 120,911 to 27,199 messages on a loaded machine.

## Open

- The simulation reboots a host in under a millisecond, and its guests survive. During an open move that
  loses the runtime record: a member drops the moved VM's frames for one round trip, and the new host
  loses what it was pulling or waits for a silent old host again.
- The waits of a move add up. An old host that cannot drain for 4 s and then pauses stalls the VM's
  frames for up to 8 s.
- A host whose tables still list the old host as unmanaged sends it shared broadcasts, and repeats them
  to the moved VM (1 of 12,000 seeds with adoptions and lagging tables).
- The model reorders two frames after 1,012,059 walks of `--hosts 4 --vms 3 --senders 3 --moves 5
  --frames 3 --faults 5 --seed 77`. A drain times out, the destination moves too, and its old host
  reboots and forgets the fence. Both frames must stay in flight for the whole reboot.
- The simulation does not notice when the old host grants leases to uninformed hosts. The model
  and a unit test do.
