# A recovery cuts off a guest whose move is newer than the backup, if no host can report it

Status: open. Severity 2. Predicted by an independent model tester of restores.

**Observed:** no host of the VM's network reaches a controller at the `apply`. Once they rejoin, 0 of 50 frames reach the guest. By the code, the same
holds if they all run 0.3.0, whose Hello lists no moves.

**Cause:** the file lists the VM on its new host, and nothing else that the controller has tells that from a finished move.

**Attempt:** every host of the network now reports the move, not only its two hosts. That took the case with both of those absent from 0 to 50 of 50 frames, and
leaves this one. Here the controller's input is the same as for a VM that has arrived.

**Not attempted:** `export` could name the old host and device in new keys, which 0.3.0 cannot read and a hand-kept file lacks. Or the `apply` could be refused while any
VM's host is absent, which would let one dead host block a recovery.

**Test:** `tests/regression/control/rebuild-cuts-off-unreported-move.py`, an expected failure.
