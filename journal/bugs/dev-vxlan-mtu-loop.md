# A VXLAN device created with `dev` puts overlayd into an endless loop of MTU changes

Status: open. Severity 1. Found by an independent model tester of adoption.

**Trigger:** plain use. `take-over` of a host with `ip link add vxlan100 type vxlan id 100 dstport 4789 local A dev eth0`, a
common form, and the only one for a multicast group. `take-over` exits 0.

**Cause:** src/bridge/port_binder.cc:361-372. Linux reports `IFLA_MAX_MTU` 65535 for such a device, but rejects more than the lower
device's MTU less 50. `raises_mtu` stays true, each attempt first changes the bridge's MTU twice, and those two link events start
the next update (src/daemon/adopted_ports.cc:38).

**Test:** `tests/regression/adoption/dev-vxlan-mtu-loop.py`, an expected failure.
