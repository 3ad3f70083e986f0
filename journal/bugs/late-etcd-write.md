# A 3.5 s pause of one etcd member leaves a host's presence wrong for good, and `--wait` then lies

Status: open. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** one etcd member of three stalls for over 2 s (SIGSTOP for 3.5 s) while a replica writes a presence
shard to it, and that shard changes again during the stall. In the script, two hosts of one shard lose their
connection 100 ms apart. With 400 hosts, about 25 of each replica's hosts share a shard.

**Observed:** the second host is `connected` in `status` 15 s later, and is credited with every later revision.
`vm set-tags source9 66 --wait` exits 0, `status` shows the host at revision 2 while its `overlayd` has 1, and 50
of 50 frames that the new tag denies are delivered.

**Cause:** `EphemeralStore::write_dirty_keys` (src/store/ephemeral_store.cc:161) sends unconditional puts.
`EtcdClient::call_member` gives a request up after 2 s and repeats it on the next member, where newer values
follow. The stalled member then proposes the first copy, which overwrites the newer value. etcd's API
guarantees leave the outcome of a timed-out request open. Nothing repairs the key: `set_values` (line 47) compares
only with the local copy, and `on_events` compares own keys only in a snapshot. So the value stays until another
host of that shard and replica joins or leaves, or the watch restarts.

**Test:** `tests/regression/control/late-etcd-write.py`, an expected failure.
