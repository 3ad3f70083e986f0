# `take-over` refuses a firewall that passes VXLAN only from unprivileged source ports

Status: fixed. Severity 3. Found by an independent model tester of the fixes for adopted hosts.

**Trigger:** The host has no managed peer, and its firewall has `udp sport 1024-65535 udp dport { 4789, 6081, 14789 } accept` and drops other UDP.

**Expected:** `take-over` succeeds. **Observed:** It exits 3 with "this host's firewall drops packets from 192.0.2.2 to vxlan_receive_port 14789". After `--force`, traffic flows.

**Cause:** `is_receive_port_open` (src/adopt/delivery_check.cc) sends its test datagram from port 9, which no VXLAN packet has.

**Fix:** The datagram comes from port 49152, and only one for the receive port counts. It is still empty.

**Test:** `tests/regression/adoption/firewall-test-source-port.py`.
