# One `apply` that renames a VM and changes its host is a cold move

Status: fixed. Severity 2. From the leads of an independent model tester of the operator's tools.

**Observed:** The guest, which still ran on its old host, got 0 of 50 frames until it had migrated.

**Cause:** A VM kept its placement only if it kept its name or its host. Otherwise it counted as removed and added.

**Fix:** The VNI and MAC address identify it, unless its old name stays in that network, as when two VMs swap their addresses. A first version
without that exception refused the swap. `apply` prints "started moving".

**Cost:** A new VM that takes a removed VM's address on another host in the same `apply` is a move too, and needs `--force` if the old host is absent.

An `apply` that removes the old host still relocates the VM in one step, and prints "relocated": a host outside the inventory cannot take part in a move.

**Tests:** `tests/regression/control/renamed-vm-moves-cold.py`, and `MoveEditTest.AFileThatChangesNameAndHostStartsALiveMove`.
