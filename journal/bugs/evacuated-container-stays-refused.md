# Evacuated container stays refused

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** A host dies, and its container restarts elsewhere with a new veth name, as under Incus. With `--default-tags` the name is the same, as for a rescheduled Neutron router, in a network with default tags. The reported entry of the dead host blocks it for good.

**Cause:** A chosen address needed the entry's interface name, although that entry had nothing to protect.

**Fix:** The entry records that its address was chosen. Any port with that address gets it by sending, or once its host is lost.

**Test:** `tests/regression/cloud/evacuated-container-stays-refused.py`.
