# While the device keeper is paused, a restart of overlayd cuts off the QEMU guests

Status: fixed. Severity 3. A regression of 821d275, never released. Found by an independent model tester of ports and uplinks.

**Observed:** 0 of 5 pings 6 s after the restart, in 3 of 3 runs, and no error in `status`.

**Cause:** the keeper's duplicate kept the old connection open, so QEMU did not reconnect.

**Fix:** a starting `overlayd` [kills a keeper that does not answer](../device-keeper.md), which closes the connection.

**Test:** `tests/regression/devices/paused-keeper-cuts-off-guest.py`.
