# Full table denies fragments

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of rules.

**Trigger and effect:** A VM has opened 250,000 UDP flows within 300 s, all idle by now. New flows work, but every fragmented datagram for the VM is lost, also one that a rule allows directly.

**Likely cause:** A first fragment's entry has priority 1, and cannot replace an idle entry of priority 2 (`src/policy/connection_table.h:271`, `:289`). By the code, `refused_count` omits it, and dead TCP entries would make it permanent.

**Test:** `tests/regression/rules/full-table-denies-fragments.py`.
