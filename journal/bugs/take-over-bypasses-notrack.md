# Rules that name port 4789 stop matching after `take-over`

Status: fixed. Found by a model that compared Overlay with public reports about other tunnels.

**How it showed:** Despite `udp dport 4789 notrack`, 1,000 tenant flows created 978 conntrack entries.

**Fix:** [The socket lookup](../socket-redirect.md) replaces the rewrite of the port.

**Test:** `tests/regression/adoption/take-over-bypasses-notrack.py`.
