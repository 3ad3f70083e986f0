# With one hung replica, hosts ignore a healthy one for 20 to 28 s, and the rollout is undone

Status: open. Severity 3. Found by an independent model tester of the control plane.

**Trigger:** one of two replicas hangs (SIGSTOP), and the other is down for 50 s and starts again.

**Observed:** all 4 join after 19 to 20 s. After 10 s the lost-host gate fails, and `--on-failure rollback` undoes the rollout.

**Cause:** `ControllerClient::run_stream` (src/daemon/controller_client.cc:186) doubles one `link_timeout_` for all
replicas at each timeout, up to 64 s, and attempts are sequential. A prompt refusal by the other replica does not
reset it.

**Test:** `tests/regression/control/slow-rejoin-fails-gate.py`, an expected failure.
