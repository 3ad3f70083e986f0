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

## Missed

The spanning network's p99 is about 300 ms, not 200. A run that varied the pause was starved of CPU and says
nothing. With 10,000 hosts the spanning network also updates up to 4,000 witnesses for each change; delaying
those would help, but widens the time in which a restored disk goes unnoticed.
