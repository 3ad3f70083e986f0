# Status omits absent agent

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**How it showed:** An unmanaged host's agent is down, so adopted hosts drop its new VMs' frames. The text of `status --hosts` and all gauges stay the same. Only `is_agent_connected` in JSON changes.

**Cause:** Only `is_agent_connected` in the JSON output had the agent's state.

**Fix:** A reporting host without an agent has an error, and `overlay_connected_agents` counts the others.

**Test:** `tests/regression/operator/status-omits-absent-agent.py`.
