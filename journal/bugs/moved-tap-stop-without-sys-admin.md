# A moved TAP device stays cut off after a stop and start of an overlayd without CAP_SYS_ADMIN

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Trigger:** The TAP device is in its guest's namespace. overlayd has the shipped unit's two capabilities (by `setpriv`, as root), and gets no stored descriptor, as after `systemctl stop`.

**Observed:** 0 of 10 pings 5 s after the start, in 3 of 3 runs. `status` does name the port and the remedy, so severity 1 is only for the lasting outage.

**Cause (from the documents and journal, not traced anew):** `setns` fails with EPERM, and nothing else holds the descriptor (journal/bugs/moved-tap-restart.md).

**Fix:** An `overlayd` without `CAP_SYS_ADMIN` also gives each moved descriptor to a small process that outlasts it (src/daemon/handover/device_keeper.h).
Under systemd that is a socket-activated unit of its own, so the kill at a stop does not reach it.

A descriptor from there or from systemd now identifies its device without the runtime record, and stays until its VM appears in the tables.
A namespace without an ID gets one. Each of those three cases created a second device.

**Not chosen:** `FileDescriptorStorePreserve=` needs systemd 254, and Debian 12 has 252. `KillMode=process` could leave a process of an interrupted handover running.

**Cost:** Two units, which `systemd-analyze verify` accepts, but which have not run under systemd. A custom unit or `runtime_directory` needs its own copy of the socket unit.
The device keeps its carrier while `overlayd` is stopped, and also if its VM is removed meanwhile.

**Tests:** `tests/regression/devices/moved-tap-stop-without-sys-admin.py`, `tests/daemon/test_port_identity.py`.
