# Dead source keeps move armed

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** A host dies during a migration, and the destination's QEMU keeps waiting. The VM restarts on a third host, and has no network for as long as that QEMU exists.

**Cause:** A claim during an armed move asked only whether the destination was lost.

**Fix:** A running guest gets the VM if the old host has lost its port or is lost. A destination that awaits its guest claims nothing.

**Test:** `tests/regression/cloud/dead-source-keeps-move-armed.py`.
