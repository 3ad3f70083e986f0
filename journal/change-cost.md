# What a VM change costs

## Problem

A change copied the rollout twice, took an etcd transaction of its own, visited every session and rebuilt
every host's presence, so the rate fell with the size of the fleet.

## Changes

| Change | Why |
|---|---|
| A decision copies the rollout and the plan only when it edits them | Both grow with the fleet |
| Edits of different VMs share a transaction | Applying them speculatively would need an undo. Planning each on the committed state and validating the union needs none |
| Updates visit the affected hosts and their witnesses | |
| Presence lists only the hosts that lag | More shards would still have rewritten about 100 hosts for each one that moved |
| Four threads write the updates, and changes accumulate for up to 35 ms after a large one | gRPC sends in the caller's thread: 20 ms for 333 hosts |
| The last 30,000 requests are remembered, not 256 | At 500 a second, a repeat after half a second would have been applied twice |

They were not measured one by one: on the shared machine, one build gave 170 to 290 changes a second.

## Results

Release 0.2.0 and a76ea5f alternated on one 32-vCPU VM, with the driver of docs/controller.md. In the first
pair of runs the VM waited for its host's CPUs for about 300 s.

| Case | 0.2.0, changes/s | Now, changes/s | Now, p99 ms |
|---|---|---|---|
| 1,000 hosts, small networks, 500 offered | 49, 230, 237 | 493, 497, 498 | 133, 41, 44 |
| 1,000 hosts, spanning, 500 offered | 49, 153, 154 | 485, 485, 488 | 373, 314, 292 |
| 10,000 hosts, small, 200 offered (first pair only) | 34 | 179 | 1,159 |
| 10,000 hosts, small, closed loop (first pair only) | 32 | 786 | |

An earlier run of the same controller code at 10,000 hosts, with enough CPU, did 199 with a p99 of 59 ms.

## The spanning network

Its p99 was about 300 ms, and at 10,000 hosts it did 55 to 98 changes a second.

| Change | Why |
|---|---|
| The caller's thread lists the affected hosts | Freeing 1,000 names that the decision thread had allocated was 7% of all samples |
| A batch of VM edits commits without reading the log first, and a replica ignores its own head | The comparison proves the state current. It halves the round trips of a pass |
| Updates that only inform a witness wait up to 500 ms under load | At 10,000 hosts there are four for each affected host. A controller that dies in that time leaves those witnesses behind until they join another |
| Updates leave at 10,000 a second, in place of a burst and a pause | See below |

| Case, on an otherwise idle VM | Before, at c6013e6 | After, at 34712ee |
|---|---|---|
| 1,000 hosts, small networks, p99 in ms | 41, 43, 50 | 35, 38, 41 |
| 1,000 hosts, spanning, p99 in ms | 258, 277, 287 | 226, 278, 306 |
| The same through all three controllers | 446, 467, 491 | 253, 339, 371 |
| 1,000 hosts, closed loop, changes/s | 1,483, 1,646, 1,647 | 2,146, 2,217, 2,232 |
| 10,000 hosts, 220 offered for 15 s, changes/s (one run) | | 220 small, 197 spanning |

The two columns come from different VMs, and the changes were not measured one by one. The first version sent
the witnesses nothing, and did 218 changes a second in the last row's spanning network; two tests caught that.

## Why the p99 did not move

The spanning network's p99 stayed. The guess that the decision thread was the limit was wrong: the latency
is the same at 150 and at 500 changes a second. Timers showed a transaction with etcd taking 14 ms, not 3, while
hosts' replies arrived. gRPC 1.51's `epoll1` engine has one queue for all connections and passes it to another
thread for each event, and a change crosses it about six times.

Pacing avoids the queue only while the machine handles 10,000 events a second. On the development machine, under
other load, the best runs had a p99 of 133 and 147 ms with pacing and 400 ms without, and the worst ran over 2 s either way.
5,000 and 6,700 a second gave 270 and 217 ms at best. `GRPC_POLL_STRATEGY=poll` kept etcd at 4 to 8 ms, but its best p99 was
258 ms.

## One traversal instead of two

A change waited for the running round of updates, and then for its own. Hosts now take turns in one queue, and an update is
encoded at its host's turn. The guess was that this alone would give 140 ms. It gave nothing: at 10,000 updates a second for each
replica, the replies saturated the poller, and a commit took 65 ms. With one traversal, a lower rate costs half as much as before.

| Updates/s for each replica | Mean commit, ms | p99, ms, three runs |
|---|---|---|
| 10,000 | 64-65 | 255, 256, 260 |
| 6,700 | 12-24 | 163, 178, 195 |
| 5,000 | 7-9 | 177, 179, 181 |
| 3,300 | 8 | 222, 224, 225 |

5,700 was chosen, for its distance from saturation. The price is that a stage change takes 25 ms longer to reach a replica's 333 hosts.
Then d69d6b2 and the new code alternated on one idle 32-vCPU VM:

| 1,000 hosts, p99 in ms | Before | After |
|---|---|---|
| Small networks | 35, 36, 36 | 37, 37, 41 |
| Spanning | 205, 220, 241 | 181, 183, 185 |
| The same through all three controllers | 259, 284, 298 | 232, 243, 252 |

At 10,000 hosts, witnesses now alternate with affected hosts, and one run did 214 of 220 changes a second in the spanning network.
On a VM that waited 10 to 130 s for its host's CPUs, the old code and the queue at 10,000 a second both had a p99 of 0.3 to 1.8 s.

Still missed: 200 ms through all three controllers, probably because their transactions conflict. Not tried: clocking the updates by the hosts'
replies, which would adapt the rate to the machine, and more than three replicas.
