# A renamed `tap` VM keeps its old name in status, metrics and capture

Status: fixed. Severity 1. Found by an independent model tester of tenants and moves.

**Trigger:** `apply` renames blue's `tap` VM `web` to `blue-web`. Tenant red later gets a VM `web` on the same host.

**Observed:** `status` lists both ports as `web`. `capture web` wrote 394 frames of network blue in 2 s (3 of 3 runs). `capture`
with a renamed VM's new name fails with "has no port on this host".

**Cause:** `PortTable::Entry::vm` is copied when the port is created (src/daemon/port_table.cc:86). A rename keeps the port
(`has_same_device`), and nothing refreshes the copy, which src/daemon/port_capture.cc:24 and src/daemon/status_report.cc:28 and 123
(the metrics' `vm` label) read.

**Fix:** `PortTable` takes each port's name from the tables at every change. The record has a port's worker by VNI and MAC address, and
still reads the entries by name of earlier releases.

**Cost:** After a return to 0.3.0 by a restart, a port may get another worker.

**Tests:** `tests/regression/tenants/renamed-tap-vm-keeps-old-name.py`.
