# SIGTERM during a take-over loses the held frames

Status: fixed. Found by a reading of the code.

**How it showed:** A take-over held 50 frames for a peer with a path delay spread of 1.5 s, and overlayd got SIGTERM. None arrived.

**Cause:** A stop waited for the drains of a hand-back, whose frames are in the hold. Those of a take-over wait in the workers' backlogs, which ended with the process.

**Fix:** The signal takes effect when the owner change has finished, as a handover does. For a peer that answers no probe, that takes 6 s.

SIGKILL still loses the held frames, like all frames in a process that crashes. The gates open with its death, and the command can be repeated.

**Test:** `tests/regression/adoption/daemon-ends-during-owner-change.py`, for both signals and both commands.
