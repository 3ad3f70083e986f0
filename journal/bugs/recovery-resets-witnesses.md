# After a recovery without a backup, current witnesses confirm any outdated tables

Status: open. Severity 1. Found by an independent model tester of the control plane.

**Trigger:** h3 is powered off, and its VM gets a tag that a rule denies. etcd is lost, and recovered with an empty etcd
and `apply`. h3 boots, and reaches its witnesses but no controller.

**Observed:** h3 goes live on revision 1, and 50 of 50 denied frames are delivered.

**Cause:** `Inventory::apply_change` (src/inventory/inventory.cc:64) takes any change to an empty inventory for a
snapshot that brings its own `required_revisions`. The recovery `apply` brings none, so every host's
`required_revision` stays at its default of 1 while the store is at 1,000,000,000, until that host's tables next change.

**Test:** `tests/regression/control/recovery-resets-witnesses.py`, an expected failure.
