# Default tags wait for agent

Status: fixed. Severity 1. Found at fb0903a8 by an independent model tester of cloud operations.

**How it showed:** One host's agent is down. `network set --default-tags --wait`, or `--libvirt-tags false --wait`, exits 0, but that host's VMs keep their old tags and pass the rules. The text of `overlayctl status` shows nothing, not even that the agent is absent.

**Cause:** The edit wrote only the network. A VM's tags changed with its agent's next report.

**Fix:** A reported entry keeps its domain's tags, whether or not its network accepts them. Every edit of a network's tag settings rewrites its reported VMs in the same revision.

**Test:** `tests/regression/cloud/default-tags-wait-for-agent.py`.
