# A bridge with a TAP port gets no SLAAC address if its only LAN port is a veth device

Status: fixed for a declared port. Severity 3. The rest of [dynamic-address-host-cut-off](dynamic-address-host-cut-off.md).

**Argument:** the script's host has exactly the devices of one with a guest in a namespace: a bridge without an address, the TAP device, and a veth device whose peer is elsewhere. That guest can send
the same advertisement, byte for byte. Any rule that accepts the LAN's therefore accepts the guest's, which is the leak of [router-advertisement-opens-bridge](router-advertisement-opens-bridge.md).
Only the operator can tell them apart, and does so with any configured address on the bridge.

**Review:** An independent model reviewer accepted this argument.

**Fix:** The alias `overlay-lan-port` declares the device, so the host needs no configured address. An undeclared veth device stays closed.

**Test:** `tests/regression/devices/veth-lan-port-gets-no-slaac.py`. It now sets the alias.
