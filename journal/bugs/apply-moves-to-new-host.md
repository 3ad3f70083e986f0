# One `apply` can start a live move to a host that has never connected, and `--wait` skips that host

Status: fixed. Severity 2. Found by an independent model tester of the control plane.

**Trigger, with no fault:** one file adds host h2 and moves a VM to it: `apply FILE --wait --skip-absent`.

**Observed:** exit status 0 and "started moving 1 VM", which tells the caller to migrate the guest to a host that has
neither `overlayd` nor a port.

**Cause:** move admission looked hosts up in the inventory before the change.

**Fix:** it prefers the change's own host entries, and so does the choice between an ordered and an unordered
move.

**Cost:** none.

**Test:** `tests/regression/control/apply-moves-to-new-host.py`.
