# A managed host with adopted VMs but no classifier loses all their frames and reports no error

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** After a reboot with an empty state directory, no frame crossed hosts, denied frames passed, and `status` was
clean.

**Cause:** Only `adoption.json` said that the host is adopted.

**Fix:** overlayd installs the classifier when a controller's tables call the host managed and give it adopted VMs, and writes a
missing or damaged record again from the kernel's state. It does not do so beside the classifier of 0.2.0, or on tables that may
predate a hand-back. If it cannot, the host has an error and its adopted VMs count as failed.

**Cost:** Marking a host managed by an inventory edit now adopts it without the checks and the hold of `take-over`. Without
`CAP_SYS_ADMIN`, overlayd can name the VMs but not block them.

**Test:** `tests/regression/adoption/adopted-vm-without-classifier.py`, `tests/regression/adoption/kernel-state-changes.py`.
