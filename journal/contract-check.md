# Checking every pair before a format is given up

## Problem

With UDP 6081 filtered into a host, `stage contracted` exited 0 and cut that host off, and `finalize`
passed. The barriers asked whether hosts had confirmed a stage, never whether their paths carried the format.

## Options

| Option | Why not |
|---|---|
| Refuse while telemetry shows a fallback | Misses idle pairs, which at 9,000 small networks are most pairs. Kept as a first, free test |
| Probe when the command is given | `stage contracted` can be given at `legacy` and take effect days later. Waves and new hosts bypass it |
| Hosts probe idle peers all the time | An idle pair would no longer be free: 999 probes for each host and interval, for weeks |
| A barrier in the rollout, opened by a probe of every pair | Chosen. `finalize` is one transaction, so it probes at the command |

One lane for each pair shows that the port is open, and a silent one is repeated on all 16 so that a dead
underlay path does not hold the fleet. The check stops at 256 confirmed failures, which is enough to name a
rack. Witnesses count as peers, because a spare host shares no network yet. The result is not stored: a
replica that dies during a check costs a repeat, and a stored one would go stale.

The price is that an absent host now blocks `contracted` and `finalize` even if it has confirmed, and that
both take time in proportion to the pairs.

## The first version did not scale

It reused preflight's probe, which measures the MTU, on one lane and 8,192 pairs at a time. Mock hosts
answer that for free. With 1,000 real hosts on 78 machines and a network that spans them, `stage contracted`
did not finish in 60 s: two pairs fell back under the load, and each failure started all 999,000 again.

The gate needs to know only that the port is open. Each host now sends one marker to each peer, all hosts
at once, and returns the silent addresses. A marker was chosen over a lease request because a grant is
written to the runtime record at both ends. A repeat within a minute tests only what has not passed. In
`thousand-local.toml`, with all 1,000 hosts on 32 cores, `legacy` to `contracted` took 9.7 s in one run. The
check's own share was not timed.

## Rollback is the same problem

With UDP 4789 filtered, `rollback legacy --wait` exited 0 and cut the pair off. The gate now guards every
step that leaves a host one format to send or accept, which the stage table gives without naming a stage.

| Option | Why not |
|---|---|
| Let an `expanded` pair fall back to Geneve | `expanded` would no longer promise that nobody sends Geneve, and `legacy` still needs the gate |
| Check beside the step, and undo it on failure | Saves the check's time, and stalls the pair for a second or two |
| Skip pairs that were heard lately | At `switched` no pair uses VXLAN |
| Reuse a recent check for `finalize` | The step cannot be undone |

A rollback is an emergency measure, so it differs in three ways. Hosts pass one by one. A pair that is
silent in both formats passes, because the step does it no harm. And `--force` exists.

The first draft let absent hosts pass. After a restart of the controllers every host is absent for a moment,
which would have released a rollback that was rightly blocked.

The markers became echoes, a message type of their own. A marker's reply may take either format, so each
pair needed two exchanges, and it created receiver state and prompted a stage notice. An echo returns in its
own format, so one end of each pair asks. Commands no longer list addresses, which were 4 MB through etcd at
1,000 hosts, and the gate no longer waits for the 100 ms tick at either end.

The first version tested every pair before a rollback, on three source ports, and waited for all results.
With one of four underlay paths dead, some pairs went to the full probe: a rollback of `endurance.toml` took
13.4 s at 20 hosts, and over 60 s at 1,000. In `thousand.toml` it took 3.2 s, and the fixed rate and timeout
made the slowest machine send 163,000 echoes where others sent 52,000, which delayed its tenants' frames. Now:

- A host asks its active peers and about 32 others, which finds any filter at a host or a rack. In a network
  of 64 hosts or more, a filter on one idle pair can be missed until that pair has traffic.
- Replies clock the requests, and the timeout follows the slowest reply.
- A peer that is silent in both formats is given up after two timeouts. One that answers only in Geneve is
  asked on all 16 ports.
- After 400 ms the hosts that have passed proceed without the others.

In one run at 1,000 hosts the two rollbacks then took 1.8 and 1.9 s, `legacy` to `contracted` 5.0 s and `finalize` 1.8 s,
all over the goal of 1 s. Beside the flood of `endurance.toml` a rollback took 17 s, with few hosts passing in each round.
The 400 ms now double for the hosts that remain. That change has not been measured at this size.

Two more costs were removed. Neither has been timed alone at this size.

| Cost | Change |
|---|---|
| A command and a result for each host, written and deleted, were 4,000 etcd operations in transactions of 128 | Hosts with the same command share a key, and each replica reports the empty results in one |
| A window of 48 peers took 21 round trips for 1,000 | A reply within 60 ms raises it by one, up to 192, and a later one lowers it. In virtual time, 1,000 peers at 22 ms take under 250 ms |

## Naming the cause

The health gate listed the hosts that reported fallbacks, which are the healthy senders. Failing pairs are
now covered greedily by racks and hosts in which most observed pairs fail. Destinations come first: a
single canary that fails toward two racks has few pairs that would clear it.

The first version counted fallbacks from the counters and located them from the peer lists. With 1,000
hosts the lists arrive seconds later, and the browser test got a pause with no location. Both now come from
the lists, and a host's first failure passes the telemetry queue.
