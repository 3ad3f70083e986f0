# An absent host does not keep the fleet from `committed`

Status: open. Severity 3. Found by an independent model tester of the control plane.

**Trigger:** h2 dies after confirming `switched`. `status` lists it under "Hosts that would block stage committed". Then
`stage committed --all`.

**Cause:** `select_next_stage` (src/protocol/rollout.cc:62) needs only an earlier confirmation of `switched`. Absence
is tested by the path gate, which this step lacks.

**Test:** `tests/regression/control/absent-host-passes-committed.py`, an expected failure.
