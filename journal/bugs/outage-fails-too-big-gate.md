# After an etcd outage, the too-big gate reports a rate that never occurred and rolls the fleet back

Status: open. Severity 2. Found by an independent model tester of the control plane.

**Trigger:** guests cause a constant 80 too-big signals a second, before and during a rollout with default limits and
`--on-failure rollback`. etcd is down for 25 s.

**Observed:** it is aborted with "too-big signals: 292.3/s, more than 100/s above the 79.9/s at the start"
(287 to 295 in the four runs).

**Cause:** `HealthMonitor::update_counters` (src/controller/health_monitor.cc:129) books a host's whole increase
since its last report at the time that the report arrives. Samples resume before the hosts have rejoined, so the
outage's signals fall into one window of 10 s. The gate fails once rate x outage exceeds about 1,000.

**Test:** `tests/regression/control/outage-fails-too-big-gate.py`, an expected failure.
