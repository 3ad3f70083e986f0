# K26: frames queued on an Ethernet uplink for an unmanaged peer are lost when the link stops for over 1 s

Status: open. Severity 2. Found by an independent model tester of a whole cluster under load.

**Trigger:** h0 has a vhost-user uplink, whose driver (overlay-fabric) is paused three times for 2 s. The receiver is an overlayd that is marked unmanaged.

**Observed:** 3 to 5 of 40,700 frames are lost, equal to `drop_link_timeout`, in 2 of 2 runs (and in 3 of 3 with one pause).

**Cause (from the documents and journal, not traced anew):** src/io/ethernet/transmitter.cc expires the queued packets, and nothing is sent again to a peer that gives no receipts.

**Test:** `tests/regression/record/k26-stopped-link-loss.py`, an expected failure.
