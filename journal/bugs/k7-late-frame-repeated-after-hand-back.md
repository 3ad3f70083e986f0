# K7: a fenced frame that outlives its lease and a hand-back arrives twice

Status: open. Severity 2. Found by an independent model tester of adoption.

**Trigger:** One source port from h2 to h1 gets 8 s of delay. h2 fences it and sends the frames again, and h1 is handed back before the originals arrive. The delay is beyond the documented 2 s packet lifetime (W6).

**Observed:** 15 to 17 of 50 frames arrive twice, in 3 of 3 runs.

**Cause (from the documents and journal, not traced anew):** A hand-back waits only for the lease, and the kernel honors no fence (journal/fences.md).

**Considered, not built.** A longer wait in `hand-back` only moves the bound. A filter that outlives the hand-back could drop the fenced source
ports, but the sender's unleased frames use the same ports, and a rebooted sender does not know which to avoid. It needs source ports of their own for
unleased frames first.

**Test:** `tests/regression/adoption/k7-late-frame-repeated-after-hand-back.py`, an expected failure.
