# Stopped vm blocks hand back

Status: open. Severity 3. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use: a tagged VM is stopped, and the cloud deletes its bridge, as CloudStack and OpenNebula do. `rollback --hand-back` fails on that host.

**Likely cause:** Confirmed: src/adopt/preconditions.cc:404 also counts a VM without a port.

**Test:** `tests/regression/cloud/stopped-vm-blocks-hand-back.py`.
