# Route mtu drops silently

Status: open. Severity 1. Found at fb0903a8 by an independent model tester of the fast path.

**Trigger and effect:** The route to an unmanaged host has `mtu 1500` for a narrow Ethernet link, which carries fragments. Kernel VXLAN signals and delivers 98 of 100. After an unforced `take-over`, 0 of 100 arrive, with no signal or counter.

**Likely cause:** The classifier takes the device's MTU (src/bridge/fast_path/next_hop_table.cc:101), and the worker uses `IP_PMTUDISC_OMIT` (src/io/udp/sender.cc:106). Nothing reads the route's MTU. Read.

**Test:** `tests/regression/fast_path/route-mtu-drops-silently.py`.
