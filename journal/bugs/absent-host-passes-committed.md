# An absent host does not keep the fleet from `committed`

Status: fixed. Severity 3. Found by an independent model tester of the control plane.

**Trigger:** h2 dies after confirming `switched`. `status` lists it under "Hosts that would block stage committed". Then
`stage committed --all`.

**Cause:** the step to `committed` needed only each host's earlier confirmation of `switched`.

**Fix:** it is taken only while every managed host is connected, and `status` names the absent ones.

**Cost:** the step follows its command by up to 100 ms.

**Test:** `tests/regression/control/absent-host-passes-committed.py`.
