# A move never finishes if its new host returns to 0.2.0, and that host can then not be upgraded by a handover

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** `vm move vm1 h2 --wait`; restart h2 as 0.2.0 while the migration copies memory; the guest arrives.

**Observed:** the moved VM's frames stall for 4.6 s. `wait --moves` exits 4 with "still needs its old host" for as long as it was tried (30 s),
so the old host cannot be released and upgrade step 5 never passes. The VM's next move is refused. The handover of h2 to 0.3.0 exits 4,
because a VM is moving. 3 of 3 runs. **Control** (h2 restarts as 0.3.0): the move finishes at once.

**Cause:** the move was armed as ordered. `advance_move` (src/protocol/migration/move_steps.cc) then waits for `MOVE_PROGRESS_RETIRED`, but 0.2.0
reports only arrivals (`HostSessions::get_move_progress`). Capabilities are checked only when a move starts (src/controller/migration/move_admission.cc).

**Fix:** If the new host runs 0.2.0 after the arrival, the move finishes once every host of the network has saved it.

**Not chosen, or wrong at first:** Waiting for each host's `settled_revision`, as an unordered move does. The script still failed: 0.2.0
settles only after a drain that the old host of an ordered move never sends.

**Cost:** The VM's frames still wait until the old host's 4 s timeout or the end of the move.

**Tests:** `tests/regression/operator/return-during-move-never-finishes.py`.
