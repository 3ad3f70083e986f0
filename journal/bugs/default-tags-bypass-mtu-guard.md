# Default tags bypass mtu guard

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**How it showed:** `network set --default-tags` lowers the running VMs' usable MTU from 1500 to 1486, without `--accept-mtu-reduction` or a warning.

**Cause:** The guard judges the VMs of a change, and the new tags came later, with the agents' reports.

**Fix:** The edit [rewrites the VMs itself](default-tags-wait-for-agent.md), so the guard sees them.

**Test:** `tests/regression/operator/default-tags-bypass-mtu-guard.py`.
