# With adoption.conf, a moved TAP device does not survive a stop and start

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Cause:** a process with `CAP_SYS_ADMIN` gave the device keeper no descriptor, because it could enter the guest's namespace itself. The drop-in grants that capability, but the unit's `RestrictNamespaces=` still forbids `setns`.

**Fix:** the keeper gets the descriptor unless `setns` to the process's own namespace succeeds.

**Test:** `tests/regression/devices/adoption-unit-loses-moved-tap.py`.
