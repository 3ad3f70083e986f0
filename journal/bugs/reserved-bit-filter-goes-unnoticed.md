# An underlay that filters reserved bits or options cuts a pair off unnoticed

Status: fixed. Severity 1. Found by an independent model tester of public bug reports.

**How it showed:** `rollout plan` passed, no frame arrived at `switched`, and `status` was clean.

**Cause:** only tenant frames had a number in reserved bits, so leases, markers and probes passed where frames did not. Tags had the same flaw: no control message had an option.

**Fix:** reserved bits are zero ([loss repair](../loss-repair.md)). In Geneve, lease requests, markers, probes and echoes carry the largest tag option of their host's VMs, and the sequence option if one of them needs it.
Behind a filter, the plan refuses and the pair falls back to VXLAN.

**Cost:** one tagged VM makes all of its host's pairs fall back behind such a filter.

**Not covered:** a filter on a VNI, on a tag's value, on ECN bits or on the inner frame. A filter on critical options drops only repairs.

**Tests:** `tests/regression/adoption/reserved-bit-filter-goes-unnoticed.py`, `option-filter-goes-unnoticed.py`, `OptionFilterTest`.
