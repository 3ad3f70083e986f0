# A pair that waits for the end of a quarantine sends a marker for each reply

Status: fixed. Severity 3. Found by an independent model tester of loss.

**How it showed:** after one outage of 0.5 s with a dead spare port, the sender sent 24,509 control messages. It now sends 320, and 257 with a working spare port.

**Cause:** a lane without a usable path asked for an answer on every path that was not vetted. No reply vets a path in quarantine, so each reply caused the next marker.

**Fix:** `LaneTable::needs_vetting` asks a healthy path for no answer until its quarantine has ended.

**Test:** `tests/regression/core/quarantine-floods-markers.py`.
