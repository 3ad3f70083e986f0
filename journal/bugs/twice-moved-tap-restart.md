# A TAP device that was moved on to a second namespace was cut off by a restart

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Cause:** That namespace had no ID in the host's, so the search for marked devices left it out.

**Fix:** `overlayd` assigns an ID to each namespace in which it sees a device.

**Test:** `tests/regression/devices/twice-moved-tap-restart.py`.
