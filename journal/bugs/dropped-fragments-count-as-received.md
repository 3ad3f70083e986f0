# Multicast fragments that a TAP port drops count as received by its VM

Status: open. Severity 3. Found by an independent model tester of ports and uplinks.

**Cause:** the port reports a held fragment as sent, and counts its later loss only in `drop_incomplete_datagram`.

**Considered, not built:** Adding the loss to the port's `Discards` would make `received_frames` fall, and wrap after a handover. The port must also report how many frames it holds.

**Test:** `tests/regression/devices/dropped-fragments-count-as-received.py`, an expected failure.
