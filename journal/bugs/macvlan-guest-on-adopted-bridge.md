# A macvtap guest above an adopted bridge is cut off, and its frames bypass the tag rules

Status: fixed, as is [a device that is added later](late-macvlan-bypasses-rules.md). Severity 1. Found by an independent model tester of adoption.

**How it showed:** `take-over` exited 0. The guest then exchanged 0 of 20 frames with a remote VM, while 20 of 20 denied ones reached a local guest.

**Cause:** Such a guest's frames enter the bridge through no port, so the classifier takes them for the host's own. `take-over` refused a device above a bridge only if it had an IP address.

**Fix:** `take-over` refuses a macvlan, macvtap, ipvlan or ipvtap device above a bridge before it changes anything. It finds a macvlan device of another namespace by its address in the bridge's
unicast filter. An ipvlan device there has no address of its own, and is not found.

**Tests:** `macvlan-guest-on-adopted-bridge.py` and `macvlan-container-not-refused.py` in `tests/regression/adoption`.
