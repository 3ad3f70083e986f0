# Releasing leases

## Problem

Closing a format took 5.1 s from the last grant even when every peer was answering, and a host that
crashed and returned on a build without Geneve was dark for as long.

## Whom to ask

| Option | Outcome |
|---|---|
| Every peer | At 1,000 hosts one is always down, and would cost the full wait every time. Kept only for the 5.1 s after the record was lost, and only up to 16 pairs of a worker and a peer: a fleet that starts as a whole would otherwise exchange a million requests |
| The holders, from memory | Does not survive the crash, which is the case that matters |
| The holders, from the runtime record | Chosen. An entry holds an expiry with a second of slack, so it is written once a second |

The first guess was that the time after a lost record did not matter. But the lab, like an operator
trying the product, changes stages two seconds after the first start.

The first limit was 64 peers, with requests repeated after 1 ms. At a cold start of 32 hosts with four
workers, 556,000 requests in 3 s overflowed the lab's fabric and no lease was granted. The limit now counts
workers, a worker has at most 32 requests outstanding, and a silent holder gets 20 ms, doubling.

One race remains in that time. A peer that holds a lease from before the reboot, is absent from the
tables when the format closes, and returns to them within 3 s without having dropped this host, is not asked.

## The exchange

One message would do, but a replay of it would void a later lease. The holder's cookie makes the
revocation idempotent, and leaves the holder without state or timers. `model/leases.pml` fails without
each of: the record, the nonce, voiding a grant in flight, and the drain.

A holder counts a fenced path as drained. Its frames would then arrive in a closed format, so the
receiver also waits until its own fence is older than the packet lifetime.

## The start gate

The frames in flight must land before the host is live, so the holders' markers must be answered in a
format that the build lacks. The gate therefore runs ordinary engines with a codec that knows only the
control header, and then passes its sockets on as a handover does. The witness check shares them, which
removed a second control stack.

The old wait had a second job that was easy to miss: it let the previous process's own Geneve frames
leave the underlay before VXLAN frames followed. The gate now drains those too. Draining toward every
peer that a lane was ever recorded for would again wait for hosts that are long dead, so the record also
holds the leases that this host obtained.

## Figures

`bench/lifecycle --previous-release`, three alternating rounds, 12 hosts, on a machine at a load average of
40 to 90, before the requests were paced. Medians in milliseconds; 1,000 hosts were not measured.

| Event | 0.2.0 | With the release |
|---|---|---|
| Start of `overlayd-vxlan` after a crash | 5,136 | 64, of which the gate is about 11 |
| Rollback to `legacy` | 5,509 | 330 |
| `contracted`, commanded 3 s after the switch | 2,242 | 515 |
| Restart | 69 | 56 |
| Restart with hung controllers | 542 | 64 |
