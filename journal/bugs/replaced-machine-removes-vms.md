# Replaced machine removes vms

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** A dead host is evicted, and a new machine joins under its name with another address. The old machine boots again. Its agent is admitted as that host, displaces the new one's stream, and keeps removing the new machine's VMs. About 90% of their frames are lost for as long as it runs. `status` blames the new machine's port.

**Likely cause:** `decide_agent_join` checks only the name, and an agent's Hello has no address: src/controller/membership/host_admission.cc:95, src/adopt/agent.cc:96. Confirmed.

**Test:** `tests/regression/operator/replaced-machine-removes-vms.py`.
