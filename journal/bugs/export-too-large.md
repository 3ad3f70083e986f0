# `export` can write a file that `apply` refuses as too large

Status: fixed. Severity 2. Found by an independent model tester of the control plane.

**Trigger, with no fault:** an inventory within every limit whose export exceeds 64 MiB. The script applies a
compact file of 54 MB, whose export has 75 MB. At 250,000 VMs, 268 bytes for each VM are enough.

**Cause:** the limit on a file was unrelated to the limits on the inventory.

**Fix:** rules and `extra_macs` have fleet-wide limits, above what a file of 64 MiB could hold. The limits on
a file and a request cover the longest export.

**Cost:** the new totals: 4,000,000 rules and 5,000,000 `extra_macs`.

**Test:** `tests/regression/control/export-too-large.py`.
