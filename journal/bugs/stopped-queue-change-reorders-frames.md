# Frames are reordered if overlayd is stopped while it changes a port's queue length

Status: fixed. Severity 3. Found by a developer. The rest of [stalled-queue-change-drops-frames](stalled-queue-change-drops-frames.md).

**How it showed:** overlayd was stopped for over 2 s while it held the port's frames, and later frames overtook the held ones.

**Cause:** The classifier took a hold whose deadline had passed for that of a dead process.

**Fix:** The hold has no deadline. The classifier finds the hold's TAP device in a BPF device map, from which Linux removes it when the process ends.

**Cost:** A guest gets no frame for as long as overlayd is stopped in this step, which takes about a millisecond, and loses those beyond 32,767. After a crash it gets them again at once
instead of after 2 s.

**Test:** `tests/regression/adoption/stopped-queue-change-reorders-frames.py` (Extended), and `OwnerChangeTest.AHoldDeviceEndsWithItsDescriptor`.
