# A pair that loses every frame never fails the gate if its frames are 10 s apart

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** during the canary's bake time, both UDP ports are filtered toward a canary host. The pair sends one frame in 10 s, like a health check.

**Observed:** none of the frames of 35 s arrives, and wave 2 starts, 3 of 3 runs. `status` shows the pair as `unreachable` for about 5 s of each 10, and as healthy between.
**Control** (20 frames a second): paused, 2 of 2. One frame in 5 s also pauses it.

**Cause:** the host drops its unreachable flag once the held frame has timed out, without any answer from the peer, and `HealthMonitor::update_health`
(src/controller/rollout/health_monitor.cc) resets `unreachable_duration_` whenever the count is 0.

**Fix:** the controller keeps each pair's outage until the sender reports frames that it could send, either host is absent, or a new wave or a
`resume` begins. A pair counts once it is reported as unreachable 10 s after its first report. This also covers hosts of 0.3.0.

**Cost:** two short outages of a pair in one wave count as one if the pair sent nothing between them.

**Test:** `tests/regression/operator/gate-misses-sparse-pair.py`, and `tests/control/test_waves.py`.
