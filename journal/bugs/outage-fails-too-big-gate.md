# After an etcd outage, the too-big gate reports a rate that never occurred and rolls the fleet back

Status: fixed. Severity 2. Found by an independent model tester of the control plane.

**Trigger:** guests cause a constant 80 too-big signals a second, before and during a rollout with default limits and
`--on-failure rollback`. etcd is down for 25 s.

**Observed:** it is aborted with "too-big signals: 292.3/s, more than 100/s above the 79.9/s at the start"
(287 to 295 in the four runs).

**Cause:** a host's whole increase since its last report was charged to the moment at which the report
arrived.

**Fix:** the first report after a host has rejoined, or after the replica has not watched for 2 s, is a new
baseline. For mismatches that applies only if the wave has changed meanwhile. The rate at a rollout's start is
taken over the time that was really watched.

**Cost:** too-big signals during an outage fail no gate.

**Test:** `tests/regression/control/outage-fails-too-big-gate.py`.
