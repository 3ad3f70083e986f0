# An inventory change before the hosts have rejoined hides a restore

Status: open. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** after the backup, one `apply` adds vm3 and gives vm2 a tag that a rule denies. etcd is restored and the
controllers restart. An unrelated `network add` commits before a host has reconnected.

**Observed:** `status` is clean. The hosts take the backup's tables: 0 of 50 frames from vm3 arrive, and 50 of 50 from
the denied vm2.

**Cause:** `decide_join` (src/controller/host_sessions.cc:66) compares only revision numbers, and the restored store
reuses them. Restarted controllers have lost `highest_revision_`.

**Test:** `tests/regression/control/change-hides-restore.py`, an expected failure.
