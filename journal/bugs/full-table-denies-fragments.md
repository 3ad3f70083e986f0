# Full table denies fragments

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** A VM has opened 250,000 UDP flows within 300 s, all idle by now. New flows work, but every fragmented datagram for the VM is lost, also one that a rule allows directly.

**Cause:** A first fragment's entry could replace no connection, not even an idle one.

**Fix:** Any entry can replace an idle one if nothing of lower priority is there. A table of busy connections has 128 spare words for datagrams.

**Test:** `tests/regression/rules/full-table-denies-fragments.py`, and `AFullTablePassesTheFragmentsOfAnAllowedDatagram` in `tests/policy`.
