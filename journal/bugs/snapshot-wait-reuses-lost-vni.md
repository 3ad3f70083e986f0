# While a restored snapshot waits for a host, `network add` reuses that host's VNI

Status: fixed. Severity 1. Found by an independent model tester of the controller.

**Observed:** the only host with a network that the snapshot lacked was cut off. A new network got its VNI, and 50 of 50 frames reached the other tenant's guest.

**Cause:** only `export`, `sync` and steps up waited for the snapshot's hosts. Only a recovery quarantined the unused VNIs.

**Fix:** during that wait, a change that adds a network is refused.

**Cost:** after a snapshot restore, a dead host blocks new networks until it is evicted, as the runbook says.

**Tests:** `tests/regression/control/snapshot-wait-reuses-lost-vni.py`, and `tests/control/test_snapshot.py`.
