# A move repeats an unmanaged guest's broadcasts from a further address

Status: open. Severity 2. Found by an independent model tester of recorded runs with further addresses.

**Trigger:** A VM migrates between two adopted hosts, without a fault. A guest of a kernel VXLAN host broadcasts from an address in its `extra_macs`, or from an unlisted one as the gateway.

**Observed:** The VM gets the broadcasts of the milliseconds around its arrival twice: about 7 in each move at 4,000 frames/s. Those from the guest's primary address arrive once.

**Cause, from reading the code:** A frame that the old host reads back from the TAP device has no `sender_mac`. `Arrival::apply_batch` in src/datapath/migration/arrival.cc then looks its source up only among primary addresses.
It finds no VM, so it records no pulled copy and ignores the record of a direct flood, and the direct copy is delivered too. The same branch pairs flooded unicast, which was not tested.

**Test:** `tests/regression/record/move-repeats-further-address-broadcasts.py`, also with `--gateway`, an expected failure.
