# A recovery cuts off a guest whose move is newer than the backup, if neither of its hosts can report it

Status: open. Severity 2. Predicted by an independent model tester of restores.

**Observed:** both hosts of an armed move reach no controller at the `apply`. Once they rejoin, 0 of 50 frames reach the guest. By the code, the same
holds for hosts of 0.3.0, whose Hello lists no moves.

**Cause:** the file lists the VM on its new host, and nothing else that the controller has tells that from a finished move.

**Not attempted:** `export` could name the old host and device in new keys, which 0.3.0 cannot read and a hand-kept file lacks. Or the `apply` could be refused while any
VM's host is absent, which would let one dead host block a recovery.

**Test:** `tests/regression/control/rebuild-cuts-off-move-of-absent-hosts.py`, an expected failure.
