# Frames for a shared `extra_macs` address reach no VM when two hosts disagree on its owner

Status: fixed. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** `first` (h1) and `second` (h2) list one address. `first` sends from it to a client on h3. `second` then sends
unicast from it to any VM on h1, as an active-active pair does. The client sends to the address.

**Observed:** 2,001 of 2,001 frames in 10 s reach neither VM; h1 counts `drop_unknown_destination` (3 of 3 runs). Nothing
times out: by the code, it lasts until one of the two hosts sees another frame from the address.

**Cause:** h3 sends to h1, by its own view. `Pipeline::accept_for_extra_address` (src/datapath/pipeline.cc:589) applies h1's
view again with `get_receivers`, finds that the owner is remote, and drops the frame.

**Fix:** Each copy of a frame for a shared address names its receiver with an alias, so only the sender's view of the owner counts. A frame
from a host without aliases goes to the owner if that is local, and else to the local VMs that list the address.

**Cost:** A host with two receivers is sent two packets. It no longer redirects a frame to a local owner that the sender has not seen yet.

**Tests:** `tests/regression/tenants/shared-address-blackhole.py`, and in `tests/datapath/aliases_test.cc`
`Aliases.AHostThatHasSeenAnotherOwnerDeliversToItsOwnVm`.
