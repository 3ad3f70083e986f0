# Dhcp from other source port denied

Status: open. Severity 2. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** A relay agent's DHCP (67 to 67, 547 to 547) and a DHCPv6 reply from an ephemeral port are denied.

**Likely cause:** `src/policy/packet.h:119` accepts only the client's and the server's port as a pair. Read.

**Test:** `tests/regression/public_reports/dhcp-from-other-source-port-denied.py`.
