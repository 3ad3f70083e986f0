# After a recovery without hosts, an added VM or an empty disk cuts off a migrating guest

Status: fixed. Severity 1. The rest of [this bug](rebuild-cuts-off-unreported-move.md), found by an independent model tester of its fix.

**Observed:** before the hosts of the move rejoined, a VM was added to its network, or another host of it joined with an empty disk. Then 0 of 50 frames reached the guest.
On mock hosts, a host that had missed the move did the same, and a move that had been cancelled and armed again was ended.

**Cause:** the first join of any host of the network, or any new location in it, ended the chance to report its moves.

**Wrong guess:** that a host must never get the earlier epochs of a move after later ones. A host that is no party to the move just follows its tables.

**Fix:** each move is judged by itself. It is recovered unless its VM was moved since, its new host has joined, or a host has joined with tables that are as new as the move.
A later move of the same VM replaces a recovered one.

**Cost:** after such a recovery, the log keeps four bytes for each host and an entry for each of those networks, until the next recovery.

**Tests:** `added-vm-cuts-off-unreported-move.py` and `empty-disk-cuts-off-unreported-move.py` in `tests/regression/control`, and `tests/control/test_recovery.py`.
