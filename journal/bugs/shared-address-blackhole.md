# Frames for a shared `extra_macs` address reach no VM when two hosts disagree on its owner

Status: open. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** `first` (h1) and `second` (h2) list one address. `first` sends from it to a client on h3. `second` then sends
unicast from it to any VM on h1, as an active-active pair does. The client sends to the address.

**Observed:** 2,001 of 2,001 frames in 10 s reach neither VM; h1 counts `drop_unknown_destination` (3 of 3 runs). Nothing
times out: by the code, it lasts until one of the two hosts sees another frame from the address.

**Cause:** h3 sends to h1, by its own view. `Pipeline::accept_for_extra_address` (src/datapath/pipeline.cc:589) applies h1's
view again with `get_receivers`, finds that the owner is remote, and drops the frame.

**Test:** `tests/regression/tenants/shared-address-blackhole.py`, an expected failure.
