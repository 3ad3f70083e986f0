# Replies of a UDP flow that is older than the tracking are denied until its opener sends again

Status: open. Severity 3. It follows a take-over, `stateful = true`, and a move from an unmanaged host.

**Cause:** The host has not seen the request, so the reply is the same packet as an unsolicited datagram from the server's port.

| Option | Why not |
|---|---|
| Admit such datagrams while the table learns, as TCP segments are | A guest ignores a segment without a connection, but delivers a datagram to any socket. For 1 to 2 s, a DNS server could reach every UDP port of its clients |
| Probe the guest, as for TCP | UDP has no probe. A port-unreachable error shows only that no socket is bound, and not who opened the flow |
| Read the kernel's connection tracking at the take-over | Only hosts with a bridge firewall have entries, and their zones belong to the cloud. Not built |

An audit before the enforcement records every flow whose opener sends during it.

**Tests:** `test_reply_of_a_udp_flow_that_is_older_than_the_tracking` and `test_udp_flow_survives_a_move_from_an_unmanaged_host` in `tests/policy/test_connections.py`, both expected failures.
