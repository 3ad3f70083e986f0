# A restart gives a VM's port to a device that another tenant's guest created

Status: fixed. Severity 1. Found by an independent model tester of ports and uplinks.

**Trigger:** two guests of different networks have their TAP devices in their namespaces (docs/datapath.md). One creates a TAP device there and gives it
the alternative name `overlay-vni200-mac020000000003-1`. That needs only CAP_NET_ADMIN in its own namespace, /dev/net/tun, and the other
VM's VNI and MAC. `overlayd` restarts.

**Observed** (3 of 3 runs): network a's guest gets 20 of 20 frames of network b, vm3 gets 0, and `status` has no error. 0.3.0 leaks 0 (and delivers 0: moved-tap-restart).

**Cause:** `TapDevices::find_device` takes the first match of `list_marked_devices`, over every namespace with an ID. Marks in a guest's namespace are the guest's data,
and both are predictable. The weak mark of 0.3.0 in a lower namespace ID even wins over a complete one. A secret in the mark, or a
(namespace, ifindex) in the record, would bind it.

**Fix:** The fix for a moved device had trusted its marks alone. The runtime record now has the namespace in which the previous process saw
each device, and only a device there is opened.

**Cost:** If a device is moved less than a second before `overlayd` ends, or under 0.3.0 with no handover since, its port fails with the remedy instead of reopening.

**Tests:** `tests/regression/devices/guest-device-with-foreign-mark.py`.
