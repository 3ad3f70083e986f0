# The control plane at 5,000 hosts

## Problem

At 5,000 hosts with one network on all of them, every reconnect sent a snapshot (4 GB in all). A change to two hosts waited in one queue
behind changes for 5,000. Each commit of confirmations visited every session. `sampled-path-checks.md` and `state-deltas.md` cover two further costs.

## How it was measured

`tests/control/measure_scale.py` runs etcd, the controllers, the mock hosts and the load generator. All of them shared **four CPUs** of a 32-core
machine whose load average was 35 to 130. Each figure is from one run unless it has a range. Counts and CPU seconds are more reliable than times.

Three replicas and 5,000 mocks need about six CPUs (see the limits below), so those runs are saturated. `--one-replica` runs one controller with the whole
inventory and its third of the hosts, which fits. It leaves out the conflicts between replicas. **No run had three replicas and enough CPUs.**

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| What a host lacks | A journal of the changed keys of each network. The delta from any recent revision is a function of the journal and the inventory, so live updates and reconnects share one mechanism | A digest for each network needs no history, but one change to the spanning network would resend all of it. Keeping a disconnected host's session does not survive a change of replica |
| When a host may resume | If the store has the same history ID for its revision. The host checks that the delta is for the tables that it still holds | Resuming hosts of 0.4.0, which can neither check that nor drop former peers |
| The hosts that a host has been sent | A bitmap, 625 bytes | A hash set took about 40 KB for each session |
| Order of updates | Four queues that take turns. A host that is served early is listed with its own revision, so a wait for it ends before the bulk round does | Strict priority could starve the spanning network. Rack relays were not built |
| Pace of bulk changes | One round in 500 ms. A round makes up at most 10 ms after a wait for etcd, so it slows when the replica is overloaded | A window of unacknowledged updates would take slow hosts for an overloaded replica. It was not built |
| Dashboard | The controller groups, zooms and searches | A sparse matrix still has 500,000 pairs at 100 active peers a host |

The price of the 10 ms is that a round also slows if etcd's round trip is always longer than that.

## Each change's gain

Three replicas on four CPUs, 246,000 VMs, 200 changes/s of which 8 are in the spanning network.

| Build | Done of 1,600 | Small networks, median and p99 ms | With a stage change: done of 2,000, p99 ms | 2,000 new VMs, s |
|---|---|---|---|---|
| 95fade1d | 883 | 3,003; 4,699 | 1,142; 5,407 | 11.7 |
| Journal and four queues | 1,463 to 1,600 | 434 to 642; 917 to 1,502 | 1,626; 2,600 | 7.8 |
| Fewer traversals of the fleet for each tick and commit | 1,414 | 919; 1,737 | 1,517; 3,345 | 7.8 |
| Rounds make up 10 ms, not 100 | 1,600 | 219; 535 | 2,000; 1,567 | 5.4 |
| Waits pause longer, at 300,000 VMs | | | 1,735; 2,972 | 8.6 |

The guess that the traversals were the bottleneck was wrong. They were about 8% of all samples, and removing some showed no gain beyond the noise.
An idle fleet's `rollback switched` fell from 1.6 to 1.25 s over the first two changes. The gain of the last row is not shown either.
Nearly half of all samples are in gRPC's threads and their system calls.

| | 95fade1d | Now |
|---|---|---|
| All hosts reconnect, bytes | 4,157 MB | 3.8 MB, or 14 MB with the 750 changes made meanwhile |
| The same, controllers' CPU s | 70 | 37 to 57 |
| The same, slowest commit of an edit | not measured; 97 of 750 edits were made | 0.8 to 0.9 s; all 750 |
| Dashboard without telemetry, bytes and CPU s | 2,069,127; 0.5 | 67,241; 0.15 |
| `rollout plan`, CPU s | 9.8 | 3.1 |
| `export`, CPU s | 4.5 | 1.7 |

The matrix has a fixed size, so telemetry adds only the bounded lists of failures. That case was tested at 1,000 hosts, where the response is under 100 KB.

## Where the time goes

One replica with 1,667 of 5,000 hosts, 300,000 VMs, at 5969902d.

| Job | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| A change to a small network, ms | 6 | 24 | 51 | 75 | 111 |
| The same during a stage change | 6 | 23 | 52 | 210 | 346 |
| A change to the spanning network, ms | 290 | 529 | 574 | 599 | 599 |
| The same during a stage change | 290 | 528 | 564 | 946 | 946 |
| `legacy` to `switched` under that load, s | 0.58 | 0.81 | 0.94 | | 0.98 |
| 2,000 new VMs: those in small networks, s (three runs) | 0.3 | 0.7 to 1.2 | 1.4 to 2.1 | | 1.5 to 2.3 |
| The same: those in the spanning network | 0.3 | 1.5 to 2.3 | 1.8 to 2.6 | | 1.9 to 2.7 |
| All hosts reconnect, s | 0.1 | 3.0 | 5.3 | | 6.0 |
| First join, with snapshots, s | | 11.8 | 16.3 | | 16.9 |

The limits are counted as follows. A small change needs two etcd transactions, the commit and the replica's progress, of 3 ms each (`change-cost.md`).
One message to each host takes 0.29 s at the 5,700 a second that gRPC's poller sustains, and the stage change needs two. A handshake's cryptography takes the
controller 0.24 ms by `openssl speed`, which for 1,667 hosts on four CPUs is 0.1 s.

| Phase, in seconds | Wall | Controller CPU | Its threads' wait for a CPU | etcd CPU | etcd fsync | Mocks' CPU | Generator's CPU |
|---|---|---|---|---|---|---|---|
| 200 changes/s | 10.1 | 12.4 | 19.4 | 2.8 | 1.7 | 6.6 | 2.5 |
| With a stage change | 12.2 | 15.2 | 23.1 | 3.6 | 2.1 | 7.9 | 3.1 |
| 2,000 new VMs, with the generator's 256 handshakes | 6.6 | 6.6 | 1.4 | 1.0 | 0.2 | 1.8 | 3.5 |
| Reconnect, with 50 changes/s | 16.2 | 19.9 | 29.0 | 3.3 | 1.7 | 16.0 | 1.6 |

Sending is part of the CPU time, because all traffic is on loopback. All in, a message costs the controller 0.4 ms and a mock 0.2 ms.
Two rounds a second to 5,000 hosts therefore take six CPUs.

The last ones were last for these reasons:

- A spanning change waits for its round, by design.
- During a stage change, the slowest commit took 194 ms. The likely cause is the command's MTU check of all VMs, which runs on the decision thread.
- The burst is limited by the synchronous operator API. The decision thread had 20% of the controller's samples, and most others were in gRPC's threads.
- A reconnect is limited by TLS. Much of a handshake's time is OpenSSL 3.0 decoding keys and certificates, and the mocks compete for the same CPUs.

## What breaks first at 10,000 hosts

One replica with 3,334 hosts and 990,000 VMs, while other jobs used the same four CPUs. Nothing failed, and every change was made.

1. **Spanning changes miss 1 s**, with a p99 of 2.0 s. Even at the sender's full rate a round takes 0.58 s. More replicas shorten it.
2. **A stage change stops commits for 1.5 s**, probably in the MTU check, and small changes then have a p99 of 1.9 s, against 0.35 s without one.
3. **A reconnect delays a commit by 2.5 s**, although it sends only 7 MB.
4. `apply` takes 36 s, half of it in the client. `export` takes 11 s, and holds the state's lock for part of that.

The replica's peak memory was 2.8 GB, and 3.6 GB with the export. The dashboard had 74 KB.

## Still in the way

- The MTU check of a stage change should leave the decision thread.
- The operator API should use gRPC's callback interface, so that a waiting call needs no thread.
- Handshakes share gRPC's poller with etcd's answers. TLS session tickets or a paced acceptor would protect edits.
- A finished move settles only once every host of its network has saved its *latest* revision. By the code, steady changes to a spanning network postpone that. It was not measured.
