# Join diverts frames of migrating vm

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use in step 2 of the runbook, with no adopted host: an idle VM migrates from a host that has not joined to one that has. While its memory is copied, all unicast from joined hosts goes to the waiting QEMU, until the VM sends to them.

**Likely cause:** Read: src/controller/discovery/port_step.cc:42 adds the VM at its incoming port, and src/adopt/fdb_sync.cc:173 and 268 write entries for it.

**Test:** `tests/regression/cloud/join-diverts-frames-of-migrating-vm.py`.
