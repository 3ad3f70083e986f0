# The upgrade silently cuts off a guest on a macvlan device above its TAP device's bridge

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Trigger:** tap1 is a port of bridge1, which has no address. The guest has a macvlan device on bridge1. Hand over from 0.3.0.

**Observed** (3 of 3 runs): 0 of 10 pings, and no error in `status`. A handover back to 0.3.0 restores the traffic, and restarts do not.

**Cause:** `StackIsolation::isolate_device` drops everything between the TAP device and the bridge's own interface (LOCAL_IN, LOCAL_OUT),
which a macvlan device uses. On an address-less bridge the
ingress rule already protects the host's input, so the drops could spare the VM's own MAC address.

**Fix:** On a bridge without a host address, the two bridge rules drop only frames to or from the bridge's own MAC address. Its ingress rule
keeps the others from the host's stack.

**Cost:** A macvlan guest above a bridge on which the host has an address is still cut off.

**Tests:** `tests/regression/devices/macvlan-above-bridge-cut-off.py`.
