# A 3.5 s pause of one etcd member leaves a host's presence wrong for good, and `--wait` then lies

Status: fixed. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** one etcd member of three stalls for over 2 s (SIGSTOP for 3.5 s) while a replica writes a presence
shard to it, and that shard changes again during the stall. In the script, two hosts of one shard lose their
connection 100 ms apart. With 400 hosts, about 25 of each replica's hosts share a shard.

**Observed:** the second host is `connected` in `status` 15 s later, and is credited with every later revision.
`vm set-tags source9 66 --wait` exits 0, `status` shows the host at revision 2 while its `overlayd` has 1, and 50
of 50 frames that the new tag denies are delivered.

**Cause:** the ephemeral keys were written without a condition, and etcd may commit a request that has timed
out.

**Fix:** each transaction of a replica has a number, stores it in `replica/ID/sequence`, and writes only if no
equal or higher one is stored. That covers every ephemeral key, and deletions. The log's writes were guarded
already.

**Cost:** one more key in each ephemeral transaction. A full etcd now refuses a replica's deletions too.

**Test:** `tests/regression/control/late-etcd-write.py`, and `tests/control/test_restore.py`, which sends
recorded writes to etcd again and so needs no race.
