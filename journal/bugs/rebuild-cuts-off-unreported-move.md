# A recovery cuts off a guest whose move is newer than the backup, if no host can report it

Status: fixed, unless the first host of the network to rejoin runs 0.3.0. Severity 2. Predicted by an independent model tester of restores.

**Observed:** no host of the VM's network reaches a controller at the `apply`. Once they rejoin, 0 of 50 frames reach the guest. By the code, the same
holds if they all run 0.3.0, whose Hello lists no moves.

**Cause:** the file lists the VM on its new host, and nothing else that the controller has tells that from a finished move.

**First fix:** every host of the network reports the move, not only its two hosts. That took the case with both of those absent from 0 to 50 of 50 frames.

**Fix:** the recovery lists the networks that no connected host has. No host has their new tables yet, so the first one to rejoin can still report their moves, which are armed in
the transaction of its join. A later host whose newer tables lack such a move ends it again.

**Failed attempt:** without that last rule, an old host that had missed the end of its move revived it. The guest on the new host then got 0 of 50 frames, where it had got 50 before.

**Cost:** one field in the log.

**Remaining gap:** a host of 0.3.0 can neither report a move nor contradict one. [Two more](added-vm-cuts-off-unreported-move.md) were fixed later.

**Tests:** `rebuild-cuts-off-unreported-move.py` and `rebuild-revives-finished-move.py` in `tests/regression/control`, and `tests/control/test_recovery.py`.
