# Stopped vm blocks hand back

Status: fixed. Severity 3. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** Plain use: a tagged VM is stopped, and the cloud deletes its bridge, as CloudStack and OpenNebula do. `rollback --hand-back` fails on that host.

**Cause:** The hand-back needed a VXLAN device for every local VM of the inventory, also one without a port.

**Fix:** It needs one only for a VM that has a port on some bridge.

**Test:** `tests/regression/cloud/stopped-vm-blocks-hand-back.py`.
