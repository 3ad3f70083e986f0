# A VM that is cold-moved back to its old host receives nothing, for good

Status: open. Severity 1. Found by an independent model tester of a whole cluster under load.

**Trigger.** No process fails and no packet is lost.

**Observed:** h0 drops every frame from every such sender as `drop_late_after_move`: 73 to 232 of 4,000 arrived in 20 s. (A host
accepts lanes without an owner for a few seconds after its boot, and the fleet had just started.) It does not recover. `vm move --wait` and `wait --moves` exit 0,
`status` shows `moving: 0` and no problem, and `trace` says `Verdict forwarded`. The move never settles ("released the former
hosts" is missing from the audit log). In the random run, it ended at a handover of h0.

**Cause** (from the code; no patched build confirmed it). The senders' grant requests tell h0 the new location before its tables do. h0 still has the departed port, so it
becomes current, grants the lanes and sends its notices. It then applies the older update "finished the move", which removes
the port and with it the grants (`src/datapath/moves.cc:61`, `prune_grants(&vm)`). The next update creates the port again,
in the same epoch. The senders still hold their routes as granted, and nothing makes them ask again:

**Test:** `tests/regression/record/cold-move-back-blackhole.py`, an expected failure.
