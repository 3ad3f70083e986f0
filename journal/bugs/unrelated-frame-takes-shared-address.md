# A frame from another address takes a shared one

Fixed, severity 2. Found at c39a76c2 by an independent model tester of the fixes to discovery. Release 0.5.0 does not have it.

**Trigger and result:** A guest sends its first frame from another guest's chosen address. Each later frame, also from its own address, takes that guest's VM, and its own address gets no VM.

**Cause:** `SenderWatch` counts a port's packets whatever their source, and the chosen mark keeps the first address.

**Fix:** A port without its VM is no longer held to its chosen address, so a frame from another address changes the port's report.

**Test:** `tests/regression/cloud/unrelated-frame-takes-shared-address.py`.
