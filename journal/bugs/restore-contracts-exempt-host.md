# A restore across `finalize` assigns `contracted` to an exempt host

Status: fixed. Severity 1. Found by an independent model tester of the fixes to restores.

**Trigger:** a host becomes exempt after the backup and keeps its `overlayd`, and the fleet is finalized.

**Observed:** it was assigned `contracted`, for which `apply` then refused the current export.

**Cause:** reading back `finalize` contracted every host that the stale list called managed.

**Fix:** while the list is stale, a host that holds `legacy` keeps it. The `apply` contracts it if it is
managed.

**Cost:** none.

**Test:** `tests/regression/control/restore-contracts-exempt-host.py`.
