# A replica that runs through a snapshot restore hides it, and `export` prints the backup

Status: fixed. Severity 2. Found by an independent model tester of the fix that recognizes a restored snapshot.

**Observed:** a replica was cut off from etcd and missed a new VM. After a restore, `export` exited 0 without that VM, also on a replica that started later.

**Cause:** a replica compared etcd's index offset only at its start. After a store failure it saved the lower offset without a comparison.

**Fix:** it also compares at the first read after each store failure. It then needs three heartbeats of another replica, not two, to trust that replica's hosts,
because the first may predate the restore.

**Cost:** four more etcd requests after a store failure. After a restore, a dead host blocks `export`, `sync` and higher stages on running replicas too.

**Test:** `tests/regression/control/surviving-replica-hides-snapshot-restore.py`.
