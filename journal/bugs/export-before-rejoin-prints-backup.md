# Right after a restore, `export` prints the backup and a new `sync` writes it

Status: fixed for the documented restore, from a snapshot. Severity 2. Found while fixing other restore bugs.

**Observed:** with controllers that restarted with etcd, `export` exited 0 and lacked a VM, 0.5 s before that VM's host rejoined.

**Cause:** only a Hello reveals such a restore, and the request did not wait for the hosts' backoff.

**Fix:** for 3 s after a replica has loaded the store, the request waits, and fails as soon as a host reveals a restore.

**Cost:** `export` and `sync` take up to 3 s longer after a controller's start, unless it started on an empty store that has been filled since.

**Fix if no such host rejoins:** an earlier entry argued that a restored store and an intact one give the replica the same input. They do not. Each
revision takes a Raft entry, so etcd's Raft index less its revision never falls, but `snapshot restore` keeps the revision and starts a new Raft log. Replicas save that
difference. One that starts on a lower one refuses `export` and `sync` until every managed host has rejoined or is evicted, or a recovery begins.

**Rejected:** waiting for the hosts that the store shows as connected. Those keys expire 5 s after etcd starts, also in a restored store. Waiting for every
host after every start would make one dead host block `export` in a fleet that was never restored.

**Cost:** one more key. After a snapshot restore, a dead host blocks `export` (not `--stale`) and `sync` until it is evicted, even if nothing was lost.

**Not recognized**, so that only the 3 s apply: a [copy of etcd's data directory](export-from-copied-store-prints-backup.md) without the replica's state, and an etcd that denies
the controller its status.

**Tests:** `export-before-rejoin-prints-backup.py` and `export-without-hosts-prints-backup.py` in `tests/regression/control`, and
`test_new_replica_gives_the_hosts_time_to_reveal_a_restore` in `tests/control/test_recovery.py`, and `tests/control/test_snapshot.py`.
