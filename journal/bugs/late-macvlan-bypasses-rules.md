# A macvlan device that is added above an adopted bridge reaches local guests without the rules

Status: open. Severity 1. Found by a developer. The rest of [macvlan-guest-on-adopted-bridge](macvlan-guest-on-adopted-bridge.md).

**Observed:** Its denied frame arrives. The host's error names the device, unless it is in another namespace.

**Cause:** At a guest's port, its frames look like the host's own, such as the replies of `reject` rules, which can have any source address.

**Not tried:** An egress program on the bridge itself could drop them, together with all that the host's stack sends there.

**Test:** `tests/regression/adoption/late-macvlan-bypasses-rules.py`, an expected failure.
