# A connected host with an empty disk blocks the `apply` that ends a restore

Status: fixed. Severity 3. Found by an independent model tester of restores. A regression of 60c6cbb.

**Observed:** the file reused a VNI of the backup, and `apply` asked to let a host rejoin that had rejoined without tables.

**Cause:** `check_recovered_vnis` took table revision 0 for outdated tables.

**Fix:** a host that joins a recovery without tables is recorded with the store's next revision, because it receives no earlier tables.

**Remaining gap:** a host on an older disk, or one that received the backup's tables before the restore was revealed, has the old
network. The file must then be applied without the new network first.

**Cost:** none.

**Test:** `tests/regression/control/empty-disk-blocks-recovery.py`.
