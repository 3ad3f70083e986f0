# Aborted wave permits take over

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** A host that was due when its rollout was aborted can mark itself as managed with its own credentials, also after `rollback --hand-back`. By the code, the dashboard also keeps counting it as being adopted.

**Likely cause:** `list_due_hosts` ignores the plan's state: src/controller/adoption/wave_adoption.cc:30, host_access.cc:30. Read.

**Test:** `tests/regression/operator/aborted-wave-permits-take-over.py`.
