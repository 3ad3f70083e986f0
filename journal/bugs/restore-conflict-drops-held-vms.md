# Restore conflict drops held vms

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** One port name has been reused since the snapshot. `apply` then discards the held VMs of all hosts, exits 0 and prints no warning. Unrelated new VMs are out for 2.5 to 5 s.

**Cause:** Any refusal of the merged file selected the unmerged one.

**Fix:** A VM that its host has given up loses a port name that the host has reused. Any other conflict leaves out only the entry that it names, with a warning. See [owners.md](../owners.md#a-recovery).

**Test:** `tests/regression/operator/restore-conflict-drops-held-vms.py`.
