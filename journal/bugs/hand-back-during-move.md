# `hand-back` accepts a host from which a move is armed, and cuts off the guest that still runs there

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** `vm move --wait`, and then `hand-back` of the old host before the guest has migrated, as with a slow or failed migration.

**Cause:** the inventory lists an armed VM on its new host, so `build_host_view` (src/adopt/host_view.cc:77-87) takes it for remote, and
src/adopt/adoption.cc:118 replaces its bridge entry with a sticky one on the VXLAN device. `list_hand_back_problems` does not look at moves.

**Test:** `tests/regression/adoption/hand-back-during-move.py`, an expected failure.
