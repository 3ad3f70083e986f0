# A replica whose decision thread blocks, as on a stalled log, keeps its hosts indefinitely

Status: fixed. Severity 3. Found by an independent model tester of resource exhaustion.

**Trigger:** one ordinary fault on one of two replicas. The process that reads replica 0's standard error (journald, a container
runtime) stalls, and ordinary edits fill the pipe. The script uses a pipe of 4 KiB, which 53 edits fill. Then
`overlayctl vm add --wait` runs through the healthy replica 1.

**Observed:** in 3 of 3 runs the host stayed on replica 0 for the whole 40 s, never got the VM's port, and the command exited 4 with
`h1 (unconfirmed): has not applied revision 56`. Nothing ends that state: the replica's hosts get no tables, stage or
rollback, and they count as connected, so the message points at the host and not at the replica.

**Cause:** the decision thread wrote its log lines itself, while other threads kept the replica's connections
and lease alive.

**Fix:** the controller logs through a queue of 8,192 lines, which drops the oldest when it is full.

**Wrong guesses and remaining gaps:** there is no watchdog, because a large `apply` can keep the thread busy
for as long as a useful limit. `overlayd` still logs synchronously.

**Cost:** a crash loses the lines that are still queued. The audit log in etcd is not affected.

**Test:** `tests/regression/stress/stalled-log-hangs-replica.py`.
