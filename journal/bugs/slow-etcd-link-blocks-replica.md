# A replica never starts if one log entry takes over 2 s to read from etcd

Status: fixed. Severity 3. Found by an independent model tester of the operator's tools.

**Trigger:** 100,000 VMs, and 20 Mbit/s between the replica and etcd.

**Cause:** `ChangeLog::read_entry` (src/store/change_log.cc) reads all chunks in one request, under `kRequestTimeout` of 2 s, and each retry starts over.

**Fix:** each chunk has its own request. After a failed read, and for a checkpoint, the log is read in pages of about 1 MiB, because
many small entries had the same limit.

**Cost:** one round trip for each MiB, and for every four entries of the first read after a failure. A link still needs about 5 Mbit/s, as writes do.

**Test:** `tests/regression/operator/slow-etcd-link-blocks-replica.py`, and `tests/control/test_restore.py`.
