# `vm add --wait` exits 0 for a failed port once 64 other ports of the host have failed

Status: open. Severity 2. Found by an independent model tester of the control plane.

**Trigger:** 64 ports of a host cannot be created. A further VM, whose port also fails, is added with `--wait`.

**Cause:** `publish_presence` (src/controller/host_sessions.cc:406) cuts `failed_vms` at 64 without a marker, and
`WaitChecker::check_ports` takes an unlisted VM for a success.

**Test:** `tests/regression/control/wait-misses-failed-port.py`, an expected failure.
