# After a handover to an earlier release, a VM that is added again gets no TAP device for 6 s

Status: fixed. Severity 3. A regression of [tap-restart-loses-frames](tap-restart-loses-frames.md), never released. Found by an independent model reviewer of that fix.

**How it showed:** a VM was removed and added again right after a handover to 0.3.0. Its port failed for 3.3 to 4.5 s.

**Cause:** the device keeper still had the device's only open file, and an earlier release does not tell it of a removal.

**Fix:** the old process tells the keeper to close all local devices once it has handed over to an earlier release. The port then works within 0.1 s.

**Test:** `tests/regression/core/kept-tap-outlasts-rollback.py`.
