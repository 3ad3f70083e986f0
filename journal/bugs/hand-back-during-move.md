# `hand-back` accepts a host from which a move is armed, and cuts off the guest that still runs there

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** `hand-back` of a move's old host exited 0, and the guest that still ran there got 0 of 20 frames.

**Cause:** the view put the armed VM on its new host, and nothing looked at moves.

**Fix:** the controller refuses to make a host of an unfinished move unmanaged. An absent old host is accepted, because its guest
needs the hand-back, and the guest keeps its entry as in sync-cuts-off-precopy. `take-over` refuses a host of an unfinished move
too.

**Tests:** `tests/regression/adoption/hand-back-during-move.py`,
`test_host_of_an_unfinished_move_is_unmanaged_only_if_it_is_the_old_one_and_absent`.
