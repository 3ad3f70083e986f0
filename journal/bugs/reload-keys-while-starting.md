# `reload-keys` exits 0 but has no effect on a host that waits for its witnesses

Status: fixed. Severity 1. Found by an independent model tester of the operator's tools.

**Trigger:** a host was powered off during a control key rotation, and boots while no controller is reachable. The operator copies the
current key file and runs `overlayd reload-keys`, as the runbook says.

**Observed:** the command exits 0, and the host still waits "for a controller, or for a witness" 25 s later, with both witnesses up. It stays
so until a controller returns or `overlayd` is restarted. 3 of 3 runs. **Control** (the file is copied before the start): live, and no loss.

**Cause:** `Daemon::reload_control_keys` (src/daemon/daemon.cc:563) updates only the data plane's engines. The engines of `start_check_`
keep their copy of the old keys.

**Fix:** A reload also reaches the engines of the start check.

**Cost:** None.

**Tests:** `tests/regression/operator/reload-keys-while-starting.py`.
