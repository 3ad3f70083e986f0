# One replica without etcd silences the example alerts

Status: open. Severity 2. Found by an independent model tester of the operator's tools.

**Trigger:** one of two replicas loses its connection to etcd, and Prometheus still scrapes it. Later a host dies.

**Observed:** no alert is even pending 45 s after the host's death. The cut-off replica exports `overlay_host_connected 1` for it for as long as
it is cut off. 3 of 3 runs. **Control** (both replicas have etcd): `OverlayHostAbsent` is pending at once.

**Cause:** `format_metrics` (src/controller/metrics.cc) exports the last known fleet state while the store is unavailable. docs/alerts.yml
takes `max` over the replicas for both `overlay_host_connected` and `overlay_store_available`, so each replica masks one of them.

**Test:** `tests/regression/operator/alert-masked-by-cut-off-replica.py`, an expected failure.
