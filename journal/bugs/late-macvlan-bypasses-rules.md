# A macvlan device that is added above an adopted bridge reaches local guests without the rules

Status: fixed. Severity 1. Found by a developer. The rest of [macvlan-guest-on-adopted-bridge](macvlan-guest-on-adopted-bridge.md).

**How it showed:** Its denied frame arrived. The host's error named the device, unless it was in another namespace.

**Cause:** At a guest's port, its frames look like the host's own, such as the replies of `reject` rules, which can have any source address.

**Fix:** The bridge device has the egress program too, which discards every frame while overlayd is the owner. Linux sends `reject` replies and the bridge's multicast queries directly to a port.

**Rejected:** Passing the bridge's own source address. An ipvlan device shares it, and a macvlan guest can forge it.

**Cost:** The host's stack, which already got no frame from a guest, now sends them none. With `--clsact`, a bridge with an `ingress` qdisc gets an error.

**Test:** `tests/regression/adoption/late-macvlan-bypasses-rules.py`.
