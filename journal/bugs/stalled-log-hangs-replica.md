# A replica whose decision thread blocks, as on a stalled log, keeps its hosts indefinitely

Status: open. Severity 3. Found by an independent model tester of resource exhaustion.

**Trigger:** one ordinary fault on one of two replicas. The process that reads replica 0's standard error (journald, a container
runtime) stalls, and ordinary edits fill the pipe. The script uses a pipe of 4 KiB, which 53 edits fill. Then
`overlayctl vm add --wait` runs through the healthy replica 1.

**Observed:** in 3 of 3 runs the host stayed on replica 0 for the whole 40 s, never got the VM's port, and the command exited 4 with
`h1 (unconfirmed): has not applied revision 56`. Nothing ends that state: the replica's hosts get no tables, stage or
rollback, and they count as connected, so the message points at the host and not at the replica.

**Cause:** the log sink is synchronous (`src/common/program.cc:52`), and the decision thread logs each audit event
(`src/controller/replica.cc:319`). Every sign of a replica's life comes from another thread: gRPC answers the hosts' HTTP/2 pings,
which are their only test after the first message (`src/daemon/controller_client.cc`), and `EphemeralStore`'s writer renews the etcd
lease. `ReplicaHeartbeat.count` does stop, but nothing reads it.

**Test:** `tests/regression/stress/stalled-log-hangs-replica.py`, an expected failure.
