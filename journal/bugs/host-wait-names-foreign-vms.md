# Host wait names foreign vms

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** `overlayctl wait --moves` with a host's credentials prints the names of moving VMs in other networks. A reported VM's name has its VNI and MAC address.

**Likely cause:** A host's `Wait` request is not restricted: src/controller/operator_service.cc:275. Read.

**Test:** `tests/regression/operator/host-wait-names-foreign-vms.py`.
