# With one hung replica, hosts ignore a healthy one for 20 to 28 s, and the rollout is undone

Status: fixed. Severity 3. Found by an independent model tester of the control plane.

**Trigger:** one of two replicas hangs (SIGSTOP), and the other is down for 50 s and starts again.

**Observed:** all 4 join after 19 to 20 s. After 10 s the lost-host gate fails, and `--on-failure rollback` undoes the rollout.

**Cause:** every timeout doubled one link timeout for all replicas, and attempts are sequential. An outage
looked like a slow link.

**Fix:** each replica has its own timeout. A handshake that outlasts its 2 s goes on in the background, and
only its completion lengthens the timeout.

**Cost:** a slow link needs two handshakes. Through a delaying relay a host joined after 20 s at a round trip
of 2.6 s, and after 74 s at 10 s (one run each).

**Test:** `tests/regression/control/slow-rejoin-fails-gate.py`.
