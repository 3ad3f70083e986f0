# Default tags wait for agent

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**Trigger and effect:** One host's agent is down. `network set --default-tags --wait`, or `--libvirt-tags false --wait`, exits 0, but that host's VMs keep their old tags and pass the rules. The text of `overlayctl status` shows nothing, not even that the agent is absent.

**Likely cause:** Confirmed: `set_policy` (src/inventory/edit.cc) writes only the network. A VM's tags change only with its next report (src/inventory/reported_port.cc:15).

**Test:** `tests/regression/cloud/default-tags-wait-for-agent.py`.
