# A live move repeats frames for an address that two VMs list

Status: open. Severity 2. Found by an independent model tester of tenants and moves.

**Trigger:** Two VMs list one `extra_macs` address, and the sender's host has not seen a frame from it since its start, so
both get its frames. One of them is migrated.

**Observed:** The VM that did not move got 139, 117 and 147 frames twice in 10 moves at 5,000 frames/s (3 of 3 runs). When
the two start on one host, both get repeats (8 and 35 in one move each).

**Cause:** `forward_to_extra_address` (src/datapath/pipeline.cc:296) sends one copy at once and holds the other on the moving
VM's route. The held copy does not record its VM (`HoldPool::allocate_for`, src/datapath/hold_pool.cc:50), so
`forward_held_frame` (pipeline.cc:237) fans it out to all receivers again.

**Test:** `tests/regression/tenants/shared-address-repeated-in-move.py`, an expected failure.
