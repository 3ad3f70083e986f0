# A moved TAP device stays cut off after a stop and start of an overlayd without CAP_SYS_ADMIN

Status: open. Severity 1. Found by an independent model tester of ports and uplinks.

**Trigger:** The TAP device is in its guest's namespace. overlayd has the shipped unit's two capabilities (by `setpriv`, as root), and gets no stored descriptor, as after `systemctl stop`.

**Observed:** 0 of 10 pings 5 s after the start, in 3 of 3 runs. `status` does name the port and the remedy, so severity 1 is only for the lasting outage.

**Cause (from the documents and journal, not traced anew):** `setns` fails with EPERM, and nothing else holds the descriptor (journal/bugs/moved-tap-restart.md).

**Test:** `tests/regression/devices/moved-tap-stop-without-sys-admin.py`, an expected failure.
