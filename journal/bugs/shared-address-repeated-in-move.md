# A live move repeats frames for an address that two VMs list

Status: fixed. Severity 2. Found by an independent model tester of tenants and moves.

**Trigger:** Two VMs list one `extra_macs` address, and the sender's host has not seen a frame from it since its start, so
both get its frames. One of them is migrated.

**Observed:** The VM that did not move got 139, 117 and 147 frames twice in 10 moves at 5,000 frames/s (3 of 3 runs). When
the two start on one host, both get repeats (8 and 35 in one move each).

**Cause:** `forward_to_extra_address` (src/datapath/pipeline.cc:296) sends one copy at once and holds the other on the moving
VM's route. The held copy does not record its VM (`HoldPool::allocate_for`, src/datapath/hold_pool.cc:50), so
`forward_held_frame` (pipeline.cc:237) fans it out to all receivers again.

**Fix:** Each receiver of a shared address gets a directed copy that names it with an alias. The name is in the frame's bytes, so it
survives a hold, a transfer and a handover.

**What remains:** A host of release 0.3.0 reads no alias, so a move to or from one can still repeat such frames.

**Tests:** `tests/regression/tenants/shared-address-repeated-in-move.py`, and in `tests/datapath/aliases_test.cc`
`Aliases.AMoveOfOneReceiverRepeatsNoFrameAlsoInAHandover`, `Aliases.AMoveOfTheSenderRepeatsNoFrame`.
