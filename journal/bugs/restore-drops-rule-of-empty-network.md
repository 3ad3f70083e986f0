# A restore silently undoes a change that is in no host's tables

Status: fixed. Severity 1. Found by an independent model tester of the controller.

**Observed:** a network without VMs got `default = "deny"` after the snapshot. etcd and the controllers failed together. After the restore every host rejoined, `status`
asked for no `apply`, and VMs that were added to the network exchanged 50 of 50 denied frames.

**Cause:** a host got a revision only if its tables or its witness list changed, so no host held the lost one. The same went for a change to unmanaged hosts alone.

**Fix:** each replica sends a revision that affects no managed host to four of its hosts, as an otherwise empty update.

**Cost:** those hosts save their state once more for each such edit.

**Remaining gap:** an edit that is made while no host is connected, and lost before one joins, is in no place but the controllers' state directories.

**Tests:** `tests/regression/control/restore-drops-rule-of-empty-network.py`, and `tests/control/test_snapshot.py`.
