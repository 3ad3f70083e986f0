# A device keeper that ends is never replaced

Status: fixed. Severity 3. Found by an independent model tester of ports and uplinks.

**Trigger:** The keeper ends, as in `systemctl restart overlay-devices.service`. Any time later, `overlayd` is stopped and started.

**Observed:** A guest with a moved TAP device answers 0 of 10 pings after the start, in 3 of 3 runs.

**Cause:** `overlayd` stored each descriptor once, and did not notice its loss. A failed store was not repeated either.

**Fix:** The keeper gets the write end of a pipe with each descriptor. `overlayd` polls the read end every second, and stores the descriptor
again after a hang-up.

**Cost:** One more descriptor for each moved device in both processes. A keeper that ends while `overlayd` is down, or in the second before
its stop, still loses the devices.

**Test:** `tests/regression/devices/ended-keeper-not-replaced.py`.
