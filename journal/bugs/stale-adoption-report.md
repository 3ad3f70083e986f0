# A host counts as adopted for ever after a hand-back without its agent

Status: fixed. Severity 2. Found by an independent model tester of the fixes to the controller's commands.

**Trigger and effect:** The host is handed back while its agent is stopped, or with an agent of release 0.5.0. `status` keeps calling it adopted, and every `rollback --hand-back` fails.

**Cause:** Only an agent's next report replaced the one that etcd keeps.

**Fix:** A finished `hand-back` reports itself. The report also ends once the host is unmanaged and has an agent that sends none.

**Test:** `tests/regression/operator/stale-adoption-report.py`.
