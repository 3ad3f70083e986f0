# A TAP port on the host's own bridge cuts the host off its LAN if its IPv6 address has a lifetime

Status: open. Severity 2. Found by an independent model tester of ports and uplinks.

**Trigger:** br0 has a LAN interface and only an IPv6 address with a lifetime, as DHCPv6 or SLAAC gives. A `tap` port's device joins br0.

**Cause:** `list_addressed_devices` (src/io/tap/stack_isolation.cc) ignores the address, so `isolate_device` takes br0 for a guest's bridge
and marks every frame that br0 itself receives as being for another host, whichever port it came from.

**Test:** `tests/regression/devices/dynamic-address-host-cut-off.py`, an expected failure.
