# An outage just under a documented timeout loses frames

Status: fixed. Severity 2. Found by an independent model reader of the documents (T3, C7).

**How it showed:** the checkers excused loss after outages of 4.9 s (held frames), 3.4 s (a move's old host) and 100 ms (a path), where the documents say 6 s, 4 s and 110 ms.

**Cause:** the product's timers equalled the documented timeouts, but a pair needs up to 400 ms after an outage to notice its end. The checkers had been given that margin instead.

**Fix:** frames are held for 6.5 s, and a move waits 4.5 s. The lab, the simulation and the promise check use the documented values.

**Wrong guess:** with the documented values and the old timers, 1 of 12,500 seeds failed (300453 of `--faults partition,pause,stage`). The margin did not cure it: a paused peer's late replies had
started the congestion backoff of 2 s.

**Cost:** a dead old host stalls its VM 0.5 s longer, and frames for a dead peer take memory 0.5 s longer.

**Tests:** `Lease.AFrameForASilentPeerIsDroppedAndCountedAfterTheHoldTime`, `RelayPromise.MoveMustWaitForAShorterPause`, and every simulation test.
