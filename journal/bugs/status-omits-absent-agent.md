# Status omits absent agent

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of the operator's commands.

**Trigger and effect:** An unmanaged host's agent is down, so adopted hosts drop its new VMs' frames. The text of `status --hosts` and all gauges stay the same. Only `is_agent_connected` in JSON changes.

**Likely cause:** src/controller/status.cc:376, src/controller/metrics.cc:155. Read.

**Test:** `tests/regression/operator/status-omits-absent-agent.py`.
