# A handover of a move's old host loses the frames that it keeps for a lagging sender

Status: open. Severity 2. Found by a developer who read the code. The rest of [k1-forced-move-missed](k1-forced-move-missed.md).

**How it shows:** The old host learns of a forced move from its tables, and hands over before the sender reaches the new host. All 100 frames of the sender's last second were lost, in 3 of 3 runs. Without the handover, none was.

**Cause:** `RemovedPorts` is not part of the handover's state.

**Not tried:** Pass its queues and their deadlines to the successor.

**Test:** `tests/regression/record/old-host-handover-loses-kept-frames.py`, an expected failure.
