# An unnumbered uplink is ignored: its ARP settings stay unset, and the management interface's MTU limits the tunnels

Status: open. Severity 2. Found by an independent model tester of ports and uplinks.

**Trigger:** the host's address is on `lo`, and the uplink has no IPv4 address of its own, as with BGP or OSPF unnumbered. The
management interface has an address and MTU 1500. `underlay_mtu` has its default. No fault is needed.

**Observed** in 3 of 3 runs: the guest gets "Frag needed (mtu = 1450)", although the host itself pings its peer with 1,600 bytes.
`eth0` keeps 1000, 0 and 1, so a packet can wait 3 s for ARP, beyond its 2 s lifetime. No warning is logged.

**Cause:** src/io/sending_interfaces.cc:20 skips every `getifaddrs` entry that is not `AF_INET`, so an interface without an IPv4
address is never a candidate. `find_underlay_mtu` and `KernelSettings` both use that list.

**Test:** `tests/regression/devices/unnumbered-uplink.py`, an expected failure.
