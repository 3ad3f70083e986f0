# Frames are reordered if overlayd is stopped while it changes a port's queue length

Status: open. Severity 3. Found by a developer. The rest of [stalled-queue-change-drops-frames](stalled-queue-change-drops-frames.md).

**Trigger:** overlayd is stopped for over 2 s while it holds the port's frames. By reading, a change that stalls for 2 s beyond 16,383 held frames does the same.

**Cause:** The classifier ignores a hold whose deadline has passed, so later frames overtake the held ones.

**Rejected:** Without that deadline, a crash at this step would cut the guest off from its bridge until overlayd restarts.

**Test:** `tests/regression/adoption/stopped-queue-change-reorders-frames.py`, an expected failure (Extended).
