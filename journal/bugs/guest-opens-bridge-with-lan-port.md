# A guest's router advertisement opens a bridge with a LAN port

Status: fixed. Severity 1, a regression of 248cc6c. Found by an independent model tester of recent fixes.

**Trigger:** a bridge has a TAP port, a NIC and no host address. A guest's veth port joins while `overlayd` is down, and the guest advertises a prefix.
The host then received 10 of 10 datagrams from it, also after the restart.

**Cause:** such a bridge was closed port by port, so a new port was open until `overlayd` saw it, and the SLAAC address then counted as the host's.

**Fix:** the bridge's own interface is closed, and only its LAN ports are exempt. Its ingress hook cannot see the port, and a bridge hook cannot see the
bridge without `CONFIG_NFT_BRIDGE_META`. So a bridge rule gives a LAN port's frames for the host a packet priority, which the ingress rule tests.
A guest cannot set it, because a veth device resets it.

**Cost:** while the host has no address there, a LAN port that joins while `overlayd` is down stays closed until it starts.

**Tests:** `tests/regression/devices/guest-opens-bridge-with-lan-port.py` and `crafted-frames-on-closed-bridge.py`.
