# Join diverts frames of migrating vm

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** Plain use in step 2 of the runbook, with no adopted host: an idle VM migrates from a host that has not joined to one that has. While its memory is copied, all unicast from joined hosts goes to the waiting QEMU, until the VM sends to them.

**Cause:** The destination's port added the VM while its guest still ran on a host outside the inventory.

**Fix:** A report says that the port awaits its guest. It adds the VM only after the guest's first frame or the migration's end, and the hook passes meanwhile.

**Test:** `tests/regression/cloud/join-diverts-frames-of-migrating-vm.py`.
