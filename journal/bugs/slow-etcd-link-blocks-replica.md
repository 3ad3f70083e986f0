# A replica never starts if one log entry takes over 2 s to read from etcd

Status: open. Severity 3. Found by an independent model tester of the operator's tools.

**Trigger:** 100,000 VMs, and 20 Mbit/s between the replica and etcd.

**Cause:** `ChangeLog::read_entry` (src/store/change_log.cc) reads all chunks in one request, under `kRequestTimeout` of 2 s, and each retry starts over.

**Test:** `tests/regression/operator/slow-etcd-link-blocks-replica.py`, an expected failure.
