# A bridge whose VXLAN device moves to another bridge is released, and its adopted guests lose their tag rules

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**Trigger:** `ip link set vxlan100 master replacement`, while br100 has two adopted guests in a network with `default = "deny"`, and one more port
that is no tun, veth or dummy device (here a macvlan device). By the code, an address added to br100 after the adoption does the same.

**Cause:** `PortBinder::add_bridges_without_tunnel` (src/bridge/port_binder.cc). The VNI is now on another bridge, so `keeps_vni` is false and
`bridge.vni` is 0. Before ca1b447 a known bridge stayed blocked while it had a port. Now it needs `has_guest_of`, whose tests for "no address" and
"only local ports" are meant for unknown bridges.

**Fix:** A bridge that the classifier knows stays blocked while any port resembles an adopted VM's. Only a new bridge must also lack addresses and other ports.

**Cost:** None.

**Tests:** `tests/regression/adoption/moved-vxlan-releases-bridge.py`.
