# `export` can write a file that `apply` refuses as too large

Status: open. Severity 2. Found by an independent model tester of the control plane.

**Trigger, with no fault:** an inventory within every limit whose export exceeds 64 MiB. The script applies a
compact file of 54 MB, whose export has 75 MB. At 250,000 VMs, 268 bytes for each VM are enough.

**Cause:** `kMaxFileSize` (src/inventory/inventory_file.cc:18) limits only the text that is read. Nothing bounds
the stored inventory by the size of its export.

**Test:** `tests/regression/control/export-too-large.py`, an expected failure.
