# Firewall change stalls control thread

Status: open. Severity 3. Found at fb0903a8 by an independent model tester of limits.

**Trigger and effect:** Any change of the host's nftables ruleset, with a route that hashes on ports, blocks the control thread for about 2 s at 1,000 peers and 8 workers. At 5,000 peers, a committed `deny` rule was enforced 9.6 s late (control: 0.3 s).

**Likely cause:** Read, and consistent with the process's CPU time. Each filter change invalidates all peers (`src/bridge/fast_path/fast_path.cc:102`), and `update_entries` makes 32 route lookups for each worker and peer without yielding (`src/bridge/fast_path/next_hop_table.cc:51`).

**Test:** `tests/regression/limits/firewall-change-stalls-control-thread.py`.
