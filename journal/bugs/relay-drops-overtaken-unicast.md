# The end of a relay loses the frames that the first direct one overtakes

Status: fixed. Severity 2. Found by a developer who read the code. It was a recorded cost of [late-sync-loses-frames](late-sync-loses-frames.md).

**How it showed:** With 20 ms from the old host to the new one, 17 of 2,000 numbered frames were lost at `sync`.

**Cause:** The new host discarded every relayed frame after the first direct one, which takes one hop less.

**Fix:** If a frame was relayed in the last 4.5 s, the first direct frames wait until the old host has answered a request, and 5 ms more. A relayed frame that
equals a waiting one shows a flood, and ends the wait.

**Cost:** That one wait, which is 200 ms if the old host is silent.

**Tests:** `tests/regression/adoption/relay-drops-overtaken-unicast.py`, and `RetiredOldHost.DirectFramesWaitForTheLastRelayedOnes` and its neighbors.
