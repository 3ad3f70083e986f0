# Evacuated container stays refused

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** A host dies, and its container restarts elsewhere with a new veth name, as under Incus. With `--default-tags` the name is the same, as for a rescheduled Neutron router, in a network with default tags. The reported entry of the dead host blocks it for good.

**Likely cause:** Read: src/controller/discovery/port_step.cc:50 applies `find_identity_problem` (src/inventory/reported_port.cc:53) before `claim_vm` asks whether the host is lost, and nothing removes a lost host's reported VM.

**Test:** `tests/regression/cloud/evacuated-container-stays-refused.py`.
