# When a move may withdraw the old host

This describes the design up to 3593251. [moves.md](moves.md) replaced it.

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

At first nothing on the wire told a relayed frame from a direct one. If the source was moving onto the old
host, only timeouts and local knowledge could tell. Relay marks, below, replaced those.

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

## Relay marks

At 4053159 three of 20,000 seeds lost a frame with no excuse, and five of 30,000 failed with
`--seed 500000 --faults stage,move,stall,delay,mtu,fleet-control-loss,pause,partition`.

| Seed | Cause | Wrong |
|---|---|---|
| 401607, 500342, 504088, 510663, 528967 | In a swap, the new host refused direct frames for 2 s because they could be late relays | Product |
| 403218 | In a swap, the old host dropped relays that could pass for direct frames | Product |
| 400512 | A drain held the frame, and its host then paused for 8.7 s. The checker looked for the move only in the last 5.8 s | Checker |
| 520326 | Control loss took 18 probes in a row, so the MTU search ended at 1,381 instead of 1,391. The move was incidental | Product: now 36 |

| Option | Verdict |
|---|---|
| The controller keeps interacting moves apart | Not built. Relaying begins when the hypervisor moves the guest, so whole migrations would have to be serialized |
| A Geneve option or a trailer | Not built. A frame that fit the first hop could be refused on the second |
| One reserved bit | Not built. It cannot order relays from the two hosts of a moving source, which take different workers |
| The origin host, in 14 reserved bits (016890e) | Same size, and ignored by earlier releases. But both RFCs forbid it, and the lab's wire check failed every move |
| **The origin host, in an alias of the destination MAC** | Same size and conforming. The receiver must announce it, and cannot hand over to 0.1.0 during the move |

The marks removed the 2 s refusal, the 3.4 s limit on relays and the test for a slow drain. The source's
own fence cannot judge a relayed frame: a backlog may be relayed long after its source has moved without
a fault. So the new host keeps the newest origin for each source and lane.

Broadcasts held for either host were dropped at the withdrawal, also for the VMs that stayed. They now
become directed copies when the move begins, and need no rule of their own.

Found next:

| Found | Fix |
|---|---|
| A marked too-big reply fenced the VM in whose name it was sent, which had not left yet | Replies set no fence |
| A sender cut off from the controllers lost 10,800 frames through a healthy old host that was withdrawn for another sender's stall | Withdraw only when every sender has drained or stalled. The others end their drains after 4.6 s |
| Relays were refused after a withdrawal or a fence although nothing had passed them | Record direct frames by source and lane, for 7 s after the withdrawal too |
| An overdue relay flush, a resumed old host and a withdrawn one dropped young frames | They send them, and the new host decides |

The simulation now excuses a late frame only from an age of 3 s, and no longer skips a sender that is merely late.
A host that restarts on a disk from before a move's end still needs that excuse: without it, 32 of 50,000 seeds failed,
and it covers 26 of them.

An old host that waits for the new one to announce marks waited for ever in one of 25,000 seeds. It asked in
its idle session's target format, which its build had lost in a handover.

A restarted old host took a vhost-user guest that had not reconnected yet for departed, and relayed 264 frames
that the guest then read after later ones. A detach now counts only if the process has seen the guest attached.

## Restarts around a withdrawal

Eight seeds lost a frame with no excuse at 732c6d6. "Mix A" is
`--faults stage,move,stall,delay,pause,handover,kill,partition`.

| Seeds | Cause | Wrong |
|---|---|---|
| 2014201, 2036710, 7122705; 3006949 with mix A | The new host restarted after its withdrawal, and could not resolve the aliases of an old host that had yet to apply its own. It dropped all frames from that host's VMs | Product: it now searches its local VMs for the digest |
| 2047248, 7122835 | The same for a relay that had spent 8 s or more in a paused old host. It is rightly refused, but was counted as from an unknown source | Product: now counted as late |
| 2112660 with `--faults stage,move,stall,delay,mtu,fleet-control-loss,pause,partition` | The holder paused for 10 s, and then the destination's host. The limit of 15 s included the first pause | Checker |
| 3003648 with mix A | See below | Product, open |

Seed 695 then showed that a handover made an old host forget its guest's detach. Until the new host asked for a
flush, frames joined the backlog, and were later refused behind that host's earlier direct ones. The
handover state now carries the detach.

The lab's checker did not excuse a broadcast that a paused old host relayed late in a swap. Each host
relays a copy to the other, so it found no last hop.

### Open

These seeds failed among 25,000 with all faults (from 8000000) and 30,000 with mix A
(10,000 from 3000000, 20,000 from 8100000). The checker excuses none. Replay them at 732c6d6: later changes
shifted their timing.

| Seed | Cause | Possible fix, not tried |
|---|---|---|
| 3003648, mix A | A partition stalled the destination's drain. Its withdrawal released the frames on the source's old host, where they waited for an MTU search at 29 ms per round trip. That host was withdrawn 307 ms later and dropped 133 frames | Measure the path to the new host during the drain |
| 8000836 | A sender restarted on a stale disk and went back to the old host. The new host had seen its direct frames, and refused a relay that was 17 ms old | Record the sender's incarnation with its direct frames |
| 8111625, mix A | The old host learned of a forced move after the guest had left, so it took the guest for not yet reconnected. The new host lacked the move for 10 s, and the backlog expired | None without the new host's report |

Seed 1021457 still fails, for the same cause as 8000836. The excuse for late frames still accepts a slow or lossy path without an outage.

Two more from those runs are fixed. In 8109052 the new host crashed after a sender had begun to send directly, and then
delivered an older relayed frame. Refusing all relays after a restart would lose the frames of an ordinary crash, so the
new host records only the senders that gave up their drain, in its runtime directory. In 8019152 an audit took its
receipts for incomplete after the receiver's restart, although they contained the sender's digest.
