# Frames that an outage drops are not sent again if their receiver restarts before it ends

Status: open. Severity 2. Found by a developer, with `overlay-simulation --require-resend`.

**How it showed:** the frames of a partition's first 110 ms, before the lanes pause, never arrive.

**Cause:** the new process cannot name a path's last delivered frame. The sender cannot tell lost frames from delivered ones whose acknowledgement
was lost, and repeats none, so that none arrives twice.

**Not tried:** each path's last frame could be in the `CrashLog` ([k12-too-big-signals](k12-too-big-signals.md)), at one write for each received frame. That would
cover a crash. After a reboot nothing knows which frames were delivered.

**Test:** `tests/regression/record/restart-in-outage-loses-frames.py`, an expected failure.
