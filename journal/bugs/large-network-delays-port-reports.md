# Large network delays port reports

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of limits.

**Trigger and effect:** A kernel VXLAN host with an agent has a VM in a large network, in which one VM a second is deleted. Other tenants' new VMs on that host then wait for their entries, and adopted hosts drop their first frames: about 1.7 s and 2 of 7 VMs at 35,000 VMs, and 6 to over 12 s and 7 of 7 at 60,000 (0.1 s at 1,000). The script has 55,000. The agent holds the RTNL lock for most of that time.

**Likely cause:** Confirmed with `perf`: 98% of the agent's time is in `rtnl_fdb_dump`, whose cost is quadratic in the entries. Each table update (`src/adopt/host_sync.cc:72`, again in `src/adopt/fdb_sync.cc:394`) and each port scan (`src/adopt/port_reporter.cc:188`) dumps all entries of the host, on one thread (`Agent::run_continuously` in `src/adopt/agent.cc`).

**Test:** `tests/regression/limits/large-network-delays-port-reports.py`.
