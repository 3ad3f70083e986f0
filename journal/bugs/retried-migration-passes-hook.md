# Retried migration passes hook

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**How it showed:** The new host's agent dies during a migration that then fails. The retry passes the libvirt hook although no move is armed, and the guest is cut off for as long as the agent is down: 10 to 12 s and up to 1,866 frames here. Once, an agent that only waited for the RTNL lock seems to have done the same, for 1.5 s.

**Cause:** The agent's record named only the domain, so the hook took that of the failed attempt.

**Fix:** The record's key also has the domain's ID and its devices' ifindexes.

**Test:** `tests/regression/record/retried-migration-passes-hook.py`.
