# `vm add --wait` exits 0 for a failed port once 64 other ports of the host have failed

Status: fixed. Severity 2. Found by an independent model tester of the control plane.

**Trigger:** 64 ports of a host cannot be created. A further VM, whose port also fails, is added with `--wait`.

**Cause:** a host's presence listed 64 failed VMs, and a wait took every other one for a success.

**Fix:** each presence shard lists 2,048 more. Beyond that the host is marked, and a wait for one of its ports
does not succeed.

**Cost:** on a host with that many failed ports, `--wait` also exits 4 for a port that works.

**Test:** `tests/regression/control/wait-misses-failed-port.py`.
