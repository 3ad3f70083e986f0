# Dead source keeps move armed

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** A host dies during a migration, and the destination's QEMU keeps waiting. The VM restarts on a third host, and has no network for as long as that QEMU exists.

**Likely cause:** Read: src/controller/discovery/port_step.cc:200-210 asks only whether the move's destination is lost.

**Test:** `tests/regression/cloud/dead-source-keeps-move-armed.py`.
