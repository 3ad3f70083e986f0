# overlayd-geneve never starts after a reboot if another service has UDP 4789

Status: fixed. Severity 1. Found by an independent model tester of the core.

**Trigger:** After `finalize` and the handover to `overlayd-geneve`, UDP 4789 is free, and something else on the host takes it: here a
kernel VXLAN device, as Docker, a CNI or a leftover device of the old setup would. The host forwards, and restarts work. Then it reboots.

**Observed:** Every start exits 1 with "bind UDP 10.77.2.2:4789: Address already in use": 165 starts in 20 s, and none gets
further. All VMs of the host stay down. The conflict is invisible until the reboot. 3 of 3 runs.

**Cause:** Without a runtime record, the start gate counts VXLAN as a leaving format, and `StartCheckRunner`
(src/daemon/membership/start_check_runner.cc:25) opens its port to ask the lease holders. `Daemon::begin_start_check()`
(src/daemon/daemon.cc) lets the exception end the process. `kOpenFormats` is never recorded, so each start meets the whole gate again.

**Fix:** If the start check cannot open the port of a format that the build lacks, it runs without that format, and the host waits for the gate's timer.

**Cost:** Such a start takes up to 5.1 s.

**Tests:** `tests/regression/core/start-needs-foreign-port.py`.
