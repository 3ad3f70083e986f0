# One `apply` can start a live move to a host that has never connected, and `--wait` skips that host

Status: open. Severity 2. Found by an independent model tester of the control plane.

**Trigger, with no fault:** one file adds host h2 and moves a VM to it: `apply FILE --wait --skip-absent`.

**Observed:** exit status 0 and "started moving 1 VM", which tells the caller to migrate the guest to a host that has
neither `overlayd` nor a port.

**Cause:** `list_managed_hosts` (src/controller/move_admission.cc:20) looks hosts up in the inventory before the change
and drops unknown ones. Both `check_new_moves` and `required_hosts` use it.

**Test:** `tests/regression/control/apply-moves-to-new-host.py`, an expected failure.
