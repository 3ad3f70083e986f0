# Aborted wave permits take over

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** A host that was due when its rollout was aborted can mark itself as managed with its own credentials, also after `rollback --hand-back`. By the code, the dashboard also keeps counting it as being adopted.

**Cause:** `list_due_hosts` ignored the plan's state.

**Fix:** No host is due once the plan has ended. The dashboard's count follows.

**Test:** `tests/regression/operator/aborted-wave-permits-take-over.py`.
