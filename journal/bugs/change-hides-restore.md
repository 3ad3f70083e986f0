# An inventory change before the hosts have rejoined hides a restore

Status: fixed. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** after the backup, one `apply` adds vm3 and gives vm2 a tag that a rule denies. etcd is restored and the
controllers restart. An unrelated `network add` commits before a host has reconnected.

**Observed:** `status` is clean. The hosts take the backup's tables: 0 of 50 frames from vm3 arrive, and 50 of 50 from
the denied vm2.

**Cause:** a restore was detected by comparing revision numbers, which a restored store issues again.

**Fix:** a replica begins a history with a random ID whenever the store may have been replaced: at its start,
and after a reload, a failure or a pause. The assignment carries the IDs of the host's epoch and revision.
Hosts of 0.2.0 and 0.3.0 keep unknown fields of the assignment, so they return the IDs too. A running replica
makes the same comparison with what it had read, and also notices a shorter log.

**Wrong guesses and remaining gaps:** a loss that reached no host, such as an empty
network, is noticed only by a replica that kept running. Tables from a 0.3.0 controller have no ID until their
first change, and are compared by number.

**Cost:** the first table change in a new history also sends the assignment again. A listed host with the
state of another fleet now looks like a restore whatever its revision.

**Test:** `tests/regression/control/change-hides-restore.py`, and `tests/control/test_restore.py`.
