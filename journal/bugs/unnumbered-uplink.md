# An unnumbered uplink was ignored

Status: fixed. Severity 2. Found by an independent model tester of ports and uplinks.

**Symptom:** with the host's address on `lo`, the management interface's MTU limited the tunnels, and the uplink kept its default ARP settings.

**Cause:** `find_sending_interfaces` considered only interfaces with an IPv4 address.

**Fix:** it also takes every interface that is up, has ARP and no master, and is no bridge, TAP, VXLAN or Geneve device. Routes would be more exact,
but BGP may install them after the start. The settings follow link changes, and are also applied to IPv6 neighbors, for RFC 8950 next hops.

**Cost:** on such a host an unrelated interface with a larger MTU raises the default `underlay_mtu`, as a numbered one already did.
An unnumbered bridge is still not taken for an uplink.

**Test:** `tests/regression/devices/unnumbered-uplink.py`.
