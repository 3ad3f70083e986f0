# After a restore, `apply` refuses the current export, and every other edit is refused too

Status: open. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** any of these between the backup and the restore:

**Observed:** it is refused, and the inventory stays stale. `host remove` and `evict` are refused in that
state, so the advice cannot be followed. What remains is an `apply` without that host, which also removes its
running VMs from every peer's tables until a second `apply`.

**Cause:** checks of a transition run against the stale state. `validate_hosts` (src/inventory/validation.cc:85 and
95) has no recovery mode, and line 95 also ignores that the same change removes the owner. `Rollout::set_managed`
(src/protocol/rollout.cc:204) calls `check_unmanaged_is_allowed` for an exempt host, unlike `add_host` (line 177).

**Test:** `tests/regression/control/recovery-apply-refused.py`, an expected failure.
