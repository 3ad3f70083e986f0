# Retried migration passes hook

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of recorded runs.

**Trigger and effect:** The new host's agent dies during a migration that then fails. The retry passes the libvirt hook although no move is armed, and the guest is cut off for as long as the agent is down: 10 to 12 s and up to 1,866 frames here. Once, an agent that only waited for the RTNL lock seems to have done the same, for 1.5 s.

**Likely cause:** Read, and the control agrees. The hook trusts the entry in `incoming.json` with the domain's name (src/adopt/libvirt_hook.cc:116). Nothing ties that entry to this attempt's domain ID or port, or to a live agent (src/adopt/port_reporter.cc:264).

**Test:** `tests/regression/record/retried-migration-passes-hook.py`.
