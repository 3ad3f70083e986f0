# When a move may withdraw the old host

## Problem

The old host relays frames until every sender has drained its lanes through it. Withdrawing it early
loses what it would have relayed. Withdrawing it late loses more: senders hold frames while they drain,
for at most 5 s.

## Rules tried

| Rule | Result |
|---|---|
| Skip any host that has been absent for 5 s | A sender cut off only from the controllers kept sending to the withdrawn host: 2,947 frames lost. A host is also absent for about 40 ms during a handover, and a move started then lost up to 5,800 |
| Wait for absent senders; withdraw an old host that has been absent for 5 s | A hung host stays connected for 7 s, so the VM was cut off for 11.7 s |
| Ping the old host; withdraw it if it is silent and a drain has stalled for 3.5 s | The VM is reachable after 3.7 s. But a partition between the old host and a sender, with both answering the controllers, stalled the drain for its whole length: 2,007 frames lost in 14 s |
| Also withdraw a running old host after 3.5 s, once all senders have saved the move | Fixed the partition, and broke `move-faults.toml` in one of two runs: 11 frames lost. Under 30% control loss a healthy drain took about 4 s, and the old host of a second move still held frames for the first |
| **A running old host gets 4.2 s, and 300 ms more after an earlier move in its network** | The partition ends after 4.4 s with no unexplained loss; `move-faults.toml` passed six of six runs |

The hold ends at 5 s, and those healthy drains took up to 4.1 s before the engine repeated its markers
faster (2.3 and 2.8 s since). A
sender that could fence the old host through the new one would need no controller and no timeout.

Ticks without an answer are counted instead of timed, so a paused controller does not blame the host.

## Backlogs on several workers (F14b)

An old host dropped the frames that other workers had to wait for, because each worker relays on its own
lanes. In 2,000 seeds of `--faults move,stall` the simulation excused 1,208 such frames. It now excuses none.

| Option | Verdict |
|---|---|
| Hand all backlogs to one worker | Not built. Every later relay and flush would have to follow to that worker |
| Relay strictly by time, and wait for a flush at each change of worker | Not built. Two interleaved backlogs would cost one round trip per frame |
| **Wait only at barriers and for frames 1.5 s older** | One round trip per barrier. Every worker always publishes its oldest time, so a paused one need not act |

## Frames that a move gives up

A frame inside a hung host cannot be delivered in order once newer ones have gone ahead, and the newer
ones cannot wait for ever. So receivers fence the old host, and count `drop_late_after_move`.

- **From the VM**, the fence is implicit: the first frame from the new host sets it. An explicit one
  would need an answer from every host of the network.
- **Toward the VM**, it is a request to the new host. An implicit one would drop the frames of a
  source that moves to a host that still sends through the old one.
- With fences, a drain can end after 4.6 s without a controller. That is the fence proposed above. The
  controller's earlier withdrawal stays, because older releases do not answer the request.

Nothing on the wire tells a relayed frame from a direct one, and no bit is free for it. If the source is
moving onto the old host, only timeouts and local knowledge can tell. That is the remaining way to reorder.

## What the narrower checker found

The simulation excused a moved VM's loss by a fault on any pair. It also called every host that an
abandoned move skipped "stale", which excused reordering for all moved VMs. Now only a pair on the frame's way
counts, and only a host that lacks that VM's move excuses reordering.

| Found | Fix |
|---|---|
| A resumed host applied the withdrawal before it read its sockets | Read first |
| Late relays passed for the source's own frames in a swap (5 of 4,000 seeds with pauses) | The old host drops them after 3.4 s; the new host refuses them if it knows that the source has not left |
| The same on a path with 1.95 s of delay | Refuse for 2 s after the withdrawal |
| A broadcast held since before the move reached the VM on both hosts | Drop it at the withdrawal |
| A flush skipped a silent peer in the call that listed it, and left frames queued | Drop after listing too |
| An overdue relay flush dropped the VM's new frames | Spare them on its new host |
| A withdrawal released the VM's frames without a new drain toward other moving VMs | Restart those drains |
| Frames that a withdrawal requeued escaped a running flush | Restart the flush |
| A flush took a host that it had never asked for silent | Ask it during the drain |
| A running old host was withdrawn milliseconds after the last sender had retargeted | The 300 ms start once all have saved |

Wrong guesses:

- "The drain is still running at the withdrawal" does not mean that it stalled: another move restarts it.
  That test dropped frames in 3 of 6,000 seeds, with no fault on their path.
- Sizing the 2 s refusal by the measured round trip failed, because only some lanes were slow.
- Deriving a network's member list in the middle of a table update cached a port that was about to go.

### Open

In 50,000 new seeds (10,000 each with all faults and with four mixes around `move`) four failed, before the
last two fixes: a move that reused the state of an earlier one between the same hosts, and a narrower and
longer 2 s refusal. The first 50,000 had 7 failures before their fixes. None failed with all faults enabled.

- A host that learned of a move late dropped young broadcasts for a paused host at the withdrawal. The
  checker has no excuse for that.
- A broadcast during a move got a second too-big signal that the size checker calls false. Not investigated.

At 4053159, 20,000 more seeds found no reordering and three losses that the checker does not excuse. Each
follows a withdrawal that gave up on an old host, with a pause, crashes or 1.95 s of delay just before.
Whether the product or the checker is wrong is not decided: `--seed 400512`, `--seed 401607`, and
`--seed 403218 --faults stage,move,stall,delay,mtu,fleet-control-loss`.
