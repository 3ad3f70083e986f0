# Re-creating a VXLAN device blocks another bridge's guests for good

Status: fixed. Severity 1. Found by an independent model tester of adoption.

**How it showed:** A network lacked its VXLAN device for 0.5 s. A VM's firewall bridge, or the bridge above another tenant's `tap` port, had a port with the `fe` address of one of its VMs.
0 of 20 frames crossed that bridge afterwards, also after a restart of overlayd.

**Cause:** overlayd took any host-only bridge with such a port for the network's new bridge, and kept it blocked for as long as it had that port.

**Fix:** On a bridge that leads to another network, only a veth device that links two bridges counts as such a port. A blocked bridge is released once the VM runs on the bridge with the VXLAN device.

**Cost:** A plain host-only bridge with such a port is still blocked while the network has no VXLAN device, and afterwards until that VM runs.

**Test:** `tests/regression/adoption/vxlan-recreation-blocks-other-bridge.py`, also with `--firewall`.
