# The end of a brief detour repeats frames between two managed hosts

Status: fixed. Severity 2. Found by an independent model tester of the sequence numbers.

**How it showed:** at 5,000 frames/s, the last 100 to 300 frames of each detour of 300 ms arrived twice.

**Cause:** a marker waited behind a gap of several requests, so the sender asked for a fence. That request skipped the gap although the fence was refused. The sender then repeated the rest under new numbers, and the originals arrived too.

**Fix:** a fence request [keeps the gap of a working path](partition-loses-frames-with-copies.md). A gap that is skipped for its timeout or an overload can still have this effect.

**Tests:** `RetransmissionTest.FenceRequestKeepsTheGapOfAWorkingPath`, `tests/regression/core/refused-fence-repeats-frames.py`.
