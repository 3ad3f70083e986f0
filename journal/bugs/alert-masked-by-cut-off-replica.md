# One replica without etcd silences the example alerts

Status: fixed. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** one of two replicas loses its connection to etcd, and Prometheus still scrapes it. Later a host dies.

**Observed:** no alert is even pending 45 s after the host's death. The cut-off replica exports `overlay_host_connected 1` for it for as long as
it is cut off. 3 of 3 runs. **Control** (both replicas have etcd): `OverlayHostAbsent` is pending at once.

**Cause:** a replica without etcd exported its last known state, and the example rules take the maximum over
the replicas.

**Fix:** it exports only its own counters and `overlay_store_available`. A new example alert names such a
replica.

**Cost:** while no replica can use etcd, there are no metrics of the fleet.

**Test:** `tests/regression/operator/alert-masked-by-cut-off-replica.py`.
