# The store: a log in etcd, and no leader

## Problem

Several controllers must agree on the inventory and on every host's stage, and stay right when one is
paused, cut off or believes that it leads. `apply` must be all-or-nothing for 35,000 VMs. etcd accepts
128 operations and 1.5 MiB in a transaction by default; the target inventory has 58,500 entries and
encodes to a few MiB.

## Options

Only the last was built. The others were rejected on these figures, not on measurements.

| Option | Why not |
|---|---|
| One key for each entry | A first apply is 458 transactions, so readers see half an inventory. It needs generations on top, and then a one-VM change and a full apply take different paths |
| Entries hashed into up to 127 keys | Fits the operation limit, but not the size limit, and each small change rewrites a bucket |
| The whole state in chunks, swapped by one pointer | Megabytes for each new VM and each batch of confirmations |
| A leader elected by an etcd lease | A paused leader still needs every write fenced, and with fencing the election adds only a failover delay |
| **A log of decisions, appended by compare-and-swap on a head key** | Chosen. One path for all sizes: a large entry is staged as chunks that nothing refers to until the append |

The head holds a random token beside the sequence number. A restored etcd reuses both its own revisions
and our sequence numbers, so comparing either would let a decision from the lost history commit.

The watch on the head only wakes the replica, which then reads with a linearizable transaction, and it
polls every 500 ms anyway. That costs one round trip for each change. In return there is no watch state
to repair after a compaction, a restore or a member's failure, and the same read is the barrier that
keeps a lagging replica from moving a host backward.

Who is connected, how far each host has got and its telemetry also go through etcd, under a lease. A
second channel between replicas would carry more telemetry, but needs addresses and credentials and can
be partitioned separately, which would make healthy hosts look lost.

## What failed

- **A large apply starved.** Planning and staging take a few hundred milliseconds, so against a replica
  that commits continuously it lost every race: no success in 60 s. A slow decision that has lost twice
  now publishes a key that asks the others to wait, for at most 3 s. With it the same test takes under
  6 s in all. The key is advice; safety still rests on the comparison.
- **A controller started before etcd never became ready**, in 11 of 53 test starts, once it no longer
  listened before reading the store. A gRPC call on a failed channel returns without polling, and
  nothing else polled. The server's threads had hidden that. The client now waits on the channel.
- **`status` failed during an election**, and a replica that had not read the store reported an empty
  fleet. The restore test found both.
- **Reading stages back was not enough for a restore.** The old inventory would have removed every VM
  created since the backup. Hosts now report their table revision, and tables are withheld until the
  operator applies the current file. Rebuilding the inventory from the hosts' tables would need no
  operator, but has to merge views of different ages; it was not built.
- **Readback trusted the assignment that a host had applied**, not the one on its disk. With a full disk
  in the middle of a rollback, the others passed the barrier after a restore. A host that is read back
  now counts as one stage wider on each side until it confirms.

## Speed

1,000 mock hosts in one process, three controllers and three etcd members on one 32-vCPU machine that
other work kept at a load of 37 to 60. The variants ran in turn, three times each. Wall times moved by
more than any difference between variants, so the table gives user CPU time.

| Variant | Each controller, for all hosts to rejoin (s) | All controllers, for one VM on the 1,000-host network (ms) |
|---|---|---|
| Reference | 3.2, 3.4, 3.0 | 246, 273, 258 |
| With Abseil's deadlock detection left on | 3.0, 3.2, 3.3 | 236, 262, 291 |
| With 64 presence keys for each replica instead of 8 | 2.7, 3.1, 3.7 | 216, 247, 331 |
| With a decision drafted on every pass | 3.1, 3.6, 3.6 | 272, 258, 338 |
| Plus encoded tables kept between passes and the presence map built on demand (current) | 2.1, 2.1, 2.1 | 222, 236, 232 |

The first three changes went in together, with the same change to deadlock detection in the mock, and
the median for a new VM fell from 190 to 89 ms. Taken apart, none has a gain that stands out from the
noise, so the guess that the controller's lock contention caused it was wrong; the mock or the machine's
load did. The last row is real: hosts rejoin a few in each pass, and each pass had encoded the spanning
network again. Its two parts were not measured separately. In the profile, what remains is mostly TLS
handshakes and gRPC's cost for each message.

## A crash while etcd stops

A controller aborted once while a TLS etcd shut down; 48 more controller runs did not repeat it. The
assertion pointed to gRPC 1.51's retry filter, which assumes that trailers have `grpc-status`. A scripted
server that omits it gives the same assertion every time. Streams that end in `DATA` or `RST_STREAM` do
not. The client retries by itself, so the filter is off.

## What breaks first at 10,000 hosts

On paper. A network that spans the fleet makes each snapshot about 800 KB, or 8 GB for a full reconnect,
and each new VM on it 10,000 messages. Telemetry lists every active peer, so it grows with the square of
the fleet and would lag by minutes at the relay's rate limit. Each decision copies and compares all host
records, which would take several milliseconds.
