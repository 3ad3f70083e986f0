# A move repeats an unmanaged guest's broadcasts from a further address

Status: fixed. Severity 2. Found by an independent model tester of recorded runs with further addresses.

**Trigger:** A VM migrates between two adopted hosts, without a fault. A guest of a kernel VXLAN host broadcasts from an address in its `extra_macs`, or from an unlisted one as the gateway.

**Observed:** The VM gets the broadcasts of the milliseconds around its arrival twice: about 7 in each move at 4,000 frames/s. Those from the guest's primary address arrive once.

**Cause:** A frame that is read back from the TAP device names no sender. The new host looked one up by primary address only, so it recorded no pulled copy, and the direct copy was delivered too.

**Fix:** `Arrival` lists the possible senders of a pulled frame once, and every check uses that list.

**Test:** `tests/regression/record/move-repeats-further-address-broadcasts.py`.
