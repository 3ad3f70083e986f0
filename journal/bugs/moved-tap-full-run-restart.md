# After a restart with a lost record, a moved TAP device was cut off without an error

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Cause:** The refusal to create a second device depended on an entry of the same lost record.

**Fix:** A kept descriptor identifies the device by itself. Without one, a record that knows no port makes the port fail with the remedy.

**Cost:** An `overlayd` with `CAP_SYS_ADMIN` and without systemd has no such descriptor, so the device must be moved back once.

**Test:** `tests/regression/devices/moved-tap-full-run-restart.py`.
