# A VM that moves to a host whose `/run` is full receives nothing, while every command reports success

Status: fixed. Severity 1. Found by an independent model tester of resource exhaustion.

**Trigger:** another program fills the tmpfs that holds h1's runtime directory. A VM then moves live from h2 to h1, and a VM on h3 sends to it for 10 s.

**Observed:** in 3 of 3 runs `vm move --wait` and `wait --moves` exited 0, and the VM received 0 of 1,000 frames (`drop_hold_timeout` on h3).
`overlayctl status` shows no moving VM and no problem, and h1's `error` is empty. In another run, a sender on h1 itself did not reach the VM either.

**Cause:** `MoveGrants::grant_lanes` (`src/datapath/migration/move_grants.cc:97-100`) returns without a reply when it cannot record a grant, so no sender ever gets a route.

**Fix:** The same as for [full-run-blocks-fallback](full-run-blocks-fallback.md): no change of the record fails, and no process trusts a file that lacks one.

**Cost:** See there.

**Tests:** `tests/regression/stress/full-run-isolates-moved-vm.py`, and `RecordFileTest`.
