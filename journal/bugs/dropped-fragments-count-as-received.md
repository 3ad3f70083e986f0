# Multicast fragments that a TAP port drops count as received by its VM

Status: fixed. Severity 3. Found by an independent model tester of ports and uplinks.

**Cause:** the port reports a held fragment as sent, and counts its later loss only in `drop_incomplete_datagram`.

**Fix:** the port reports its drops and the change in what it holds, so a fragment counts as received only when it is written. Reporting the drops alone would
make `received_frames` fall, and wrap after a handover.

**Remaining:** an expired fragment appears in `received_drops` with the VM's next frame, one that a handover omits appears in neither counter, and `overlayd capture` shows held fragments.

**Tests:** `tests/regression/devices/dropped-fragments-count-as-received.py` and `held-fragments-counters.py`.
