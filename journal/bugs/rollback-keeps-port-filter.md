# After a rollback to 0.3.0, the table `bridge overlayd` blocks new guests

Status: fixed. Severity 2. Found by an independent model tester of adoption.

**How it showed:** a guest that started after the rollback got no frames, even after 0.3.0's `hand-back`, until the operator deleted the table.
Since [flush-unblocks-new-ports](flush-unblocks-new-ports.md), it also came back after `nft flush ruleset`.

**Cause:** release 0.3.0 does not know the table, so it neither adds a port to it nor deletes it. That fix assumed otherwise.

**Fix:** the device keeper asks for the status on `admin.sock` when no `overlayd` has connected to it for 1 s. If the version is 0.2.0 or 0.3.0, it deletes the table, its marker and its backup.

**Rejected:** taking an unannounced open of the lock file for an earlier release. Any program can open that file, and a wrong deletion would open the bridges while `overlayd` is down.

**Remaining:** new guests are blocked for up to about 3 s after the rollback. The operator must still delete the table if the keeper is stopped before that, or if 0.3.0's `hand-back` runs without its `overlayd`.

**Test:** `tests/regression/adoption/rollback-keeps-port-filter.py`.
