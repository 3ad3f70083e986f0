# A recovery cuts off a guest whose move only hosts of 0.3.0 hold

Status: open. Severity 2. The rest of [this bug](rebuild-cuts-off-unreported-move.md).

**Cause:** the Hello of 0.3.0 lists no moves, and the file lists the VM on its new host, as it would after the move.

**Not tried:** reading the VM's location from such a host with a trace command before the recovery ends.

**Test:** `tests/regression/control/rebuild-cuts-off-move-of-0-3-0.py`, an expected failure.
