# Dhcp from other source port denied

Status: fixed. Severity 2. Found at fb0903a8 by an independent model tester of failures that other projects have reported.

**Trigger and effect:** A relay agent's DHCP (67 to 67, 547 to 547) and a DHCPv6 reply from an ephemeral port are denied.

**Cause:** Only the pair of the client's and the server's port was exempt.

**Fix:** The destination port decides. A guest could always choose its source port, so that admits no further sender.

**Test:** `tests/regression/public_reports/dhcp-from-other-source-port-denied.py`, and `AddressResolutionAndDhcpPass` in `tests/policy`.
