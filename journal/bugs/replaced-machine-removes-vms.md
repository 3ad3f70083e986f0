# Replaced machine removes vms

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**How it showed:** A dead host is evicted, and a new machine joins under its name with another address. The old machine boots again. Its agent is admitted as that host, displaces the new one's stream, and keeps removing the new machine's VMs. About 90% of their frames are lost for as long as it runs. `status` blames the new machine's port.

**Cause:** The controller admitted an agent by its host's name alone.

**Fix:** The agent's Hello lists its machine's addresses, and the controller refuses it unless they include the host's.

**Test:** `tests/regression/operator/replaced-machine-removes-vms.py`.
