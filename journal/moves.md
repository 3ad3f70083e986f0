# VM moves: routes instead of relays

## Problem

In the old design (last commit 3593251) the old host relayed frames, and the controller stepped every
host of the network through the move. So a move waited for hosts that had nothing to do with it, and for
the controller. Each stall that the promise check found had been answered with another timer.

## Decision

Each route switches by itself, and the new host pulls the old port's queue. [moves.md](../docs/moves.md)
has the rules of the [second design](#second-design-lane-owners-and-batches); the sections before it describe the first.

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

## Second design: lane owners and batches

The design above (last commit fd047c4) failed 47 of 1,000,020 simulation seeds in a move. Their traces, with the
move messages decoded, fell into few classes:

| Class | Examples at fd047c4 | Cause | Now |
|---|---|---|---|
| Seconds of delay beside a filtered port | 994529, 790646, 941369 | A message's format followed from attempt counters, halved for each reply. An answer reset the counter, so chunks took the filtered port every time | A message takes the last working path, and from its third retransmission also a random one |
| Lost while waiting for a route | 92710, 469156, 301330 | The frames expired after 10 s, but the waits for different hosts and the host's own pauses add up | They expire only when the receiver has been silent for 6 s |
| Lost in a reboot of N | 821044, 135347 | The new session dropped the chunks that were in flight | Frames are applied after O has confirmed the acknowledgement |
| Lost in the port of an O that missed the move | 110919, 308115, 499927 | A local sender needs no lease, so nothing told it | Each worker takes its senders' frames back when the port departs |
| Reordered | 799085 | After a handover, O passed on unsent frames a second time | Once |
| Outdated tables confirmed by an outdated witness | 406520, 620651 | Excluded by the assumptions | The simulation no longer does it |

The examples were traced. The other seeds were assigned by their fault timelines only, and the schedules have shifted since.

| Before | After | Deleted with it |
|---|---|---|
| A grant with an epoch and three flags | An owner for each lane | `is_target_drained`, the sender's special case for returns |
| A log with sessions, and a recorded position | One batch at a time, with a status | Sessions, the position, the end and sync records, `SyncRequest` |
| A prompt from receiver to sender | N's notice | `OpenPrompt` and its timer |
| A gate that O opens and closes, under a lock | O always withholds, and reads the holders from the record | `MoveGate`, O's notices to every host |
| Three recorded silences | A handover passes the timers, and a crash restarts them | `move_record` |
| Four event types, and two encodings for the record | A `MoveMessage` is the event and the entry | |
| O's own drains | Those of its routes | One timer |

The confirmation costs one round trip for each batch with frames. The alternative, a recorded position, does not survive a reboot.

| | 0.2.0 | First design | Second |
|---|---|---|---|
| Lines in the files that only serve moves | 1,833 | 3,264 | 2,765 (protocol 775, wire 123, datapath 1,867) |
| Timer constants | 18 | 6 | 9, of which 1 gives up frames |

**The goal of fewer lines than 0.2.0 is still missed.** The estimate for this design was 1,930. What 0.2.0 did not have and
cannot go: the reliable transfer (300 lines), the lease gate (130), and agreement among workers without a controller's steps (200).

### Mistakes in the second design

| Found by | Mistake |
|---|---|
| Simulation | N judged from its own view of a source's hosts whether O could still get frames. O must name the sources, because only its view matches its batch |
| Simulation | A later IP fragment may be on any lane, so a shared broadcast passed on one granted lane. It now needs all |
| A unit test | The return flag looked redundant. A host that misses both moves takes the return for a cancellation without it |
| Simulation | Frames were taken back for a source that only had a port on O, which reordered them |
| Simulation | O no longer learned of its retirement, and served a rebooted N a second time |
| `evacuate.toml`, 4 workers | Every retransmission and its reply took three paths, each 10 ms. Once the fabric's round trip passed that, 95% of the move messages were retransmissions, and 1,444 and 3,117 frames were late in two of three runs on an idle machine. With a backoff and no early copies, a run's control packets fell from 44,000 to about 19,000 |
| Simulation | Only a return made N refuse frames without a grant. A frame that was given up can outlast the settling, after which the next move back is no return |
| Simulation | A chunk was repeated only after the round trip, which an earlier fault had inflated to 0.4 s. And the wait for a source's old host began again when the destination moved |
| Simulation | Any chunk ended O's silence, also a replayed one. It now counts from the pull that it answers |
| Simulation | The guard after a reboot also refused frames while the guest had not yet arrived. A reply from the next host now lifts it |

### The model's reordering across a reboot

A drain is given up, the destination moves too, and its old host reboots and takes the late frame. That host now refuses
a moving source on a lane without an owner, unless the frame is from the source's newest host. Without the rule,
`--moves 2 --faults 3 --only-reboots` reorders after 35,375 walks, and with it 3,000,000 pass. The product applies the rule for
5.1 s after the boot, which is when N stops waiting for such a host; the model has no clock and applies it for ever.

Saving grants to disk was rejected: a move would wait for a disk, and a full one would stall it.

### The cost for each host

Measured with 1,000 engines in one process on a loaded machine, one VM on each, so without system calls.

| Step | Packets for each idle host | N's CPU before the VM's first frame is out |
|---|---|---|
| Second design, as first written | 13 | Not measured |
| No drain to a peer that this boot has never sent to, which needed a lease | 6 | |
| No correction of a location that only lacks the retirement | 5 | 32 ms |
| Requests without a waiting unicast frame are paced | 5 | 4 ms |

The first design also repeated every request only after 320 ms at that size, so two lost packets explain most of the 727 ms
that `thousand.toml` measured. That is inferred, not traced. A route with a waiting unicast frame now repeats after 10 ms.

### Figures of the second design

Three alternating runs of fd047c4 and 5575530 on an idle 32-core machine. Times are `moved_vm_reachable_ms`.

| Scenario | First design | Second |
|---|---|---|
| `reproductions/move-latency.toml` | p50 4.3 to 5.0 ms, p99 7.7 to 8.3 ms | p50 5.5 to 5.9 ms, p99 9.4 to 11.1 ms |
| `evacuate.toml --seed 4 --workers 4`, p50 on UDP | 15 to 22 ms | 14 to 59 ms |
| The same on AF_XDP | 23 to 46 ms | 13 to 25 ms |
| The same on vhost-user | 32 to 34 ms | 9 to 10 ms |

All runs passed. A plain move is about 1 ms slower, probably for the confirmation.

## Four losses beside reboots and adoptions

Each has a test in `tests/datapath/move_test.cc`. The tests of the first three were run without the fix, and failed.

| Found by | Cause | Fix |
|---|---|---|
| Seed 581060 at 50ebeae | A sender that missed O's adoption used no lease, so O neither waited for it nor informed it | It asks for a lease every 2 s of traffic. After 3 s without an answer, frames wait for a reply, an ICMP error or 5 ms |
| Seed 49965 at 9005020 | O and a sender forgot a finished move in reboots, and nobody pulled what O then collected | O announces the VM as in doubt, so the frames wait in their sender |
| Seeds 1222991 and 1418929 at c102918 | A rebooted N took frames under its earlier boot's grants for 5.1 s. A wait for the controller, or a pause, lasted longer | The record keeps the boot's table revision, and N takes them for any stay that began before it |
| The promise check, seed 707 on vhost-user | By reading: the guard after a reboot took a guest that had not reconnected for one that had left | The guard is deleted. The doubt keeps senders away instead |

| Rejected | Why |
|---|---|
| A resumed sender reads its uplink first | It covers a pause, but no partition |
| O fences a sender without a lease, which sends its copies again | They must be rerouted ahead of newer frames, and a busy worker keeps none |
| O waits for every host that missed its adoption | One dead host would block all moves from O |
| Learned locations on disk | A move would wait for a disk, and an empty one defeats it |
| A rebooted O asks the other hosts | Possibly none remembers |

The model had missed the second loss, because a reboot excused the flow's later frames too. It no longer does so before the first
frame, and finds the loss without `doubt-after-reboot`. In place of the guard, the model now assumes that no packet
outlives both a timeout and its receiver's reboot, as the protocol does.

The stricter model then lost a frame that a rebooted sender sent to O, although O knew of the move. That was the model's fault:
it let a lease survive its holder's reboot. The product asks for a new one, which O withholds from an uninformed incarnation.

## A request of a sender's earlier boot

The stricter model also found a real loss. A request waits on N for a pull, and its sender reboots and forgets the move.
O does not know of the move yet, and leases to the next boot. N then grants the old request, and discards the frames under that lease.
`ARequestOfASendersEarlierBootCutsOffNoFrameOfItsNextOne` re-creates it.

| Option | Verdict |
|---|---|
| Each sender informs O before it asks | Built. An idle host cost 8 packets instead of 5, and a move over one working path 640 ms instead of at most 400 |
| The request names its incarnation, and O those that it has leased to | Incarnations are random, so a mismatch does not say which is the later one. It would need the chosen exchange as well |
| Requests expire | A reboot can be shorter than a packet's lifetime |
| **A sender with a lease from O must ask after O knew of the move**, which N tells it | Chosen. Its boot was then alive when O began to withhold leases |

N tells those senders with O's first status, while they still drain. That is one packet for each, and none for an idle host.
If it is lost, the reply to the first request says the same, at the cost of one round trip.

## A second reboot of the old host

The doubt has one epoch for each move, so a sender that got its grant after O's first reboot was not stopped by a second one.
A unit test lost both frames that it then sent. A notice of the doubt now closes an open route. O repeats that notice
after each start, and grants no lease until it is answered. N is exempt, because O polls it with the same message.
Another epoch for each boot would need a counter that survives the reboot.

## An old host that missed a forced move

Seed 20302112 at 20f704b with c38c662 cherry-picked, with `--faults move,power-loss,controller-loss,controller-lag,stale-disk,empty-disk,full-disk,worker-change,pause,partition`.
O was down through a forced move and came back without a controller. N had retired it, and told only the hosts that still
had a VM of the network. O then leased to a sender that had missed the move too, and collected its frames.
N now tells the hosts that the VM has left as well, until they answer.

## Late frames beside a silent old host

**Seed 6216646 at 3b7a178.** N retired O while no controller was reachable, rebooted, and waited 4 s for the silent O again.
N now saves its retirements with its tables, and nothing waits for that save. It applies one only to the move that the tables have.

| Rejected | Why |
|---|---|
| N announces the retirement, and asks after a reboot | One more packet for each host, and in a network of two hosts nobody is left to ask |
| A rebooted N does not wait for O | With tables that lack the arrival, it cannot tell a restarted guest from one that arrives now |

**Seeds 515569 at 50ebeae and 20031049 at 135d3b0.** The rule was wrong. O was cut off from before the move until 2.6 s and 3.9 s
after the arrival, answered for 10 and 61 ms, and fell silent again. The rule took the first outage, of over 4.9 s in all, for one in which
the move had timed out, although nobody waits for O before the arrival. No product can meet that: after an outage of 3.3 s and a
short gap, the loss rule forbids giving O up for another 3.4 s, and the delay rule forbade waiting beyond 6.4 s.
The outage now counts from the guest's departure, and has the bound of one that begins then. With only the rule changed, these seeds and the next pass at their commits.

**Seed 20071539 at d69d6b2 with 135d3b0 cherry-picked.** The rule again. A dead third host's lease kept O from being retired, O was paused 4.7 s after the arrival,
and N rebooted 3.7 s into its timeout and began it again. The verdict depended on the future: had the pause ended 0.8 s sooner,
still after the frame's loss, O would have been on the way. A long outage now counts until a crash of a waiting host within its timeout.
The rebooted N could skip the wait for its local routes, but it cannot know that their frames have left the path to O.

## Sweeps

| Faults beside `move` | Build | Seeds | Failed |
|---|---|---|---|
| `kill,pause,partition,delay,handover,power-loss,stage` | With the rule for earlier boots | 93,000 | 20031049, 20071539 |
| The same | Three later ones, up to b39706a | 120,000 | 0 |
| `power-loss,partition,controller-loss,handover,pause` | With the fix for a second reboot | 12,000 | 0 |
| `kill,handover,black-hole,control-loss,slow-port,replay,stall,mtu-dip,delay` | The same | 20,000 | 0 |
| Those of seed 20302112 | The same, and b39706a | 20,000 each | 20302112, and 0 |

## Size

The move code has 2,915 lines, against 1,833 in 0.2.0: `wc -l` of `arrival`, `departure`, `move*`, `moving_port`, `outgoing_routes` and
`shared_move_state` in `datapath`, of `move*`, `placement`, `route` and `transfer` in `protocol`, and of `move*` in `wire`.
**The goal of fewer lines is still missed.** The model finds a violation without any one of its 20 rules, so none of those can go.

## Cost and pacing of the messages

Control messages of type 32 carry a `MoveBatch` of [move_messages.proto](../src/wire/move_messages.proto). A move
costs each idle host of the network five packets. A request is repeated after 10, 20 and then 40 ms, and every 200 ms after 8 s.
The first retransmission takes the other format, and from the third a copy takes a random path. Those for which no unicast frame waits are sent 30 µs apart, and
repeated after at least 0.4 ms for each one that is still unanswered, up to 500 ms.

## Open

- After a forced move that both O and a sender have missed, the sender's frames are lost until one of them hears from N or a controller.
  N repeats its notice every 200 ms. Saving those frames would need a second transfer from a retired host.
- A new host that could not save a retirement, or has lost that disk, and reboots before a controller has recorded it, waits up to 4 s for
  a silent old host again. In seed 99827 at 50ebeae its disk was full for the 8 s before the reboot.
- An unmanaged host behind a firewall is silent, so a sender that missed an adoption waits only 5 ms. If O's answer is lost or slower, the
  frames sent until it arrives are lost.
- The simulation does not notice when the old host grants leases to uninformed hosts. The model
  and a unit test do.

## Late frames from a further address

Found by reading. After a timeout, the new host discards a pulled frame whose lane it has granted, but it looked the grant up by the frame's
source address. A further address has none, so its late frame was delivered behind newer ones. The lookup now uses the VMs that may send from
that address. For an address that several VMs list, see [bugs/k5-shared-address-reordered.md](bugs/k5-shared-address-reordered.md).
