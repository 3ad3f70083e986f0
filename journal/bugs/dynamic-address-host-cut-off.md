# A TAP port on the host's own bridge cuts the host off its LAN if its IPv6 address has a lifetime

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Trigger:** br0 has a LAN interface and only an IPv6 address with a lifetime, as DHCPv6 or SLAAC gives. A `tap` port's device joins br0.

**Cause:** `list_addressed_devices` (src/io/tap/stack_isolation.cc) ignores the address, so `isolate_device` takes br0 for a guest's bridge
and marks every frame that br0 itself receives as being for another host, whichever port it came from.

**Fix:** Only an address from the kernel's own autoconfiguration is ignored, and only if all of the bridge's ports could be guests (veth or TAP).
A bridge without an address stays open to a port of another kind, so the host can get one there; its veth and TAP ports are closed one by one.

**Not possible:** A host whose LAN port is a veth device cannot get its first address on that bridge by SLAAC or DHCPv6. A guest's veth device
can send the same bytes, and accepting them is [router-advertisement-opens-bridge](router-advertisement-opens-bridge.md). Any configured address opens the bridge.

**Tests:** `tests/regression/devices/dynamic-address-host-cut-off.py`, `tests/regression/devices/bridge-with-lan-port.py`.
