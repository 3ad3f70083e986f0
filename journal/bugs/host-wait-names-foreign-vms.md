# Host wait names foreign vms

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** `overlayctl wait --moves` with a host's credentials prints the names of moving VMs in other networks. A reported VM's name has its VNI and MAC address.

**Cause:** A host's certificate permitted every kind of wait, and got the blockers' details.

**Fix:** It permits only the waits of a take-over and a hand-back, and gets no detail of another host's blocker, because a host's error can name VMs too.

**Test:** `tests/regression/operator/host-wait-names-foreign-vms.py`.
