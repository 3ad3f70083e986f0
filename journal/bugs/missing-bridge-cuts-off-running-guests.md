# One new port cuts off the running guests of an old, unrelated bridge

Status: fixed. Severity 1. Found by an independent model tester of recent fixes. A regression of [renamed-bridge-passes-unlisted-source](renamed-bridge-passes-unlisted-source.md).

**How it showed:** The bridge of a network with rules was deleted. A container's veth device then joined a host-only bridge whose libvirt guests ran since before `take-over`, and 0 of 20 frames crossed it.

**Cause:** overlayd recorded a bridge as another owner's only if it would otherwise have blocked it. One with only libvirt's ports, an IP address or a NIC counted as new once that changed.

**Fix:** It records those too, if they have a port. A firewall bridge is left out, because each one would cost a write of `adoption.json` during a migration.

**Test:** `tests/regression/adoption/missing-bridge-cuts-off-running-guests.py`.
